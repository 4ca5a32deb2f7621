package org.zinnia.tierlog.mempool.entry;

import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** Whether tier 2 is committing. While it is not, no lane is to blame and no resend can help. */
final class LogProgress {
  /**
   * A leader that commits in bursts restarts the timeouts only once in this many stall timeouts.
   */
  private static final int MIN_RESTART_INTERVAL_TIMEOUTS = 4;

  /** A stall of this many stall timeouts has outlasted a change of leader. */
  private static final int OUTAGE_TIMEOUTS = 3;

  private static final int RECOVERY_TARGET_DELAYS = 4;

  private final StepClock clock;
  private long committedMs;
  private long stalledAtMs;
  private long outageAtMs;
  private long recoveryEndMs = Long.MIN_VALUE;
  private long resumedMs = Long.MIN_VALUE / 2;

  LogProgress(StepClock clock) {
    this.clock = clock;
  }

  /** Reports a block. {@code isCurrent} is false for one that is only part of catching up. */
  void onCommitted(boolean isCurrent, Timing timing) {
    long nowMs = clock.getNowMs();
    long stallTimeoutMs = timing.proposalTimeoutMs();
    if (!isCurrent
        || (isStalled() && nowMs - resumedMs > MIN_RESTART_INTERVAL_TIMEOUTS * stallTimeoutMs)) {
      resumedMs = nowMs;
    }
    if (isInOutage()) {
      recoveryEndMs = nowMs + (long) RECOVERY_TARGET_DELAYS * timing.targetDelayMs();
    }
    committedMs = nowMs;
    stalledAtMs = nowMs + stallTimeoutMs;
    outageAtMs = nowMs + OUTAGE_TIMEOUTS * stallTimeoutMs;
  }

  /**
   * Returns whether an outage has just ended. Every member then has a backlog, before any grant can
   * say so.
   */
  boolean isRecovering() {
    return clock.getNowMs() < recoveryEndMs;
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
