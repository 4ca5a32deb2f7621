package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Bug 227: faults and epoch changes lowered the rate of a lane that had no bottleneck. */
class DeliveryRateTest {
  private static final int TARGET_DELAY_MS = 1000;
  private static final double INITIAL_COST_PER_MS = 5000;

  private final DeliveryRate rate = new DeliveryRate(INITIAL_COST_PER_MS, 2, 0);

  @Test
  void emptyBlocksOfAStalledLaneDoNotLowerItsRate() {
    rate.onSent(1, true, true);
    for (long nowMs = 300; nowMs < 10_000; nowMs += 300) {
      rate.onAcknowledged(0, 0, TARGET_DELAY_MS, true, nowMs);
    }

    assertThat(rate.getCostPerMs()).isEqualTo(INITIAL_COST_PER_MS);
  }

  @Test
  void timelyBatchesThatFillThePipelineDoNotLowerTheRate() {
    rate.onSent(1, true, true);
    rate.onSent(2, true, true);
    rate.onAcknowledged(1, 100_000, TARGET_DELAY_MS, true, 700);
    rate.onAcknowledged(2, 100_000, TARGET_DELAY_MS, true, 900);

    assertThat(rate.getCostPerMs()).isEqualTo(INITIAL_COST_PER_MS);
  }

  @Test
  void aBottleneckLowersTheRate() {
    rate.onSent(1, true, true);
    for (long height = 1; height <= 100; height++) {
      rate.onSent(height + 1, true, true);
      rate.onAcknowledged(height, 300_000, TARGET_DELAY_MS, true, 300 * height);
    }

    assertThat(rate.getCostPerMs()).isBetween(900.0, 1100.0);
  }
}
