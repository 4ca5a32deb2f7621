package org.zinnia.tierlog.server.s3;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Reads objects in cached pages, and fetches ahead of a sequential reader. Thread-safe. */
final class S3Reader {
  static final int NOT_FOUND = 404;

  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int PAGE_BYTES = 2 << 20;
  private static final int MAX_CACHED_PAGES = 16;
  private static final int PREFETCHED_PAGES = 4;

  private record PageId(String name, long index) {}

  private final S3Prefix objects;
  private final SequencedMap<PageId, CompletableFuture<Bytes>> pagesByLastUse =
      new LinkedHashMap<>();

  S3Reader(S3Prefix objects) {
    this.objects = objects;
  }

  /** Reads {@code length} bytes, or fewer if the object ends before them or is missing. */
  Bytes readRange(String name, long offset, int length) {
    Encoder out = new Encoder(length);
    while (out.getLength() < length) {
      long nextOffset = offset + out.getLength();
      Bytes page = S3Prefix.awaitResult(requestPage(name, nextOffset / PAGE_BYTES));
      int start = (int) (nextOffset % PAGE_BYTES);
      if (start >= page.getLength()) {
        // The object may come back.
        evictPages(name);
        break;
      }
      out.writeFixedBytes(
          page.slice(start, Math.min(length - out.getLength(), page.getLength() - start)));
    }
    return out.toBytes();
  }

  synchronized void evictPages(String name) {
    pagesByLastUse.keySet().removeIf(id -> id.name().equals(name));
  }

  private synchronized CompletableFuture<Bytes> requestPage(String name, long index) {
    if (pagesByLastUse.containsKey(new PageId(name, index - 1))) {
      for (int distance = 1; distance <= PREFETCHED_PAGES; distance++) {
        var _ = cachePage(new PageId(name, index + distance));
      }
    }
    return cachePage(new PageId(name, index));
  }

  private CompletableFuture<Bytes> cachePage(PageId id) {
    CompletableFuture<Bytes> page = pagesByLastUse.get(id);
    if (page == null || page.isCompletedExceptionally()) {
      page = objects.startCall("read", id.name(), client -> fetchPage(client, id));
    }
    pagesByLastUse.putLast(id, page);
    if (pagesByLastUse.size() > MAX_CACHED_PAGES) {
      pagesByLastUse.pollFirstEntry();
    }
    return page;
  }

  private Bytes fetchPage(S3Client client, PageId id) {
    String range = "bytes=" + id.index() * PAGE_BYTES + "-" + ((id.index() + 1) * PAGE_BYTES - 1);
    try {
      return Bytes.wrap(
          client
              .getObjectAsBytes(
                  request ->
                      request.bucket(objects.bucket()).key(objects.getKey(id.name())).range(range))
              .asByteArrayUnsafe());
    } catch (S3Exception e) {
      if (e.statusCode() == NOT_FOUND || e.statusCode() == RANGE_NOT_SATISFIABLE) {
        return Bytes.EMPTY;
      }
      throw e;
    }
  }
}
