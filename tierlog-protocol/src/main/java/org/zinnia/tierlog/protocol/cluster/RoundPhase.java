package org.zinnia.tierlog.protocol.cluster;

/**
 * The steps of a round in a cluster of eight or more replicas a core, which start at fixed points
 * of each interval by the wall clock. An instruction then waits for one interval instead of three,
 * and one wake-up serves many messages. A wrong clock only loses that gain. See
 * journal/packed-machine.md.
 */
public enum RoundPhase {
  BUNDLE(0),
  BATCH(20),
  BLOCK(80);

  private static final int MIN_ALIGNED_INTERVAL_MS = 750;

  private final int startPercent;

  RoundPhase(int startPercent) {
    this.startPercent = startPercent;
  }

  public static boolean isAlignedInterval(int intervalMs) {
    return intervalMs >= MIN_ALIGNED_INTERVAL_MS;
  }

  /** Returns the time from {@code wallClockMs} to this phase's next start, which may be 0. */
  public int computeDelayMs(long wallClockMs, int intervalMs) {
    return Math.floorMod((long) intervalMs * startPercent / 100 - wallClockMs, intervalMs);
  }
}
