package org.zinnia.tierlog.mempool.flow;

/**
 * A snapshot of {@link FlowControl}, for operators.
 *
 * @param windowBytes the sum of the lanes' windows
 * @param isOverloaded whether half of the lanes are overloaded, or this machine's CPU is saturated
 */
public record LoadState(
    long windowBytes, int overloadedLaneCount, boolean isOverloaded, boolean hasRepairCredit) {}
