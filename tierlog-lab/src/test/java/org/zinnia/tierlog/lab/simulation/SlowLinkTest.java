package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.lab.network.NetworkProfile;

/** Backlogs on links that are far slower than a lane's initial rate. The machines are idle. */
class SlowLinkTest {
  private static final int SEED_COUNT = 3;

  @Test
  @ExpectedToFail(
      value = "Bug 56: both tiers loop through leaders, and the backlog never drains",
      withExceptions = AssertionError.class)
  void backlogOfASplitDrainsOnLinksOfSevenMegabits() {
    LoadScenario scenario =
        new LoadScenario(
            16, 4, createNetwork(7), 0.2, 400, 30, LoadFault.parse("split"), 3, 10, 30);

    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      LoadResult result = new LoadSimulation(scenario, seed).runLoad();

      assertThat(result.unsavedCount()).as("seed %d", seed).isZero();
      assertThat(result.seconds().getLast().latencies().p99Ms()).isLessThan(2000);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 63: each leader of a large committee saturates its own link, and is deposed",
      withExceptions = AssertionError.class)
  void largeCommitteeCarriesATwelfthOfItsLinks() {
    LoadScenario scenario =
        new LoadScenario(40, 1, createNetwork(40), 0.4, 400, 30, LoadFault.parse("none"), 3, 8, 0);

    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      LoadResult result = new LoadSimulation(scenario, seed).runLoad();

      assertThat(result.worstP99Ms()).as("seed %d", seed).isLessThan(5000);
    }
  }

  private static NetworkProfile createNetwork(double bandwidthMbitS) {
    NetworkProfile base = LoadScenario.CONTINENTAL;
    return new NetworkProfile(
        base.regions(),
        base.memberRegions(),
        base.rttMs(),
        base.jitterPercent(),
        base.lossPercent(),
        bandwidthMbitS);
  }
}
