package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.protocol.json.Json;

class LoadSimulationTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "crash:even",
        "pause:even",
        "throttle_upload:leaders",
        "slow_disk:leaders",
        "split",
        "cut_power"
      })
  void faultDelaysInstructionsAndLosesNone(String fault) {
    LoadResult result = runLoad(fault);

    assertThat(result.worstP99Ms()).isGreaterThan(result.seconds().getLast().latencies().p99Ms());
    assertThat(result.unsavedCount()).isZero();
  }

  @Test
  void clientLeavesItsPausedReplicaWithinASecond() {
    LoadResult result = runLoad("pause:busiest");

    assertThat(result.seconds().get(0).busiestEntryReplica()).isZero();
    assertThat(result.seconds().get(1).busiestEntryReplica()).isNotZero();
  }

  @Test
  void bundlesBypassLeadersThatAdmitThemSlowly() {
    LoadFault fault = LoadFault.parse("falsify_overload:even");
    LoadScenario scenario =
        new LoadScenario(14, 2, LoadScenario.CONTINENTAL, 2, 480, 33, fault, 2, 7, 0);

    LoadResult result = new LoadSimulation(scenario, Fixtures.SEED).runLoad();

    assertThat(result.unsavedCount()).isZero();
    assertThat(result.worstP99Ms()).isLessThan(5000);
  }

  @Test
  void logResumesAboveItsEarlierRateAfterAPowerCut() {
    LoadScenario scenario =
        new LoadScenario(
            8, 2, LoadScenario.CONTINENTAL, 20, 480, 10, LoadFault.parse("cut_power"), 4, 3, 2);

    LoadResult result = new LoadSimulation(scenario, Fixtures.SEED).runLoad();

    double savedMegabytes =
        result.seconds().stream()
            .filter(second -> second.number() >= scenario.faultS())
            .mapToDouble(second -> second.latencies().savedMegabytes())
            .sum();
    assertThat(savedMegabytes / scenario.recoveryS())
        .isGreaterThan(1.5 * scenario.loadMegabytesPerS());
  }

  @ParameterizedTest
  @ValueSource(strings = {"throttle_cpu:even", "stall:even", "pause:random", "triple_round_trips"})
  void slowHostsAndLinksKeepTheFiveSecondBound(String fault) {
    LoadResult result = runOnBusyHosts(fault, Fixtures.SEED);

    assertThat(result.unsavedCount()).isZero();
    assertThat(result.worstP99Ms()).isLessThan(5000);
  }

  @Test
  void leadersThatDelayWorkLeaveNoInstructionUnsaved() {
    assertThat(runOnBusyHosts("delay_work:even", Fixtures.SEED).unsavedCount()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1650: lying leaders use each limit in turn",
      withExceptions = AssertionError.class)
  void leadersThatDelayWorkCostAtMostThreeSeconds() {
    for (long seed = Fixtures.SEED; seed < Fixtures.SEED + 4; seed++) {
      assertThat(runOnBusyHosts("delay_work:even", seed).worstP99Ms())
          .as("seed %d", seed)
          .isLessThan(3000);
    }
  }

  @Test
  void seedFixesTheResult() {
    assertThat(Json.formatDocument(runLoad("crash:even")))
        .isEqualTo(Json.formatDocument(runLoad("crash:even")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "crash", "lie:even", "end_epoch:even", "pause:nobody"})
  void invalidFaultNameIsRejected(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LoadFault.parse(name))
        .withMessageContaining("pause:even");
  }

  private static LoadResult runLoad(String fault) {
    LoadScenario scenario =
        new LoadScenario(
            14, 2, LoadScenario.CONTINENTAL, 2, 480, 33, LoadFault.parse(fault), 2, 3, 6);
    return new LoadSimulation(scenario, Fixtures.SEED).runLoad();
  }

  private static LoadResult runOnBusyHosts(String fault, long seed) {
    LoadScenario scenario =
        new LoadScenario(
            14,
            2,
            LoadScenario.CONTINENTAL,
            2,
            480,
            33,
            LoadFault.parse(fault),
            2,
            3,
            0,
            /* hasBusyHosts= */ true);
    return new LoadSimulation(scenario, seed).runLoad();
  }
}
