package org.zinnia.tierlog.lab.bench;

import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Creates payloads ahead of their rows on the common pool, when one thread cannot create them at
 * the offered rate. The caller must request each row of the shard once, in order. Not thread-safe.
 */
final class PrefetchedPayloads implements PayloadSource {
  private static final int CHUNK_ROWS = 256;

  /** With {@link #CHUNK_ROWS}, over a second at 50,000 rows a second. */
  private static final int MAX_CHUNKS = 256;

  private record Payload(TraceRow row, Bytes instruction) {}

  private final PayloadSource source;
  private final Iterator<List<TraceRow>> rowChunks;
  private final Queue<CompletableFuture<List<Payload>>> startedChunks = new ArrayDeque<>();
  private Iterator<Payload> currentChunk = Collections.emptyIterator();

  /** {@code source} must be thread-safe, and {@code workload} a second reader of the run's rows. */
  PrefetchedPayloads(PayloadSource source, Workload workload, Shard shard) {
    this.source = source;
    rowChunks =
        Iterators.partition(
            Stream.generate(workload::readRow)
                .takeWhile(Objects::nonNull)
                .filter(row -> shard.ownsId(row.member()))
                .iterator(),
            CHUNK_ROWS);
    startChunks();
  }

  @Override
  public Bytes createPayload(TraceRow row) {
    if (!currentChunk.hasNext()) {
      currentChunk = startedChunks.remove().join().iterator();
      startChunks();
    }
    Payload payload = currentChunk.next();
    if (!payload.row().equals(row)) {
      throw new IllegalStateException(
          "the requested row is " + row + ", expected " + payload.row());
    }
    return payload.instruction();
  }

  @Override
  public boolean isDeterministic() {
    return false;
  }

  private void startChunks() {
    while (startedChunks.size() < MAX_CHUNKS && rowChunks.hasNext()) {
      List<TraceRow> rows = rowChunks.next();
      startedChunks.add(
          CompletableFuture.supplyAsync(
              () ->
                  rows.stream().map(row -> new Payload(row, source.createPayload(row))).toList()));
    }
  }
}
