package org.zinnia.tierlog.ledger.settlement;

import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.runtime.BuiltInContext;

/**
 * A count over all members, with a limit that no setting raises, since the state must fit in each
 * replica's heap. See journal/bugs/bug-1133-ledger-totals.md.
 *
 * @param key its key in {@link LedgerTables#TOTALS}
 * @param maxCount the limit before {@link ProtocolVersion#LEDGER_SHARES}. From then on it is half
 *     of that.
 */
record LedgerTotal(long key, int maxCount) {
  /** Includes those that have been closed since, whose rows stay. */
  static final LedgerTotal OPENED_ACCOUNTS = new LedgerTotal(0, 1 << 25);

  static final LedgerTotal RESERVED_LEGS = new LedgerTotal(1, 1 << 21);

  /**
   * Returns whether a member that has {@code ownCount} may add {@code addedCount}. Members that
   * were fewer may hold more than today's share, so the total counts too.
   */
  boolean hasCapacity(BuiltInContext context, int memberCount, long ownCount, int addedCount) {
    long total = context.getState().getLong(LedgerTables.TOTALS, key, 0) + addedCount;
    if (context.getProtocolVersion() < ProtocolVersion.LEDGER_SHARES) {
      return total <= maxCount;
    }
    int limit = maxCount / 2;
    return total <= limit && ownCount + addedCount <= limit / memberCount;
  }

  void addCount(State state, int change) {
    state.putLong(LedgerTables.TOTALS, key, state.getLong(LedgerTables.TOTALS, key, 0) + change);
  }
}
