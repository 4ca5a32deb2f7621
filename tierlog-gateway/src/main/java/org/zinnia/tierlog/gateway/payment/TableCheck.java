package org.zinnia.tierlog.gateway.payment;

import java.util.Map;
import java.util.Optional;
import org.zinnia.tierlog.client.LogEntry;

/**
 * Decides whether a {@link KeyTable} indexes this log. Neither the cluster id nor the sequences
 * show that: a recovery plan can drop blocks, and later records take their indexes and identifiers.
 * Each result is proven. The methods block, and throw {@link IncompleteTableException} while the
 * log serves no evidence.
 */
final class TableCheck {
  private TableCheck() {}

  /** {@code nextSequences} are the log's, by stream, from after the table's last update. */
  static boolean matchesLog(LogAccess log, KeyTable table, Map<Integer, Long> nextSequences) {
    return nextSequences.entrySet().stream()
            .allMatch(next -> table.getNextSequence(next.getKey()) <= next.getValue())
        && table
            .getAnchor()
            .map(
                anchor ->
                    anchor.id().sequence()
                            < nextSequences.getOrDefault(anchor.id().stream(), Long.MAX_VALUE)
                        && isInLog(log, anchor))
            .orElse(true);
  }

  static boolean isInLog(LogAccess log, TableAnchor anchor) {
    if (!anchor.hasInstructionHash()) {
      return !anchor.isDiscardedIn(log) && !wasLogShorter(log, anchor);
    }
    Optional<LogEntry> entry = log.findEntry(anchor.id()).join();
    if (entry.isPresent()) {
      return anchor.matchesEntry(entry.get());
    }
    if (anchor.logTerm() == TableAnchor.UNKNOWN_TERM
        || anchor.isDiscardedIn(log)
        || wasLogShorter(log, anchor)) {
      throw IncompleteTableException.forLostAnchor(anchor);
    }
    return true;
  }

  /** A cluster that was formatted again with the same genesis has another log in the same term. */
  private static boolean wasLogShorter(LogAccess log, TableAnchor anchor) {
    return anchor.timestampMs() < log.getCertifiedTimeMs()
        && log.findBlockAfter(anchor.timestampMs())
            .join()
            .filter(block -> block.firstIndex() <= anchor.index())
            .isPresent();
  }
}
