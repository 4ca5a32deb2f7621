package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * An index of a prefix of each of the gateway's streams. It has every key of those records, except
 * for {@link DatedKeys} below its cutoff and the keys of its {@link KeyGap}. It is derived from the
 * log, so it may lose the updates after the last {@link #addSignedKeys}, or all of them. Any thread
 * may call {@link #findPayments}, and one at a time the other methods.
 */
public interface KeyTable {
  /**
   * One key.
   *
   * @param isMessage whether the key identifies a pacs.008 transaction, which no cutoff removes
   */
  record Row(String key, SavedPayment saved, boolean isMessage) {}

  /** Returns the payments of those {@code keys} that the table has. */
  Map<String, SavedPayment> findPayments(List<String> keys);

  /** Returns the first sequence of {@code stream} that the table does not cover. */
  long getNextSequence(int stream);

  /** Returns the highest argument of {@link #raiseCutoff}, or 0. */
  long getCutoffMs();

  /** Returns the highest time below {@code endMs} of a key that a cutoff could remove. */
  OptionalLong findLatestKeyTimeMs(long endMs);

  /** Returns the last argument of {@link #raiseAnchor} that has the highest index. */
  Optional<TableAnchor> getAnchor();

  /** Precedes the other updates for the records up to {@code anchor}, and is stored with them. */
  void raiseAnchor(TableAnchor anchor);

  Optional<KeyGap> getGap();

  /**
   * Is stored with the next update. It precedes the call of {@link #addRows} that skips records,
   * and follows one that supplies them. A gap without ranges is none.
   */
  void setGap(KeyGap gap);

  /** Atomically stores {@code rows}, in their order, and sets the next sequence of some streams. */
  void addRows(List<Row> rows, Map<Integer, Long> nextSequences);

  /** Returns once {@code bundles} and all earlier updates are durable. */
  void addSignedKeys(List<SignedKeys> bundles);

  /** Removes the dated keys below {@code cutoffMs}, including those that are added later. */
  void raiseCutoff(long cutoffMs);

  /**
   * Makes the table equal to a new one. Its content stays on disk as a previous table.
   *
   * @param keepsSignedKeys whether the table is of this log, if perhaps of an earlier term
   */
  void clearTable(boolean keepsSignedKeys);

  /** Returns the table of an earlier release, if that states which log it indexes. */
  Optional<LegacyTable> findLegacyTable();

  /** Deletes the tables that this one replaces. It must cover the whole log. */
  void deletePreviousTables();
}
