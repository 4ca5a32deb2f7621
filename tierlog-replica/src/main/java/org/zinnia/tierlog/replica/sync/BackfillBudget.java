package org.zinnia.tierlog.replica.sync;

import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.TokenBucket;

/**
 * A fixed limit on the bytes that backfill reads and stores. Sources pace it by their spare
 * bandwidth.
 */
final class BackfillBudget {
  private final StepClock clock;
  private final long bytesPerSecond;
  private final TokenBucket bucket = TokenBucket.createPerSecond();

  BackfillBudget(StepClock clock, long bytesPerSecond) {
    this.clock = clock;
    this.bytesPerSecond = bytesPerSecond;
  }

  void chargeBytes(long byteCount) {
    bucket.chargeCost(byteCount, bytesPerSecond, clock.getNowMs());
  }

  /** Returns whether the next step may start, and otherwise schedules a poll for then. */
  boolean isAvailable() {
    return clock.isDue(bucket.getAvailableAtMs());
  }
}
