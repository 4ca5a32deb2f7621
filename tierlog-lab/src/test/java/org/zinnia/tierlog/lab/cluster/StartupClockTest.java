package org.zinnia.tierlog.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StartupClockTest {
  @Test
  void eachCommitDoublesTheSpeedUpToRealTimeWithoutAJump() {
    StartupClock clock = new StartupClock(/* startsSlowly= */ true);
    clock.resumeClock();
    long realMs = 0;
    long expectedMs = 0;

    for (int stepMs : new int[] {100, 200, 400, 800, 1600, 1600}) {
      assertThat(clock.readTimeMs(realMs)).isEqualTo(expectedMs);
      realMs += 1600;
      expectedMs += stepMs;
      assertThat(clock.convertDeadlineMs(expectedMs)).isEqualTo(realMs);
      assertThat(clock.convertDeadlineMs(Long.MAX_VALUE)).isEqualTo(Long.MAX_VALUE);
      assertThat(clock.readTimeMs(realMs)).isEqualTo(expectedMs);
      clock.onCommitted();
    }
  }

  @Test
  void anOrdinaryStartRunsInRealTime() {
    assertThat(new StartupClock(/* startsSlowly= */ false).readTimeMs(1234)).isEqualTo(1234);
  }

  @Test
  void aSlowClockAdvancesOnlyAfterItIsResumed() {
    StartupClock clock = new StartupClock(/* startsSlowly= */ true);

    assertThat(clock.readTimeMs(300_000)).isZero();
    clock.resumeClock();
    assertThat(clock.readTimeMs(301_600)).isEqualTo(100);
  }
}
