package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * Decides whether a {@link KeyTable} indexes this log. Neither the cluster id nor the sequences
 * show that: a recovery plan can drop blocks, and later records take their indexes and identifiers.
 */
final class TableCheck {
  /** Several, because a block's proof needs its neighbours, and any of them may be lost too. */
  private static final List<Long> PROBE_OFFSETS_MS = List.of(5000L, 4000L, 3000L, 2000L, 1000L, 0L);

  private TableCheck() {}

  /**
   * It blocks, and throws {@link IllegalStateException} while the log serves no evidence.
   *
   * @param nextSequences of the log, by stream
   */
  static boolean matchesLog(
      LogAccess log, KeyTable table, Map<Integer, Long> nextSequences, RetentionClock clock) {
    long cutoffMs = clock.fetchCutoffMs();
    return table.getCutoffMs() <= cutoffMs
        && matchesRecords(log, table, nextSequences, clock.getRetention(), cutoffMs);
  }

  /** Like {@link #matchesLog}, but {@code table} may have removed rows after {@code cutoffMs}. */
  static boolean matchesRecords(
      LogAccess log,
      KeyTable table,
      Map<Integer, Long> nextSequences,
      Duration tableRetention,
      long cutoffMs) {
    if (nextSequences.entrySet().stream()
        .anyMatch(next -> table.getNextSequence(next.getKey()) > next.getValue())) {
      return false;
    }
    TableAnchor anchor = table.getAnchor().orElse(null);
    if (anchor == null) {
      return true;
    }
    if (anchor.id().sequence()
        >= nextSequences.getOrDefault(anchor.id().stream(), Long.MAX_VALUE)) {
      return false;
    }
    Optional<LogEntry> entry = log.findEntry(anchor.id()).join();
    if (entry.isPresent()) {
      return anchor.matchesEntry(entry.get());
    }
    Optional<BlockBounds> laterBlock = findBlockSoonAfter(log, anchor);
    if (laterBlock.isPresent()) {
      return laterBlock.get().firstIndex() > anchor.index();
    }
    if (anchor.logTerm() == log.getLogTerm()
        || hasBlockAfter(log, anchor, table.getCutoffMs() + tableRetention.toMillis())) {
      return true;
    }
    // The table may be the only copy of a lost block's keys, so it stays until they have expired.
    Checks.checkState(
        anchor.timestampMs() < cutoffMs,
        "cannot verify the key table: no replica returns its last record, at index %d",
        anchor.index());
    return false;
  }

  /** No log drops blocks and grows again within seconds, so its size at that time also decides. */
  private static Optional<BlockBounds> findBlockSoonAfter(LogAccess log, TableAnchor anchor) {
    long maxTimeMs = log.getCertifiedTimeMs() - 1;
    List<CompletableFuture<Optional<BlockBounds>>> reads =
        PROBE_OFFSETS_MS.stream()
            .map(offsetMs -> Math.min(anchor.timestampMs() + offsetMs, maxTimeMs))
            .filter(timeMs -> timeMs >= anchor.timestampMs())
            .distinct()
            .map(log::findBlockAfter)
            .toList();
    return reads.stream().flatMap(read -> read.join().stream()).findFirst();
  }

  /** The table's last cutoff gives the time of a block that it saw while it matched the log. */
  private static boolean hasBlockAfter(LogAccess log, TableAnchor anchor, long timestampMs) {
    return log.findBlockAfter(timestampMs - 1)
        .join()
        .filter(block -> block.timestampMs() == timestampMs && block.endIndex() > anchor.index())
        .isPresent();
  }
}
