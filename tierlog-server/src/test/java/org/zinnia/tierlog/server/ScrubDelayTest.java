package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubDelayTest {
  @ParameterizedTest
  @CsvSource({"1000, 11000", "15000, 25000", "1000000, 30000"})
  void endsTenSecondsAfterTheCatchUpOrThirtyAfterTheStart(long catchUpMs, long expectedEndMs) {
    ScrubDelay delay = new ScrubDelay();
    long nowMs = ScrubRate.STEP_INTERVAL_MS;
    while (!delay.countStep(nowMs >= catchUpMs)) {
      nowMs += ScrubRate.STEP_INTERVAL_MS;
    }

    assertThat(nowMs).isEqualTo(expectedEndMs);
  }
}
