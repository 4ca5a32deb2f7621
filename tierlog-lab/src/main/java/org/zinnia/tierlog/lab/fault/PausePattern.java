package org.zinnia.tierlog.lab.fault;

import java.util.random.RandomGenerator;

/** How a busy host withholds the processor from a replica: it runs and is paused in turn. */
public enum PausePattern {
  /** Runs for 12 of each 30 ms. */
  THROTTLE_CPU,

  /** Is paused for 50 to 500 ms, after an exponentially distributed time with a mean of 4 s. */
  STALL;

  private static final int THROTTLED_RUN_MS = 12;
  private static final int THROTTLED_PAUSE_MS = 18;
  private static final int MEAN_STALL_GAP_MS = 4000;
  private static final int MIN_STALL_MS = 50;
  private static final int MAX_STALL_MS = 500;

  /** Returns the time until the first pause, so that replicas are not paused in step. */
  public long drawFirstRunMs(RandomGenerator random) {
    return this == STALL
        ? drawRunMs(random)
        : random.nextInt(THROTTLED_RUN_MS + THROTTLED_PAUSE_MS);
  }

  public long drawRunMs(RandomGenerator random) {
    return this == STALL ? (long) (MEAN_STALL_GAP_MS * random.nextExponential()) : THROTTLED_RUN_MS;
  }

  public long drawPauseMs(RandomGenerator random) {
    return this == STALL ? random.nextInt(MIN_STALL_MS, MAX_STALL_MS + 1) : THROTTLED_PAUSE_MS;
  }
}
