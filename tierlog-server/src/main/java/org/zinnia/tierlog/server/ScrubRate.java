package org.zinnia.tierlog.server;

import java.util.concurrent.TimeUnit;

/**
 * How much each step of the scrub reads: a fixed amount plus the log's growth, so that the scrub
 * gains on the log at any load. The growth is averaged, so a catch-up's burst adds little.
 */
final class ScrubRate {
  static final long STEP_INTERVAL_MS = 250;

  private static final long BASE_STEP_BYTES = 8 << 20;
  private static final long AVERAGED_STEPS = TimeUnit.HOURS.toMillis(1) / STEP_INTERVAL_MS;

  private long lastAppendedBytes;
  private double growthBytesPerStep;

  /** Takes the total that has been appended so far, once for each step. */
  long computeStepBytes(long appendedBytes) {
    growthBytesPerStep +=
        ((double) (appendedBytes - lastAppendedBytes) - growthBytesPerStep) / AVERAGED_STEPS;
    lastAppendedBytes = appendedBytes;
    return BASE_STEP_BYTES + (long) growthBytesPerStep;
  }
}
