package org.zinnia.tierlog.dissemination.lane;

import org.zinnia.tierlog.consensus.StepClock;

/**
 * Decides when a replica stops a lane's pushes, which it could not store, and which would take the
 * link from its replay. See journal/replay.md.
 */
final class PushPause {
  private final StepClock clock;
  private final int timeoutMs;
  private boolean isPaused;

  /** The pause, or its absence, lasts until then at most, unless the lag confirms it. */
  private long changeMs = Long.MIN_VALUE;

  private long resumedMs = Long.MIN_VALUE / 2;

  PushPause(StepClock clock, int timeoutMs) {
    this.clock = clock;
    this.timeoutMs = timeoutMs;
  }

  /**
   * Pushes resume once they would extend the chain, or after a timeout, since a distant replica
   * never gets there by fetching. Its lag then rises briefly, which must not stop them again.
   */
  boolean pollPaused(boolean isCatchingUp, boolean lacksBatches) {
    long nowMs = clock.getNowMs();
    if (isPaused == isCatchingUp) {
      boolean hasJustResumed = nowMs - resumedMs < 4L * timeoutMs;
      changeMs = nowMs + (isPaused ? timeoutMs : hasJustResumed ? 2L * timeoutMs : 0);
    } else if (nowMs >= changeMs || (isPaused && !lacksBatches)) {
      isPaused = isCatchingUp;
      resumedMs = nowMs;
      changeMs = nowMs + 2L * timeoutMs;
    }
    return isPaused;
  }
}
