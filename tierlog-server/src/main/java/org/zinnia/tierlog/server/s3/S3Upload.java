package org.zinnia.tierlog.server.s3;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.Archive;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** A multipart upload with a bounded number of parts in flight. */
final class S3Upload implements Archive.Upload {
  /** S3 requires at least 5 MiB of every part but the last. */
  private static final int PART_BYTES = 8 << 20;

  private static final int MAX_PENDING_PARTS = 4;
  private static final long MAX_PART_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(30);

  private final S3Prefix objects;
  private final String name;
  private final String uploadId;
  private final AtomicLong partTimeoutMs;
  private final List<CompletableFuture<CompletedPart>> parts = new ArrayList<>();
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

  S3Upload(S3Prefix objects, String name, AtomicLong partTimeoutMs) {
    this.partTimeoutMs = partTimeoutMs;
    this.objects = objects;
    this.name = name;
    this.uploadId =
        objects
            .call(
                "upload",
                name,
                client ->
                    client.createMultipartUpload(
                        request -> request.bucket(objects.bucket()).key(objects.getKey(name))))
            .uploadId();
  }

  @Override
  public void appendBytes(Bytes bytes) {
    if (buffer.size() >= PART_BYTES) {
      sendPart();
    }
    buffer.writeBytes(bytes.toArray());
  }

  @Override
  public void complete() {
    sendPart();
    List<CompletedPart> completed = parts.stream().map(S3Prefix::awaitResult).toList();
    objects.call(
        "upload",
        name,
        client ->
            client.completeMultipartUpload(
                request ->
                    request
                        .bucket(objects.bucket())
                        .key(objects.getKey(name))
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(completed))));
  }

  /** Does not wait for a server that may be failing. A lifecycle rule removes what is left. */
  @Override
  public void abort() {
    var _ =
        objects.startCall(
            "abort the upload of",
            name,
            client ->
                client.abortMultipartUpload(
                    request ->
                        request
                            .bucket(objects.bucket())
                            .key(objects.getKey(name))
                            .uploadId(uploadId)));
  }

  private void sendPart() {
    if (parts.size() >= MAX_PENDING_PARTS) {
      S3Prefix.awaitResult(parts.get(parts.size() - MAX_PENDING_PARTS));
    }
    int number = parts.size() + 1;
    RequestBody body = RequestBody.fromBytes(buffer.toByteArray());
    buffer.reset();
    long timeoutMs = partTimeoutMs.get();
    parts.add(
        objects
            .startCall(
                "upload",
                name,
                client ->
                    client.uploadPart(
                        request ->
                            request
                                .bucket(objects.bucket())
                                .key(objects.getKey(name))
                                .uploadId(uploadId)
                                .partNumber(number),
                        body))
            // The socket's timeout bounds no write.
            .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
            .exceptionallyCompose(
                error ->
                    CompletableFuture.failedFuture(
                        error instanceof TimeoutException ? handleTimeout(timeoutMs) : error))
            .thenApply(
                response ->
                    CompletedPart.builder().partNumber(number).eTag(response.eTag()).build()));
  }

  private UncheckedIOException handleTimeout(long timeoutMs) {
    partTimeoutMs.compareAndSet(timeoutMs, Math.min(2 * timeoutMs, MAX_PART_TIMEOUT_MS));
    String message =
        "cannot upload %s%s: a part took over %d ms".formatted(objects, name, timeoutMs);
    return new UncheckedIOException(message, new IOException(message));
  }
}
