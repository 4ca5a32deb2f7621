package org.zinnia.tierlog.gateway.payment;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.zinnia.tierlog.client.LogEntry;

/** Dates a {@link KeyTable}'s rows by their blocks, because a host's clock may be wrong. */
record BlockTimes(LogAccess log, KeyTable table) {
  /**
   * Returns for each entry a time that has the {@link KeyTable#getExpiryMs expiry} of its block's
   * time, or a later time if no replica serves the block's. Most calls need no read.
   *
   * @param entries in the order of the log
   * @param minTimeMs a lower bound of their blocks' times
   */
  CompletableFuture<List<Long>> fetchTimes(List<LogEntry> entries, long minTimeMs) {
    return bisectTimes(entries, entries.size() - 1, minTimeMs, log.getCertifiedTimeMs());
  }

  private CompletableFuture<List<Long>> bisectTimes(
      List<LogEntry> entries, int pivot, long minTimeMs, long maxTimeMs) {
    if (entries.isEmpty() || table.getExpiryMs(minTimeMs) >= table.getExpiryMs(maxTimeMs)) {
      return CompletableFuture.completedFuture(Collections.nCopies(entries.size(), maxTimeMs));
    }
    return log.findBlock(entries.get(pivot).index())
        .thenCompose(
            block -> {
              if (block.isEmpty()) {
                return bisectTimes(entries, pivot, maxTimeMs, maxTimeMs);
              }
              long timeMs = block.get().timestampMs();
              List<LogEntry> later = entries.subList(pivot + 1, entries.size());
              return bisectTimes(entries.subList(0, pivot), pivot / 2, minTimeMs, timeMs)
                  .thenCombine(
                      bisectTimes(later, later.size() / 2, timeMs, maxTimeMs),
                      (before, after) ->
                          Stream.of(before, List.of(timeMs), after).flatMap(List::stream).toList());
            });
  }
}
