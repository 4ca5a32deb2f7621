package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.Map;

/**
 * An index of a prefix of each of the gateway's streams, by idempotency key. It is derived from the
 * log, so it may lose any suffix of its updates, or all of them. Any thread may call {@link
 * #findPayments}, and one at a time the other methods.
 */
public interface KeyTable {
  /** One key. {@code timestampMs} is that of its record. */
  record Row(String key, long timestampMs, SavedPayment saved) {}

  /** Returns the payments of those {@code keys} that the table has. */
  Map<String, SavedPayment> findPayments(List<String> keys);

  /** Returns the first sequence of {@code stream} that the table does not cover. */
  long getNextSequence(int stream);

  /** Atomically adds {@code rows} and sets the next sequence of some streams. */
  void addRows(List<Row> rows, Map<Integer, Long> nextSequences);

  /** May remove rows whose timestamp is below {@code cutoffMs}, and removes no others. */
  void removeExpiredRows(long cutoffMs);
}
