package org.zinnia.tierlog.mempool.flow;

/**
 * The delay that the lanes' windows aim at. The configured one covers the declared network. If slow
 * disks or lost packets exceeded it without any queue, the windows would shrink for ever, so it
 * also covers the time that tier 2 needs for its votes, which do not queue behind batches.
 */
final class TargetDelay {
  /**
   * A batch is ordered within five rounds of votes, and a window needs slack to grow and for
   * repairs.
   */
  private static final int ROUND_COUNT = 7;

  private static final int MAX_FACTOR = 3;
  private static final double SMOOTHING = 0.25;

  private final int configuredMs;
  private long timedHeight;
  private long certifiedMs;
  private boolean wasBusy;

  private double roundMs;

  TargetDelay(int configuredMs) {
    this.configuredMs = configuredMs;
  }

  int getDelayMs() {
    return Math.max(configuredMs, (int) (ROUND_COUNT * roundMs));
  }

  /** Returns the share of it for a lane's votes. With the commit vote, that fits in a timeout. */
  int getVoteDelayMs() {
    return Math.max(Math.ceilDiv(configuredMs, 3), (int) (2 * roundMs));
  }

  /** Returns whether the timed block has committed, and a later one has a certificate. */
  boolean isRoundComplete(long certifiedHeight, long committedHeight) {
    return committedHeight >= timedHeight && certifiedHeight > timedHeight;
  }

  /** Samples the complete round, and times the next block from its certificate to its commit. */
  void startRound(long certifiedHeight, boolean isBusy, long nowMs) {
    double sampleMs =
        Math.min((double) (nowMs - certifiedMs), (double) MAX_FACTOR * configuredMs / ROUND_COUNT);
    // An idle log leaves gaps between its rounds.
    roundMs += (wasBusy && isBusy) ? SMOOTHING * (sampleMs - roundMs) : 0;
    wasBusy = isBusy;
    timedHeight = certifiedHeight;
    certifiedMs = nowMs;
  }
}
