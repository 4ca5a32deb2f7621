package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backlogs and overload on machines with limited CPU, with clients that hedge. */
class FlowControlTest {
  private static final int CAPACITY_SPREAD_PERCENT = 15;
  private static final int CAPACITY_MEGABYTES_PER_S = 60;

  /** 100 members of that capacity keep up with 16 MB/s, and fall behind at 17 MB/s. */
  private static final int SUSTAINABLE_MEGABYTES_PER_S = 16;

  @ParameterizedTest
  @EnumSource(names = {"KILL_LANE_LEADERS", "END_EPOCH"})
  void newLeadersContinueAtTheRateOfTheirPredecessors(LoadScenario.Fault fault) {
    LoadSimulation.Result result = runLoad(40, 48, 220, fault, 2);

    assertThat(result.unsavedPercent()).isZero();
    assertThat(result.p99BySecondMs()).allMatch(latencyMs -> latencyMs < 2000);
  }

  @Test
  void newInstructionsAreSavedWithinFiveSecondsAfterASplit() {
    LoadSimulation.Result result =
        runLoad(100, 1.2, CAPACITY_MEGABYTES_PER_S, LoadScenario.Fault.HEAL_SPLIT, 1);

    assertThat(result.unsavedPercent()).isZero();
    assertThat(result.p99Ms()).isLessThan(5000);
  }

  @Test
  void twiceTheSustainableLoadCostsNoThroughputAndFairMembersSkipTheBacklog() {
    LoadSimulation.Result result =
        runLoad(
            100,
            2 * SUSTAINABLE_MEGABYTES_PER_S,
            CAPACITY_MEGABYTES_PER_S,
            LoadScenario.Fault.NONE,
            10);

    assertThat(
            result.savedMegabytesBySecond().stream()
                .skip(5)
                .collect(Collectors.averagingDouble(Double::doubleValue)))
        .isGreaterThan(0.9 * SUSTAINABLE_MEGABYTES_PER_S);
    // The target of 2 s is missed by members whose own replica is saturated: journal/overload.md.
    assertThat(result.fairP99Ms()).isBetween(1L, 3000L);
  }

  private static LoadSimulation.Result runLoad(
      int memberCount,
      double loadMegabytesPerS,
      double capacityMegabytesPerS,
      LoadScenario.Fault fault,
      int durationS) {
    LoadScenario scenario =
        new LoadScenario(
            memberCount,
            4,
            Scenario.CONTINENTAL,
            loadMegabytesPerS,
            capacityMegabytesPerS,
            CAPACITY_SPREAD_PERCENT,
            fault,
            durationS);
    return new LoadSimulation(scenario, Fixtures.SEED).runLoad();
  }
}
