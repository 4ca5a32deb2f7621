package org.zinnia.tierlog.mempool.entry;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the unordered bundles that an entry replica holds. Its own member has a quota to itself.
 * The others, whose clients come here when their own replica fails, share a pool: each may hold as
 * much as is still free, and never less than its reserved share.
 */
final class EntryQuotas {
  private static final long OWN_COST = 128L << 20;
  private static final long POOL_COST = 192L << 20;

  private final int ownMember;
  private final Map<Integer, Long> costsByMember = new HashMap<>();
  private long foreignCost;

  EntryQuotas(int ownMember) {
    this.ownMember = ownMember;
  }

  /**
   * Returns whether {@code member} may add a bundle. One that follows a gap cannot be ordered yet,
   * so it gets only part of the reserved share, and the bundle that fills the gap always fits.
   */
  boolean hasRoom(int member, long cost, boolean followsGap, int memberCount) {
    long reservedCost = POOL_COST / memberCount;
    if (followsGap) {
      return getCost(member) + cost <= reservedCost / 2;
    }
    return getCost(member)
        < (member == ownMember ? OWN_COST : Math.max(reservedCost, POOL_COST - foreignCost));
  }

  long getCost(int member) {
    return costsByMember.getOrDefault(member, 0L);
  }

  /** Adds {@code cost}, which is negative for bundles that have been released. */
  void addCost(int member, long cost) {
    costsByMember.merge(member, cost, Long::sum);
    foreignCost += member == ownMember ? 0 : cost;
  }
}
