package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/** One stall of a correct leader that is shorter than the base timeout. All times are virtual. */
class LeaderStallTest {
  private static final ClusterSpec SPEC =
      ClusterSpec.create(7, 1, LoadScenario.CONTINENTAL).withLeaderRegion();

  /** The control of the other tests. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneStallOfAQuarterTimeoutDeposesNoLeader(boolean isTopLayer) {
    assertLeaderSurvivesStall(isTopLayer, 25);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1191: half a timeout of silence deposes a leader",
      withExceptions = AssertionError.class)
  void oneStallOfOverHalfATimeoutDeposesNoLaneLeader() {
    assertLeaderSurvivesStall(false, 60);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1191: half a timeout of silence deposes a leader",
      withExceptions = AssertionError.class)
  void oneStallOfOverHalfATimeoutDeposesNoLeaderOfTierTwo() {
    assertLeaderSurvivesStall(true, 60);
  }

  private static void assertLeaderSurvivesStall(boolean isTopLayer, int timeoutPercent) {
    Cluster cluster = Fixtures.startCluster(SPEC, Invariant::createSafetyInvariants, 0);
    LeaderChangeLog changes = new LeaderChangeLog(cluster);
    cluster.addObserver(changes);
    cluster.getScheduler().runFor(8000);
    Epoch epoch = cluster.getEpoch(0);
    int leader =
        (isTopLayer ? epoch.getValidators() : epoch.getCommittees().getFirst())
            .getLeader(View.FIRST);
    Machine machine = cluster.getMachines().get(leader);

    machine.setPaused(true);
    cluster.getScheduler().runFor(SPEC.parameters().blockTimeoutMs() * timeoutPercent / 100);
    machine.setPaused(false);
    cluster.getScheduler().runFor(3000);

    assertThat(changes.listChanges(0)).isEmpty();
  }
}
