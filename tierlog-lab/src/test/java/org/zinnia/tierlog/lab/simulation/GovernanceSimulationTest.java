package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.DiscoveryTimer;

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

  /** Bugs 411 and 624: one commit after the first refusal doubled the wait for the boundary. */
  @Test
  void aRefusedReplicaFetchesBoundariesTwoTimeoutsAfterItsLastCommit() {
    Parameters parameters = ClusterSpec.create(4, 1, Scenario.CONTINENTAL).parameters();
    int timeoutMs = parameters.blockTimeoutMs();
    for (int commitMs = 1; commitMs < 2 * timeoutMs; commitMs += 50) {
      DiscoveryTimer timer = new DiscoveryTimer(0);
      int nowMs = 0;
      do {
        nowMs += DiscoveryTimer.getCheckIntervalMs(parameters);
      } while (!timer.pollFetch(nowMs >= commitMs ? 1 : 0));

      assertThat(nowMs - commitMs).isBetween(2 * timeoutMs, timeoutMs * 9 / 4);
    }
  }

  /** A violation of another invariant is not an {@code AssertionError}, so it fails this test. */
  @Test
  void aQuorumResumesInTimeAfterAKeyChangeWasMissedDuringPowerCuts() {
    Scenario scenario = Scenario.draw(600_356, new Scenario.Overrides(5, null, null, true, false));

    RunResult.Failure failure = new Simulation(scenario, null).runScenario().failure();

    if (failure != null && !failure.message().contains("late: new instructions are saved")) {
      throw new IllegalStateException("failure is " + failure + ", expected a late resume");
    }
    assertThat(failure).isNull();
  }

  /** Bug 344: the operators read the status of a new member's replica before its start. */
  @Test
  void aMemberIsAddedWhileTheClusterRecoversFromLostDisks() {
    Scenario scenario = Scenario.draw(85, new Scenario.Overrides(null, null, null, true, true));

    assertThat(new Simulation(scenario, null).runScenario().failure()).isNull();
  }

  /** Bug 289: the member that a record changed did not count, so the other three all had to. */
  @Test
  void keysAreRotatedWhileOneMemberOfFourIsDown() {
    ClusterSpec spec = ClusterSpec.create(4, 1, Scenario.CONTINENTAL).withLaterMembers(1);
    for (int member = 0; member < 3; member++) {
      Cluster cluster = Fixtures.startCluster(spec, Invariant::createSafetyInvariants, 0);
      cluster.getScheduler().runFor(2000);
      cluster.getMachines().get(3).killProcess();
      cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);

      new SimulatedOperators(cluster)
          .changeMembers(
              List.of(new MemberChange(member, SimulatedKeys.createMember(spec, member, 1))));
      cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);

      assertThat(cluster.getLatestEpoch().getConfiguration().number()).isOne();
      new ProgressResumes(cluster).measureRecoveryMs();
    }
  }

  @Test
  void membersAreNotRemovedWhileThatWouldLeaveTheLogWithoutAQuorum() {
    Cluster cluster =
        Fixtures.startCluster(ClusterSpec.create(7, 1, NetworkProfile.LOCAL), _ -> List.of());
    cluster.getScheduler().runFor(2000);
    List<Machine> stopped = Fixtures.getMachines(cluster, 3, 4);
    stopped.forEach(Machine::killProcess);
    SimulatedOperators operators = new SimulatedOperators(cluster);

    operators.changeMembers(List.of(), List.of(5, 6));
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);
    assertThat(cluster.getLatestEpoch().getConfiguration().number()).isZero();

    stopped.getFirst().startProcess();
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);
    operators.changeMembers(List.of(), List.of(5, 6));
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);
    assertThat(cluster.getLatestEpoch().getConfiguration().number()).isOne();
  }

  /** Bug 61. */
  @Test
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
