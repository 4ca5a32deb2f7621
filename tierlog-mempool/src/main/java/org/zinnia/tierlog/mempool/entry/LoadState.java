package org.zinnia.tierlog.mempool.entry;

/**
 * A snapshot of an entry replica's flow control, for operators.
 *
 * @param creditCost the credit of the replica's own member, in all lanes together
 * @param throttledMemberCount the members that have used up their allowance at this replica
 * @param hedgeCount the streams that were sent again for lateness since the replica started
 * @param unsavedMs the longest time for which a member has had bundles here that the log could
 *     take, and none ordered
 * @param isStalled whether that time is beyond what any fault or overload explains
 * @param paceMs by how much peers answer later than usual, which widens every interval and timeout
 */
public record LoadState(
    long creditCost,
    int throttledMemberCount,
    long hedgeCount,
    long unsavedMs,
    boolean isStalled,
    int paceMs) {}
