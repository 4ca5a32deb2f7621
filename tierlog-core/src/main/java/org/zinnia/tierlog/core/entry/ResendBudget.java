package org.zinnia.tierlog.core.entry;

import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Limits what an entry replica sends again. After an outage every replica has a backlog, and
 * resending all of it to each new leader would fail that leader too. The budget earns a multiple of
 * what gets ordered, and otherwise drifts to this replica's share of what the cluster can spare.
 */
final class ResendBudget {
  /** The resting budgets of all replicas together, on machines at full speed. */
  private static final long CLUSTER_BYTES = 64L << 20;

  private static final int EARNING_FACTOR = 2;

  /** The time constant of the drift, in resend timeouts. It outlasts a change of leaders. */
  private static final int DRIFT_TIMEOUTS = 3;

  private final double restingByteCount;
  private final double driftMs;

  private double byteCount;
  private long updatedMs;

  ResendBudget(Parameters parameters, int memberCount) {
    this.restingByteCount = CLUSTER_BYTES * parameters.computeRelativeSpeed() / memberCount;
    this.driftMs = (double) DRIFT_TIMEOUTS * parameters.resendTimeoutMs();
    this.byteCount = restingByteCount;
  }

  /** Returns how many bytes may be resent. While that is positive, one bundle of any size may. */
  long getByteCount(long nowMs) {
    byteCount =
        restingByteCount
            + (byteCount - restingByteCount) * StrictMath.exp((updatedMs - nowMs) / driftMs);
    updatedMs = nowMs;
    return (long) byteCount;
  }

  void onResent(long resentByteCount) {
    byteCount -= (double) resentByteCount;
  }

  void onOrdered(long orderedByteCount, long nowMs) {
    byteCount = (double) (getByteCount(nowMs) + EARNING_FACTOR * orderedByteCount);
  }
}
