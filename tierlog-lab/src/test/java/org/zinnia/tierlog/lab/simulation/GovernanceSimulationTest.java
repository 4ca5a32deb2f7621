package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.log.StreamId;

class GovernanceSimulationTest {
  private static final int SEED_COUNT = 12;

  @Test
  void everyInvariantHoldsWhileMembersKeysAndCommitteesChangeUnderFaults() {
    List<String> proposals = new ArrayList<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      Scenario scenario = Scenario.draw(seed, new Scenario.Overrides(8, 2, null, true, false));
      Simulation simulation =
          new Simulation(
              scenario,
              line -> {
                if (line.contains("governance proposes")) {
                  proposals.add(line);
                }
              });
      assertThat(simulation.runScenario().failure()).as("seed %d", seed).isNull();
    }

    assertThat(proposals)
        .anyMatch(line -> line.contains("changed [8]"))
        .anyMatch(line -> !line.contains("removed []"))
        .anyMatch(line -> line.contains(" 1 committees"));
  }

  /** Bug 161: it asked one random member in two timeouts, which could be itself or a dead one. */
  @Test
  void aQuorumThatNeedsAReplicaWhichMissedItsOwnKeyChangeResumesInTime() {
    ClusterSpec spec = ClusterSpec.create(4, 1, Scenario.CONTINENTAL).withLaterMembers(1);
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      Cluster cluster = new Cluster(spec, seed);
      List<Machine> machines = cluster.getMachines().subList(0, 4);
      machines.forEach(Machine::startProcess);
      cluster.addClient(new StreamId(0, 0), 200, 0);
      SimulatedOperators operators = new SimulatedOperators(cluster);
      cluster.getScheduler().runFor(2000);
      machines.get(2).killProcess();
      operators.changeMembers(List.of(new MemberChange(2, SimulatedKeys.createMember(spec, 2, 1))));
      cluster.getScheduler().runFor(2000);
      machines.get(3).killProcess();
      machines.get(2).startProcess();

      assertThat(new ProgressResumes(cluster).waitUntilSaved())
          .as("seed %d", seed)
          .isLessThan(ProgressResumes.BOUND_MS);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 61: a new member counts toward the quorum although its replica has never run",
      withExceptions = AssertionError.class)
  void theLogOutlastsOneCrashAfterAddingAMemberThatNeverStarts() {
    ClusterSpec spec = ClusterSpec.create(4, 1, NetworkProfile.LOCAL).withLaterMembers(1);
    Cluster cluster = Fixtures.startCluster(spec, _ -> List.of());
    SimulatedOperators operators = new SimulatedOperators(cluster);
    cluster.getScheduler().runFor(2000);
    operators.changeMembers(List.of(new MemberChange(4, SimulatedKeys.createMember(spec, 4, 1))));
    cluster.getScheduler().runFor(2000);
    cluster.getMachines().get(3).killProcess();
    cluster.getScheduler().runFor(1000);
    long height = cluster.getCommittedHeight();

    cluster.getScheduler().runFor(10_000);

    assertThat(cluster.getCommittedHeight()).isGreaterThan(height);
  }
}
