package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class CongestionLimitTest {
  private static final int INTERVAL_MS = 50;
  private static final int ROUND_TRIP_MS = 150;
  private static final int FEEDBACK_DELAY_MS = 300;
  private static final int OFFERED_PER_MS = 20_000;

  private final CongestionLimit limit = new CongestionLimit(ROUND_TRIP_MS);
  private final Deque<Integer> reportsMs =
      new ArrayDeque<>(Collections.nCopies(FEEDBACK_DELAY_MS / INTERVAL_MS, 0));
  private double queuedCost;

  @Test
  void imposesNothingWithoutAQueue() {
    runLane(10_000, 2 * OFFERED_PER_MS);
    assertThat(limit.getCostPerMs()).isInfinite();
  }

  @Test
  void fillsTheRelaysWithAShortQueueAndFollowsTheirCapacity() {
    for (int capacityPerMs : new int[] {10_000, 4000, 8000}) {
      runLane(15_000, capacityPerMs);
      assertThat(limit.getCostPerMs()).isBetween(0.95 * capacityPerMs, 1.05 * capacityPerMs);
      assertThat(reportsMs).allMatch(delayMs -> delayMs < ROUND_TRIP_MS / 2);
    }
  }

  /** Bug 72: the limit grew by only a tenth each second, long after the queues had gone. */
  @Test
  void recoversWithinFiveSecondsOnceTheQueuesAreGone() {
    runLane(15_000, 2000);

    runLane(5000, 2 * OFFERED_PER_MS);

    assertThat(limit.getCostPerMs()).isGreaterThan(OFFERED_PER_MS / 2.0);
  }

  @Test
  void aFeignedQueueLeavesTheMinimumRate() {
    for (int count = 0; count < 1000; count++) {
      limit.onProposed(0, INTERVAL_MS, Integer.MAX_VALUE, 4000);
    }
    assertThat(limit.getCostPerMs()).isEqualTo(4000);
  }

  private void runLane(int durationMs, int capacityPerMs) {
    for (int count = 0; count < durationMs / INTERVAL_MS; count++) {
      double cost = Math.min(OFFERED_PER_MS, limit.getCostPerMs()) * INTERVAL_MS;
      queuedCost = Math.max(0, queuedCost + cost - (double) capacityPerMs * INTERVAL_MS);
      reportsMs.add((int) (queuedCost / capacityPerMs));
      limit.onProposed((long) cost, INTERVAL_MS, reportsMs.removeFirst(), 1000);
    }
  }
}
