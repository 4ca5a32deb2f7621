package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * Decides whether a {@link KeyTable} indexes this log. Neither the cluster id nor the sequences
 * show that: a recovery plan can drop blocks, and later records take their indexes and identifiers.
 */
final class TableCheck {
  /** The proof of a block needs its neighbours, so it must lie well after a lost one. */
  private static final long LOST_BLOCK_MARGIN_MS = 5000;

  private TableCheck() {}

  /**
   * It blocks, and throws {@link IllegalStateException} while the log serves no evidence.
   *
   * @param nextSequences of the log, by stream
   */
  static boolean matchesLog(
      LogAccess log, KeyTable table, Map<Integer, Long> nextSequences, Duration retention) {
    long cutoffMs = log.getCertifiedTimeMs() - retention.toMillis();
    if (table.getCutoffMs() > cutoffMs
        || nextSequences.entrySet().stream()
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
      return TableAnchor.fromEntry(entry.get(), anchor.timestampMs()).equals(anchor);
    }
    // No log drops blocks and grows again within seconds, so its size at that time also decides.
    long timeMs =
        Math.min(anchor.timestampMs() + LOST_BLOCK_MARGIN_MS, log.getCertifiedTimeMs() - 1);
    Optional<BlockBounds> laterBlock =
        timeMs < anchor.timestampMs() ? Optional.empty() : log.findBlockAfter(timeMs).join();
    if (laterBlock.isPresent()) {
      return laterBlock.get().firstIndex() > anchor.index();
    }
    // The table may be the only copy of a lost block's keys, so it stays until they have expired.
    Checks.checkState(
        anchor.timestampMs() < cutoffMs,
        "cannot verify the key table: no replica returns its last record, at index %d",
        anchor.index());
    return false;
  }
}
