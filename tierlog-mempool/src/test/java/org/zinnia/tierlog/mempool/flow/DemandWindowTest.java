package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * Bug 530: how far a validator's demand, which may be a liar's, lets a leader exceed its window.
 */
class DemandWindowTest {
  private final Parameters parameters = Parameters.derive(154, 2, 4);
  private final Timing timing = Timing.derive(parameters);
  private final Pacer pacer =
      new Pacer(new LoadMeter(new StepClock(0, 0), timing, 16, 4), 0, 4, parameters);

  @Test
  void aDemandExceedsAFullOrderWindowOnceInAThirdOfATimeout() {
    pacer.onProposed(1, 1000, 0, 0);
    long dueMs = timing.laneTimeoutMs() / 3;
    long fullCost = findFullCost(dueMs);

    assertThat(pacer.getDemandBatchLimit(fullCost, dueMs - 1)).isNotPositive();
    assertThat(pacer.getDemandBatchLimit(fullCost, dueMs)).isPositive();
  }

  @Test
  void noDemandExceedsThreeOrderWindows() {
    long fullCost = findFullCost(0);

    assertThat(pacer.getDemandBatchLimit(2 * fullCost, 0)).isPositive();
    assertThat(pacer.getDemandBatchLimit(4 * fullCost, 0)).isNotPositive();
  }

  @Test
  void demandsExceedAFullVoteWindowByHalfAtMost() {
    long voteWindow = 0;
    long height = 0;
    for (long limit; (limit = pacer.getBatchLimit(0, 0)) > 0; voteWindow += limit) {
      pacer.onProposed(++height, limit, 0, 0);
    }

    long excessCost = 0;
    long nowMs = timing.laneTimeoutMs();
    for (long limit; (limit = pacer.getDemandBatchLimit(0, nowMs)) > 0; excessCost += limit) {
      pacer.onProposed(++height, limit, 0, nowMs);
      nowMs += timing.laneTimeoutMs();
    }

    assertThat(excessCost).isBetween(1L, voteWindow * 2 / 3);
  }

  private long findFullCost(long nowMs) {
    long cost = 0;
    while (pacer.getBatchLimit(cost, nowMs) > 0) {
      cost += 1000;
    }
    return cost;
  }
}
