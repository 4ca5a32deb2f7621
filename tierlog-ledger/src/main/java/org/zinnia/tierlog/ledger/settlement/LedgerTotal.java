package org.zinnia.tierlog.ledger.settlement;

import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;

/**
 * A count over all members, with a limit that no setting raises. A replica cannot store or transfer
 * a state that exceeds the size of a snapshot. See journal/bugs/bug-493-state-exceeds-snapshot.md.
 *
 * @param key its key in {@link LedgerTables#TOTALS}
 */
record LedgerTotal(long key, int maxCount) {
  /** Includes those that have been closed since, whose rows stay. */
  static final LedgerTotal OPENED_ACCOUNTS = new LedgerTotal(0, 1 << 25);

  static final LedgerTotal RESERVED_LEGS = new LedgerTotal(1, 1 << 21);

  boolean hasCapacity(State state, int addedCount) {
    return state.getLong(LedgerTables.TOTALS, key, 0) + addedCount <= maxCount;
  }

  void addCount(State state, int change) {
    state.putLong(LedgerTables.TOTALS, key, state.getLong(LedgerTables.TOTALS, key, 0) + change);
  }
}
