package org.zinnia.tierlog.mempool.entry;

import org.zinnia.tierlog.consensus.StepClock;

/** Whether tier 2 is committing. While it is not, no lane is to blame and no resend can help. */
final class LogProgress {
  /**
   * A leader that commits in bursts restarts the timeouts only once in this many stall timeouts.
   */
  private static final int MIN_RESTART_INTERVAL_TIMEOUTS = 4;

  /** A stall of this many stall timeouts has outlasted a change of leader. */
  private static final int OUTAGE_TIMEOUTS = 3;

  private final StepClock clock;
  private long committedMs;
  private long stalledAtMs;
  private long outageAtMs;
  private long outageEndMs = Long.MIN_VALUE / 2;
  private long resumedMs = Long.MIN_VALUE / 2;

  LogProgress(StepClock clock) {
    this.clock = clock;
  }

  /** Reports a block. {@code isCurrent} is false for one that is only part of catching up. */
  void onCommitted(boolean isCurrent, long stallTimeoutMs) {
    long nowMs = clock.getNowMs();
    if (!isCurrent
        || (isStalled() && nowMs - resumedMs > MIN_RESTART_INTERVAL_TIMEOUTS * stallTimeoutMs)) {
      resumedMs = nowMs;
    }
    outageEndMs = isInOutage() ? nowMs : outageEndMs;
    committedMs = nowMs;
    stalledAtMs = nowMs + stallTimeoutMs;
    outageAtMs = nowMs + OUTAGE_TIMEOUTS * stallTimeoutMs;
  }

  /** Returns how long ago the last outage ended. */
  long getRecoveryMs() {
    return clock.getNowMs() - outageEndMs;
  }

  boolean isInOutage() {
    return clock.getNowMs() >= outageAtMs;
  }

  boolean isStalled() {
    return clock.getNowMs() >= stalledAtMs;
  }

  /**
   * Returns the part of the last {@code elapsedMs} between the latest stall and the latest commit.
   * The time since then may be the start of another stall.
   */
  long limitToRunningMs(long elapsedMs) {
    return isStalled()
        ? 0
        : Math.clamp(elapsedMs - (clock.getNowMs() - committedMs), 0, committedMs - resumedMs);
  }
}
