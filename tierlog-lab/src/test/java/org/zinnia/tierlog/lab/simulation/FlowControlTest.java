package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Backlogs and overload on machines with limited CPU, with clients that hedge. */
class FlowControlTest {
  private static final int WARM_UP_S = 7;
  private static final int CAPACITY_SPREAD_PERCENT = 15;
  private static final int CAPACITY_MEGABYTES_PER_S = 60;

  /** 100 members of that capacity keep up with 16 MB/s, and fall behind at 17 MB/s. */
  private static final int SUSTAINABLE_MEGABYTES_PER_S = 16;

  @ParameterizedTest
  @ValueSource(strings = {"crash:lane_leaders", "end_epoch"})
  void newLeadersContinueAtTheRateOfTheirPredecessors(String fault) {
    LoadResult result = runLoad(40, 48, 220, fault, 2, 0);

    assertThat(result.unsavedCount()).isZero();
    assertThat(result.worstP99Ms()).isLessThan(2000);
  }

  @Test
  void newInstructionsAreSavedWithinFiveSecondsAfterASplit() {
    LoadResult result = runLoad(100, 1.2, CAPACITY_MEGABYTES_PER_S, "split:even", 10, 1);

    assertThat(result.unsavedCount()).isZero();
    assertThat(result.seconds().getLast().latencies().p99Ms()).isLessThan(5000);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "5, 1", "5, 2", "5, 3", "5, 4", "5, 5", "5, 6"})
  @Execution(value = ExecutionMode.SAME_THREAD, reason = "each run needs over 2 GB of heap")
  @Tag("slow")
  void overloadCostsNoThroughputAndFairMembersSkipTheBacklog(int loadFactor, long seed) {
    LoadScenario scenario =
        createScenario(
            100, loadFactor * SUSTAINABLE_MEGABYTES_PER_S, CAPACITY_MEGABYTES_PER_S, "none", 10, 0);

    LoadResult result = new LoadSimulation(scenario, seed).runLoad();

    assertThat(result.goodputMegabytesPerS()).isGreaterThan(0.9 * SUSTAINABLE_MEGABYTES_PER_S);
    assertThat(result.fairP99Ms()).isBetween(1L, 2000L);
  }

  /**
   * Bug 530: a leader that lagged behind tier 2 did not serve demands. These seeds pause no leader.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 6})
  void aLaneLeaderThatLagsBehindTierTwoIsNotDeposed(long seed) {
    LoadScenario scenario =
        new LoadScenario(
            28, 4, LoadScenario.CONTINENTAL, 4, 20, 33, LoadFault.parse("overload_5x"), 4, 20, 0);

    assertThat(new LoadSimulation(scenario, seed).runLoad().deposedHonestLaneLeaderCount())
        .isZero();
  }

  /** It ends at the first run with a leader change. */
  @Test
  @ExpectedToFail(
      value = "Bug 530: an overload of slow machines deposes correct leaders",
      withExceptions = AssertionError.class)
  void overloadOfSlowMachinesDeposesNoLeader() {
    LoadScenario scenario =
        new LoadScenario(
            28, 4, LoadScenario.CONTINENTAL, 4, 20, 33, LoadFault.parse("overload_5x"), 4, 20, 0);

    for (long seed = 1; seed <= 8; seed++) {
      LoadResult result = new LoadSimulation(scenario, seed).runLoad();

      assertThat(result.deposedHonestLaneLeaderCount() + result.deposedHonestTopLeaderCount())
          .as("seed %d", seed)
          .isZero();
    }
  }

  /** Bug 63: validators held a leader to a rate that its lane had never carried. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void overloadOfOneLargeCommitteeDeposesNoLeader(long seed) {
    LoadScenario scenario =
        new LoadScenario(
            40, 1, LoadScenario.CONTINENTAL, 2, 20, 30, LoadFault.parse("none"), 3, 8, 0);

    assertThat(new LoadSimulation(scenario, seed).runLoad().leaderChanges()).isEmpty();
  }

  private static LoadResult runLoad(
      int memberCount,
      double loadMegabytesPerS,
      double capacityMegabytesPerS,
      String fault,
      int faultS,
      int recoveryS) {
    return new LoadSimulation(
            createScenario(
                memberCount, loadMegabytesPerS, capacityMegabytesPerS, fault, faultS, recoveryS),
            Fixtures.SEED)
        .runLoad();
  }

  private static LoadScenario createScenario(
      int memberCount,
      double loadMegabytesPerS,
      double capacityMegabytesPerS,
      String fault,
      int faultS,
      int recoveryS) {
    return new LoadScenario(
        memberCount,
        4,
        Scenario.CONTINENTAL,
        loadMegabytesPerS,
        capacityMegabytesPerS,
        CAPACITY_SPREAD_PERCENT,
        LoadFault.parse(fault),
        WARM_UP_S,
        faultS,
        recoveryS);
  }
}
