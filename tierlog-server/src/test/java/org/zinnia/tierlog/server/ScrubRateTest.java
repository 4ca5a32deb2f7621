package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ScrubRateTest {
  @Test
  void outrunsALogThatGrowsFasterThanItsBaseRate() {
    ScrubRate rate = new ScrubRate();
    long appendedBytes = 0;
    long scrubbedBytes = 0;
    for (long timeMs = 0;
        timeMs < TimeUnit.DAYS.toMillis(1);
        timeMs += ScrubRate.STEP_INTERVAL_MS) {
      appendedBytes += 100_000 * ScrubRate.STEP_INTERVAL_MS;
      scrubbedBytes += rate.computeStepBytes(appendedBytes);
    }

    assertThat(scrubbedBytes).isBetween(appendedBytes, appendedBytes * 3 / 2);
  }
}
