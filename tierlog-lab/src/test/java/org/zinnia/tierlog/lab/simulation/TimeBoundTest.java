package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The promised 5 s after an outage and 2 s otherwise. Load and machines are an eighth of the
 * defaults of {@code simulate load}, which stand for 120,000 instructions/s on four cores.
 */
class TimeBoundTest {
  private static final int SEED_COUNT = 6;
  private static final int LOAD_MEGABYTES_PER_S = 6;
  private static final int CAPACITY_MEGABYTES_PER_S = 50;

  /** The control of the other tests. */
  @Test
  void instructionsAreSavedWithinTwoSecondsWithoutAFault() {
    assertThat(runLoad("none", Fixtures.SEED).worstP99Ms()).isLessThan(2000);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 72: a busy member's new instructions wait behind its backlog",
      withExceptions = AssertionError.class)
  void instructionsAreSavedWithinFiveSecondsAfterASplit() {
    checkWorstSecond("split", 5000);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 73: replacing throttled leaders and draining their backlog takes over 2 s",
      withExceptions = AssertionError.class)
  void instructionsAreSavedWithinTwoSecondsWhileLeadersAreThrottled() {
    checkWorstSecond("throttle_upload:leaders", 2000);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 73: lying leaders of both tiers cost over 2 s",
      withExceptions = AssertionError.class)
  void instructionsAreSavedWithinTwoSecondsAgainstTwins() {
    checkWorstSecond("twin:even", 2000);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 62: leaders just inside every timeout double the latency, and stay",
      withExceptions = AssertionError.class)
  void leadersThatDelayUpToTheirDeadlinesAreReplaced() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      LoadResult result = runLoad("delay_to_deadlines:even", seed);

      assertThat(result.seconds().getLast().latencies().p50Ms())
          .as("seed %d", seed)
          .isLessThan(3 * result.seconds().getFirst().latencies().p50Ms() / 2);
    }
  }

  @Test
  void instructionsAreSavedWithinThreeSecondsWhileLeadersDelayUpToTheirDeadlines() {
    checkWorstSecond("delay_to_deadlines:even", 3000);
  }

  /** Bug 823: streams drained in order to leave lanes that only tier 2 had made slow. */
  @Test
  void streamsStayInTheirLanesWhileTierTwoDelaysUpToItsDeadline() {
    assertThat(runLoad("delay_to_deadlines:even", 8).worstP99Ms()).isLessThan(2000);
  }

  private static void checkWorstSecond(String fault, long boundMs) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      assertThat(runLoad(fault, seed).worstP99Ms()).as("seed %d", seed).isLessThan(boundMs);
    }
  }

  private static LoadResult runLoad(String fault, long seed) {
    LoadScenario scenario =
        new LoadScenario(
            14,
            2,
            LoadScenario.CONTINENTAL,
            LOAD_MEGABYTES_PER_S,
            CAPACITY_MEGABYTES_PER_S,
            30,
            LoadFault.parse(fault),
            5,
            6,
            fault.equals("split") ? 2 : 0);
    return new LoadSimulation(scenario, seed).runLoad();
  }
}
