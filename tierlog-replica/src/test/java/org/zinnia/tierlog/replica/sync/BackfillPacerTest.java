package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackfillPacerTest {
  private static final int MIB = 1 << 20;

  private int queueDelayUs;
  private long nowMs;
  private boolean isCongested;
  private final BackfillPacer pacer = new BackfillPacer(32 * MIB, () -> queueDelayUs);

  @Test
  void followsTheSpareCpuTimeWithinItsBounds() {
    assertThat(measureMebibytesPerSecond(1500)).isBetween(31L, 33L);
    assertThat(measureMebibytesPerSecond(100)).isBetween(500L, 520L);
    assertThat(measureMebibytesPerSecond(16_000)).isBetween(31L, 33L);
  }

  @Test
  void yieldsToLiveTrafficAndThenReturnsToItsBaseRate() {
    isCongested = true;
    assertThat(measureMebibytesPerSecond(100)).isEqualTo(4);
    isCongested = false;
    assertThat(measureMebibytesPerSecond(16_000)).isBetween(31L, 33L);
  }

  private long measureMebibytesPerSecond(int delayUs) {
    queueDelayUs = delayUs;
    countMebibytes(10_000);
    return countMebibytes(10_000) / 10;
  }

  private long countMebibytes(long durationMs) {
    long count = 0;
    for (long endMs = nowMs + durationMs; nowMs < endMs; count++) {
      pacer.updateRate(nowMs);
      if (isCongested) {
        pacer.onCongestion(48_000_000);
      }
      pacer.chargeBytes(MIB, nowMs);
      nowMs = Math.max(nowMs, pacer.getAvailableAtMs());
    }
    return count;
  }
}
