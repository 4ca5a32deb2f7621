package org.zinnia.tierlog.core.flow;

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
  private static final int ROUND_COUNT = 8;

  private static final int MAX_FACTOR = 3;
  private static final double SMOOTHING = 0.125;

  private final int configuredMs;
  private long timedHeight;
  private long certifiedMs;

  /** It falls at once and rises slowly, since an idle log leaves long gaps between its rounds. */
  private double roundMs;

  TargetDelay(int configuredMs) {
    this.configuredMs = configuredMs;
  }

  int getDelayMs() {
    return Math.max(configuredMs, (int) (ROUND_COUNT * roundMs));
  }

  /** Times one block after another, from its certificate to its commit. */
  void onProgress(long certifiedHeight, long committedHeight, long nowMs) {
    if (committedHeight >= timedHeight && certifiedHeight > timedHeight) {
      double sampleMs =
          Math.min(
              (double) (nowMs - certifiedMs), (double) MAX_FACTOR * configuredMs / ROUND_COUNT);
      roundMs = Math.min(sampleMs, roundMs + SMOOTHING * (sampleMs - roundMs));
      timedHeight = certifiedHeight;
      certifiedMs = nowMs;
    }
  }
}
