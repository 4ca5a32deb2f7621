package org.zinnia.tierlog.core.entry;

import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Limits the bytes that an entry replica sends to whole committees. After an outage every stream is
 * overdue, and escalating all of them would fail the new leaders too.
 */
final class EscalationBudget {
  /** The full budgets of all replicas together, on machines at full speed. */
  private static final long CLUSTER_BYTES = 64L << 20;

  /** A replica of a small cluster has no faster link than one of a cluster of this size. */
  private static final int MIN_SHARE_COUNT = 128;

  /** The time constant of the refill, in resend timeouts. It outlasts a change of leaders. */
  private static final int REFILL_TIMEOUTS = 3;

  private final double fullByteCount;
  private final double refillMs;

  private double spentByteCount;
  private long updatedMs;

  EscalationBudget(Parameters parameters, int memberCount) {
    this.fullByteCount =
        CLUSTER_BYTES * parameters.computeRelativeSpeed() / Math.max(memberCount, MIN_SHARE_COUNT);
    this.refillMs = (double) REFILL_TIMEOUTS * parameters.resendTimeoutMs();
  }

  /** Spends {@code byteCount}, however large, if any of the budget is left. */
  boolean trySpend(long byteCount, long nowMs) {
    spentByteCount *= StrictMath.exp(Math.min(0, updatedMs - nowMs) / refillMs);
    updatedMs = nowMs;
    if (spentByteCount >= fullByteCount) {
      return false;
    }
    spentByteCount += (double) byteCount;
    return true;
  }
}
