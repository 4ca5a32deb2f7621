package org.zinnia.tierlog.core.lane;

import org.zinnia.tierlog.consensus.StepClock;

/** A lane leader's token bucket. A bundle larger than the credit is paid for afterwards. */
final class BatchPacer {
  /** Credit accumulates for this many lane intervals, which covers a late proposal. */
  private static final int BURST_INTERVALS = 2;

  private final LaneWindow window;
  private final StepClock clock;
  private final int burstMs;
  private double credit;
  private long updatedMs;

  BatchPacer(LaneWindow window, StepClock clock, int laneIntervalMs) {
    this.window = window;
    this.clock = clock;
    this.burstMs = BURST_INTERVALS * laneIntervalMs;
    this.updatedMs = -burstMs;
  }

  /** Returns how many bytes a batch may have now, or at most 0 if none may be proposed. */
  long updateCredit(long backlogWeight) {
    long nowMs = clock.getNowMs();
    double weightPerMs = window.getPacingWeightPerMs(backlogWeight);
    credit = Math.min(credit + weightPerMs * (nowMs - updatedMs), weightPerMs * burstMs);
    updatedMs = nowMs;
    if (credit < 1 && weightPerMs > 0) {
      // Asks for a poll when the debt is paid.
      clock.isDue(nowMs + 1 + (long) ((1 - credit) / weightPerMs));
    }
    return (long) Math.min(credit, window.getMaxBatchWeight());
  }

  void spendCredit(long byteCount) {
    credit -= (double) byteCount;
  }
}
