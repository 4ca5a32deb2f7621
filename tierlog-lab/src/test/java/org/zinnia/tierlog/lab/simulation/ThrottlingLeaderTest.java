package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 62: the only lane's leader slows down gradually, and serves whatever validators time. */
class ThrottlingLeaderTest {
  private static final double LOAD_MEGABYTES_PER_S = 2;
  private static final int DURATION_S = 85;

  @ParameterizedTest
  @ValueSource(strings = {"throttle_lane", "claim_overload"})
  void theLeaderIsReplacedAndTheBacklogIsSaved(String lie) {
    LoadFault fault = LoadFault.parse(lie + ":lane_leaders");
    LoadScenario scenario =
        new LoadScenario(
            4, 1, LoadScenario.CONTINENTAL, LOAD_MEGABYTES_PER_S, 480, 33, fault, 4, DURATION_S, 0);

    LoadResult result = new LoadSimulation(scenario, Fixtures.SEED).runLoad();

    assertThat(result.seconds().get(30).latencies().savedMegabytes())
        .isLessThan(0.5 * LOAD_MEGABYTES_PER_S);
    assertThat(result.leaderChanges())
        .extracting(LoadResult.LeaderChange::previousLeader)
        .startsWith(result.faultyMembers().getFirst());
    assertThat(result.unsavedCount()).isZero();
  }
}
