package org.zinnia.tierlog.mempool.queue;

import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.mempool.flow.LoadMeter;

/**
 * A validator's evidence that its leader keeps a backlog while the log runs far below what it has
 * carried. That leader may be a liar or have a failing link, and another may do better in both
 * cases.
 */
final class LastingBacklog {
  private static final int MAX_TARGET_DELAYS = 32;

  private final StepClock clock;
  private final LoadMeter load;
  private final int lane;

  /** How long an entry replica may take to try every validator. */
  private final long rotationMs;

  private long polledMs;

  /** For how much longer the leader has stated an overload than it has not. */
  private long noticeMs;

  // Of the current series of late watched bundles, if there is one.
  private long firstLateMs;
  private long lastLateMs = Long.MIN_VALUE / 2;

  LastingBacklog(StepClock clock, LoadMeter load, int lane, long rotationMs) {
    this.clock = clock;
    this.load = load;
    this.lane = lane;
    this.rotationMs = rotationMs;
  }

  void reset() {
    noticeMs = 0;
    lastLateMs = Long.MIN_VALUE / 2;
  }

  /**
   * Returns whether the backlog has lasted too long.
   *
   * @param isWatchedBundleLate whether the validator sees the backlog itself
   */
  boolean pollBacklog(boolean isWatchedBundleLate) {
    long nowMs = clock.getNowMs();
    long elapsedMs = Math.min(nowMs - polledMs, load.getTiming().laneTimeoutMs());
    polledMs = nowMs;
    if (!load.isBelowSustainedRate(lane)) {
      reset();
      return false;
    }

    noticeMs = Math.max(0, noticeMs + (load.isOverloaded() ? elapsedMs : -elapsedMs));
    if (isWatchedBundleLate) {
      firstLateMs = nowMs - lastLateMs > rotationMs ? nowMs : firstLateMs;
      lastLateMs = nowMs;
    }
    long lastingMs = Math.max(noticeMs, isWatchedBundleLate ? nowMs - firstLateMs : 0);
    return lastingMs > (long) MAX_TARGET_DELAYS * load.getTiming().targetDelayMs();
  }
}
