package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An index of a prefix of each of the gateway's streams, by idempotency key. It is derived from the
 * log, so it may lose any suffix of its updates, or all of them. Any thread may call {@link
 * #findPayments}, and one at a time the other methods.
 */
public interface KeyTable {
  /** One key. {@code timestampMs} is not before the time of the block that ordered its payment. */
  record Row(String key, long timestampMs, SavedPayment saved) {}

  /** Returns the latest payments of those {@code keys} that the table has. */
  Map<String, SavedPayment> findPayments(List<String> keys);

  /** Returns the first sequence of {@code stream} that the table does not cover. */
  long getNextSequence(int stream);

  /**
   * Returns the lowest cutoff that removes a row of {@code timestampMs}. Any thread may call it.
   */
  long getExpiryMs(long timestampMs);

  /** Returns the highest argument of {@link #removeExpiredRows}, or {@link Long#MIN_VALUE}. */
  long getCutoffMs();

  /** Returns the argument of {@link #raiseAnchor} that has the highest index. */
  Optional<TableAnchor> getAnchor();

  /** Precedes {@link #addRows} for the records up to {@code anchor}. */
  void raiseAnchor(TableAnchor anchor);

  /** Atomically adds {@code rows} and sets the next sequence of some streams. */
  void addRows(List<Row> rows, Map<Integer, Long> nextSequences);

  /** May remove rows whose timestamp is below {@code cutoffMs}, and removes no others. */
  void removeExpiredRows(long cutoffMs);

  /** Makes the table equal to a new one. */
  void clearTable();

  /** Returns the table that this one replaces, until that is deleted. */
  Optional<PreviousTable> findPreviousTable();
}
