package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.replica.ReplicaStatus;

/** Bug 1026: a disk that has only been formatted may replace one that has voted. */
class FormattedDiskTest {
  private static final ClusterSpec SPEC = ClusterSpec.create(4, 1, Scenario.CONTINENTAL);
  private static final int WAIT_MS = 60_000;

  @ParameterizedTest
  @ValueSource(longs = {4000, 86_400_000})
  void formattedHostsStartNoSecondLogAndAPlanKeepsTheFirst(long epochDurationMs) {
    Cluster cluster =
        Fixtures.startCluster(
            SPEC.withEpochDurationMs(epochDurationMs), Invariant::createSafetyInvariants, 3);
    cluster.getScheduler().runFor(10_000);
    cluster.getMachines().forEach(Machine::killProcess);
    List<Machine> formatted = Fixtures.getMachines(cluster, 0, 1, 2);
    formatted.forEach(Machine::formatDisk);
    // A message in flight would show the new processes that they have signed before.
    cluster.getScheduler().runFor(2000);

    formatted.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(WAIT_MS);
    assertThat(formatted).allMatch(machine -> machine.getLog().getCommittedHeight() == 0);

    cluster.getSite(3).startProcess();
    assertThat(new SimulatedOperators(cluster).recoverTopLayer()).as("needs a plan").isTrue();
    new ProgressResumes(cluster).waitUntilSaved();
  }

  @Test
  void anEmptyDiskDoesNotConfirmThatTheLogIsEmpty() {
    Cluster cluster = createFormattedCluster(SPEC);
    cluster.getSite(3).wipeDisk();

    cluster.getMachines().forEach(Machine::startProcess);
    cluster.getScheduler().runFor(WAIT_MS);

    assertThat(cluster.getCommittedHeight()).isZero();
    assertThat(new SimulatedOperators(cluster).recoverTopLayer()).as("needs a plan").isTrue();
  }

  @Test
  void aClusterStartsWithItsLastFounderAndWithoutAllToAllTraffic() {
    int memberCount = 40;
    Cluster cluster =
        createFormattedCluster(ClusterSpec.create(memberCount, 4, Scenario.CONTINENTAL));
    Set<Machine> broadcasters = new HashSet<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> receivers, PeerMessage message) {
            if (receivers.size() > memberCount / 2) {
              broadcasters.add(machine);
            }
          }
        });

    cluster.getMachines().stream().skip(1).forEach(Machine::startProcess);
    cluster.getScheduler().runFor(10_000);
    assertThat(cluster.getCommittedHeight()).isZero();

    cluster.getSite(0).startProcess();
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);
    assertThat(cluster.getMachines()).allMatch(machine -> machine.getStatus().isActive());
    assertThat(cluster.getCommittedHeight()).isPositive();
    assertThat(broadcasters).hasSizeLessThan(memberCount / 2);
  }

  @Test
  void aQuorumRestartsWithoutTheOtherFoundersOnceTheLogHasBegun() {
    Cluster cluster = createFormattedCluster(SPEC);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);
    cluster.getMachines().forEach(Machine::cutPower);
    List<Machine> quorum = Fixtures.getMachines(cluster, 0, 1, 2);

    quorum.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);

    assertThat(quorum).extracting(Machine::getStatus).allMatch(ReplicaStatus::isActive);
  }

  @Test
  void aPlanFoundsTheClusterWithoutAnAbsentFounderWhichJoinsLater() {
    Cluster cluster = createFormattedCluster(SPEC);
    List<Machine> quorum = Fixtures.getMachines(cluster, 0, 1, 2);
    quorum.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(WAIT_MS);
    SimulatedOperators operators = new SimulatedOperators(cluster);

    operators.submitPlan(operators.signPlan(quorum));
    cluster.getScheduler().runFor(WAIT_MS);
    assertThat(quorum).extracting(Machine::getStatus).allMatch(ReplicaStatus::isActive);

    cluster.getSite(3).startProcess();
    assertThat(operators.waitUntilAll(ReplicaStatus::isActive)).isTrue();
  }

  private static Cluster createFormattedCluster(ClusterSpec spec) {
    Cluster cluster = new Cluster(spec, Fixtures.SEED);
    cluster.getMachines().forEach(Machine::formatDisk);
    return cluster;
  }
}
