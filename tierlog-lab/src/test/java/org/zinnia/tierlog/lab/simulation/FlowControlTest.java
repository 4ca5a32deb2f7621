package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    LoadResult result = runLoad(40, 48, 220, fault, 2, 0, Fixtures.SEED);

    assertThat(result.unsavedCount()).isZero();
    assertThat(result.worstP99Ms()).isLessThan(2000);
  }

  @Test
  void newInstructionsAreSavedWithinFiveSecondsAfterASplit() {
    LoadResult result =
        runLoad(100, 1.2, CAPACITY_MEGABYTES_PER_S, "split:even", 10, 1, Fixtures.SEED);

    assertThat(result.unsavedCount()).isZero();
    assertThat(result.seconds().getLast().latencies().p99Ms()).isLessThan(5000);
  }

  @Test
  void overloadCostsNoThroughputAndFairMembersSkipTheBacklog() {
    checkOverload(2, Fixtures.SEED);
  }

  /** Keeps bug 56 from getting worse while the next test is an expected failure. */
  @Test
  void fivefoldOverloadKeepsMostOfTheThroughput() {
    LoadResult result =
        runLoad(
            100,
            5 * SUSTAINABLE_MEGABYTES_PER_S,
            CAPACITY_MEGABYTES_PER_S,
            "none",
            10,
            0,
            Fixtures.SEED);

    assertThat(result.goodputMegabytesPerS()).isGreaterThan(0.8 * SUSTAINABLE_MEGABYTES_PER_S);
    assertThat(result.fairP99Ms()).isBetween(1L, 3000L);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 63: a large committee's leader that is short of CPU is deposed",
      withExceptions = AssertionError.class)
  void overloadOfOneLargeCommitteeDeposesNoLeader() {
    LoadScenario scenario =
        new LoadScenario(
            40, 1, LoadScenario.CONTINENTAL, 2, 20, 30, LoadFault.parse("none"), 3, 8, 0);

    for (long seed = 1; seed <= 6; seed++) {
      assertThat(new LoadSimulation(scenario, seed).runLoad().leaderChanges())
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  /** Only an occasional seed meets both limits, and any new message changes which. */
  @Test
  @ExpectedToFail(
      value = "Bug 56: at five times the capacity, goodput falls and fair members wait",
      withExceptions = AssertionError.class)
  void fivefoldOverloadCostsNoThroughputAndFairMembersSkipTheBacklog() {
    for (long seed = 1; seed <= 6; seed++) {
      checkOverload(5, seed);
    }
  }

  private static void checkOverload(int loadFactor, long seed) {
    LoadResult result =
        runLoad(
            100,
            loadFactor * SUSTAINABLE_MEGABYTES_PER_S,
            CAPACITY_MEGABYTES_PER_S,
            "none",
            10,
            0,
            seed);

    assertThat(result.goodputMegabytesPerS()).isGreaterThan(0.9 * SUSTAINABLE_MEGABYTES_PER_S);
    assertThat(result.fairP99Ms()).isBetween(1L, 2000L);
  }

  private static LoadResult runLoad(
      int memberCount,
      double loadMegabytesPerS,
      double capacityMegabytesPerS,
      String fault,
      int faultS,
      int recoveryS,
      long seed) {
    LoadScenario scenario =
        new LoadScenario(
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
    return new LoadSimulation(scenario, seed).runLoad();
  }
}
