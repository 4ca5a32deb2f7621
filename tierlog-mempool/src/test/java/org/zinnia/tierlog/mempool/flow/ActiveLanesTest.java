package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** The lanes in use among 40, for instructions of 400 B in bundles of 50. */
class ActiveLanesTest {
  private static final int BLOCK_INTERVAL_MS = 100;

  private final StepClock clock = new StepClock(0, 0);
  private final LoadMeter load =
      new LoadMeter(clock, Timing.derive(Parameters.derive(154, 2, 40)), 1000, 40);

  @ParameterizedTest
  @CsvSource({"500, 2", "15000, 2", "60000, 7", "120000, 12", "400000, 12", "1000000, 25"})
  void theCountFollowsTheLoad(int instructionsPerS, int expectedCount) {
    runLoad(instructionsPerS, 10);

    assertThat(load.getActiveLaneCount()).isEqualTo(expectedCount);
  }

  @Test
  void onlyALastingFallOfTheLoadFreesLanes() {
    runLoad(120_000, 10);
    runLoad(90_000, 120);
    assertThat(load.getActiveLaneCount()).isEqualTo(12);

    runLoad(1000, 60);
    assertThat(load.getActiveLaneCount()).isEqualTo(2);
  }

  @Test
  void theBacklogOfAnOutageGetsMoreLanesForAWhile() {
    runLoad(15_000, 10);
    clock.setTime(clock.getNowMs() + 10_000, 0);
    runLoad(15_000, 1);
    assertThat(load.getActiveLaneCount()).isGreaterThan(5);

    runLoad(15_000, 5);
    assertThat(load.getActiveLaneCount()).isEqualTo(2);
  }

  private void runLoad(int instructionsPerS, int durationS) {
    long blockCost =
        Cost.computeBundleCost(50 * 400) * instructionsPerS / 50 * BLOCK_INTERVAL_MS / 1000;
    for (int timeMs = 0; timeMs < 1000 * durationS; timeMs += BLOCK_INTERVAL_MS) {
      clock.setTime(clock.getNowMs() + BLOCK_INTERVAL_MS, 0);
      load.recordBlock(clock.getNowMs(), List.of(new LoadMeter.OrderedCost(0, 0, blockCost)), true);
    }
  }
}
