package org.zinnia.tierlog.server.s3;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.Archive;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One log's archive, with one object for each file. */
final class S3Archive implements Archive {
  private final S3Prefix objects;
  private final S3Reader reader;

  /** Doubles after each timeout, so that a part fits into it on a slow link. */
  private final AtomicLong partTimeoutMs;

  S3Archive(S3Prefix objects, Duration firstPartTimeout) {
    this.partTimeoutMs = new AtomicLong(firstPartTimeout.toMillis());
    this.objects = objects;
    this.reader = new S3Reader(objects);
  }

  @Override
  public List<String> listFiles() {
    return objects.call("list", "", client -> streamNames(client).sorted().toList());
  }

  @Override
  public boolean hasSegments() {
    return objects.call(
        "list", "", client -> streamNames(client).anyMatch(name -> name.endsWith(".log")));
  }

  /** Parts of indexes and events can move before the first segment, so any object counts. */
  @Override
  public boolean isPresent() {
    return objects.call("list", "", client -> streamNames(client).findAny().isPresent());
  }

  @Override
  public boolean hasFile(String name) {
    return findSize(name) >= 0;
  }

  /** Later reads see an object that is at least as new as this size. */
  @Override
  public long getSize(String name) {
    reader.evictPages(name);
    return Math.max(0, findSize(name));
  }

  @Override
  public Bytes read(String name, long offset, int length) {
    return reader.readRange(name, offset, length);
  }

  @Override
  public Upload startUpload(String name) {
    return new S3Upload(objects, name, partTimeoutMs);
  }

  /** An object is durable once it is visible. */
  @Override
  public void syncNames() {}

  @Override
  public void renameFile(String source, String target) {
    objects.call(
        "copy",
        source,
        _ ->
            objects
                .copyClient()
                .get()
                .copyObject(
                    request ->
                        request
                            .sourceBucket(objects.bucket())
                            .sourceKey(objects.getKey(source))
                            .destinationBucket(objects.bucket())
                            .destinationKey(objects.getKey(target))));
    deleteFile(source);
  }

  @Override
  public void deleteFile(String name) {
    objects.call(
        "delete",
        name,
        client ->
            client.deleteObject(
                request -> request.bucket(objects.bucket()).key(objects.getKey(name))));
    reader.evictPages(name);
  }

  @Override
  public String toString() {
    return objects.toString();
  }

  /** Requests each page of the listing when the stream reaches it. */
  private Stream<String> streamNames(S3Client client) {
    return client
        .listObjectsV2Paginator(
            request -> request.bucket(objects.bucket()).prefix(objects.prefix()))
        .contents()
        .stream()
        .map(object -> object.key().substring(objects.prefix().length()));
  }

  /** Returns -1 for a missing object. */
  private long findSize(String name) {
    return objects.call(
        "read the size of",
        name,
        client -> {
          try {
            return client
                .headObject(request -> request.bucket(objects.bucket()).key(objects.getKey(name)))
                .contentLength();
          } catch (S3Exception e) {
            if (e.statusCode() == S3Reader.NOT_FOUND) {
              return -1L;
            }
            throw e;
          }
        });
  }
}
