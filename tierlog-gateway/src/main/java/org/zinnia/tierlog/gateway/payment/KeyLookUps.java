package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets request threads read a {@link KeyTable}, which would take most of the writer thread's time.
 * The writer then adds to their result the rows that it has written since.
 */
final class KeyLookUps {
  /** The writer repeats a look-up that has missed more writes than this. */
  static final int MAX_RECENT_WRITES = 32;

  /** The result of a look-up that saw at least the first {@code writeCount} writes. */
  record LookUp(List<String> keys, long writeCount, Map<String, SavedPayment> payments) {}

  private final KeyTable table;

  /** The latest first. */
  private final ArrayDeque<Map<String, SavedPayment>> recentWrites = new ArrayDeque<>();

  private final AtomicLong writeCount = new AtomicLong();

  KeyLookUps(KeyTable table) {
    this.table = table;
  }

  /** The caller may be any thread. */
  LookUp startLookUp(List<String> keys) {
    long writeCountBefore = writeCount.get();
    return new LookUp(keys, writeCountBefore, table.findPayments(keys));
  }

  /** Returns the payments of the look-up's keys that are in the table now. Writer thread only. */
  Map<String, SavedPayment> completeLookUp(LookUp lookUp) {
    long missedCount = writeCount.get() - lookUp.writeCount();
    if (missedCount > MAX_RECENT_WRITES) {
      return table.findPayments(lookUp.keys());
    }
    Map<String, SavedPayment> payments = new HashMap<>(lookUp.payments());
    Iterator<Map<String, SavedPayment>> writes = recentWrites.iterator();
    for (int i = 0; i < missedCount; i++) {
      Map<String, SavedPayment> write = writes.next();
      for (String key : lookUp.keys()) {
        SavedPayment written = write.get(key);
        if (written != null) {
          payments.merge(key, written, SavedPayment::selectLater);
        }
      }
    }
    return payments;
  }

  /** Like {@link KeyTable#addRows}. Writer thread only. */
  void addRows(List<KeyTable.Row> rows, Map<Integer, Long> nextSequences) {
    table.addRows(rows, nextSequences);
    Map<String, SavedPayment> write = HashMap.newHashMap(rows.size());
    rows.forEach(row -> write.put(row.key(), row.saved()));
    recentWrites.addFirst(write);
    if (recentWrites.size() > MAX_RECENT_WRITES) {
      recentWrites.removeLast();
    }
    writeCount.incrementAndGet();
  }
}
