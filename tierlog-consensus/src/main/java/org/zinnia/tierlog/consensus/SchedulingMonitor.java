package org.zinnia.tierlog.consensus;

import java.util.Arrays;

/**
 * Measures how late this process's timers fire. That shows a pause, in which its timers expire
 * through no fault of a leader, and a host that is too slow to lead.
 */
final class SchedulingMonitor {
  /** A prime, so that the samples cover every phase of a periodic throttle. */
  static final int SAMPLE_INTERVAL_MS = 61;

  private static final int SAMPLE_COUNT = 32;

  /** A lag is high if it exceeds this by twice the lag that it is compared with. */
  private static final int TOLERATED_LAG_MS = 4;

  private final LeaderLimits limits;
  private final StepClock clock;
  private final int[] samplesMs = new int[SAMPLE_COUNT];
  private final Deadline stallBacklogEnd;
  private final Deadline pauseBacklogEnd;
  private long nextSampleMs = Long.MAX_VALUE;
  private int nextIndex;
  private int lagMs;
  private long lostMs;

  SchedulingMonitor(LeaderLimits limits) {
    this.limits = limits;
    this.clock = limits.clock();
    this.stallBacklogEnd = new Deadline(clock);
    this.pauseBacklogEnd = new Deadline(clock);
  }

  static boolean isLagHigh(int lagMs, long referenceLagMs) {
    return lagMs > TOLERATED_LAG_MS + 2 * referenceLagMs;
  }

  /** Takes a sample if one is due. */
  void poll() {
    long nowMs = clock.getNowMs();
    if (nowMs >= nextSampleMs) {
      addSample(nowMs - nextSampleMs);
    }
    nextSampleMs = (nowMs / SAMPLE_INTERVAL_MS + 1) * SAMPLE_INTERVAL_MS;
    clock.schedulePoll(nextSampleMs);
  }

  /** Returns the <em>lag</em>: the third quartile of the latest samples, which ignores a pause. */
  int getLagMs() {
    return lagMs;
  }

  /** Returns the sum of all samples. In that time the process could not receive anything. */
  long getLostMs() {
    return lostMs;
  }

  /** Returns whether the process has just stalled for so long that a leader would be replaced. */
  boolean isResumingFromStall() {
    return !stallBacklogEnd.hasExpired();
  }

  /** Returns whether the timeout votes in its buffers may be about a round that has long ended. */
  boolean isResumingFromPause() {
    return !pauseBacklogEnd.hasExpired();
  }

  private void addSample(long latenessMs) {
    lostMs += latenessMs;
    if (latenessMs > limits.getKeepaliveTimeoutMs()) {
      stallBacklogEnd.restart(limits.getCommitTimeoutMs());
    }
    if (latenessMs > 2L * limits.getCommitTimeoutMs() - SAMPLE_INTERVAL_MS) {
      pauseBacklogEnd.restart(limits.getCommitTimeoutMs());
    }
    samplesMs[nextIndex] = Math.clamp(latenessMs, 0, Integer.MAX_VALUE);
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    int[] sortedMs = samplesMs.clone();
    Arrays.sort(sortedMs);
    lagMs = sortedMs[SAMPLE_COUNT * 3 / 4];
  }
}
