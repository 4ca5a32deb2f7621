package org.zinnia.tierlog.execution;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotScheduleTest {
  @ParameterizedTest
  @CsvSource({
    // A small state follows the fixed intervals.
    "8, 511, 255, 1000, false",
    "8, 512, 0, 0, true",
    "8, 1, 256, 0, true",
    // A large one waits for as much work, whether in instructions, rows or empty blocks.
    "700, 512, 600, 2400, false",
    "700, 512, 700, 2800, true",
    "700, 512, 10, 5600, true",
    "700, 20000, 0, 0, false",
    "700, 22400, 0, 0, true"
  })
  void aSnapshotIsDueOnceReplayCostsAsMuch(
      long stateMib, long blockCount, long logMib, long changedMib, boolean isDue) {
    SnapshotSchedule schedule = new SnapshotSchedule();
    schedule.addLogBytes(logMib << 20);
    schedule.addChangedBytes(changedMib << 20);

    assertThat(schedule.isDue(blockCount, () -> stateMib << 20)).isEqualTo(isDue);
    schedule.restart();
    assertThat(schedule.isDue(1, () -> stateMib << 20)).isFalse();
  }
}
