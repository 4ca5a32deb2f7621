package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.replica.ReplicaLifecycle;

/** Bug 1353: a plan has discarded a standby's last blocks, and its voter is down. */
class HaltedStandbyTest {
  private static final int STANDBY = 1001;

  private final Cluster cluster =
      Fixtures.startCluster(
          SnapshotCluster.createSpec(4, 1, 32 << 20)
              .withObservers(List.of(STANDBY))
              .withProtocolVersion(ProtocolVersion.LATEST),
          _ -> List.of(),
          0);

  @BeforeEach
  void discardLastBlocksOfStandby() {
    new SimulatedObservers(cluster).admitObservers();
    List<Machine> voters = Fixtures.getMachines(cluster, 0, 1, 2, 3);
    cluster.getScheduler().runFor(5000);
    voters.forEach(Machine::backUpDisk);
    cluster.getScheduler().runFor(10_000);
    cluster.getSite(STANDBY).killProcess();
    restoreBackups(voters);
    assertThat(runPlan(voters)).isTrue();
    cluster.getSite(1).killProcess();
  }

  @Test
  void aSecondPlanResumesWhileTheStandbyIsDown() {
    List<Machine> voters = Fixtures.getMachines(cluster, 0, 2, 3);
    restoreBackups(voters);

    assertThat(runPlan(voters)).isTrue();
  }

  @Test
  void aSecondPlanResumesBesideTheHaltedStandby() {
    assertStandbyFollowsSecondPlan(Fixtures.getMachines(cluster, 0, 2, 3));
  }

  /** Bug 1406: the standby's voter released it from a term that the second plan had given up. */
  @Test
  void theHaltedStandbyFollowsASecondPlanThatIncludesItsVoter() {
    assertStandbyFollowsSecondPlan(Fixtures.getMachines(cluster, 0, 1, 2, 3));
  }

  private void assertStandbyFollowsSecondPlan(List<Machine> voters) {
    cluster.getSite(STANDBY).startProcess();
    cluster.getScheduler().runFor(20_000);
    Machine standby = cluster.getSite(STANDBY);
    assertThat(standby.getStatus().lifecycle()).isEqualTo(ReplicaLifecycle.HALTED);
    long height = standby.getLog().getCommittedHeight();
    ProposalRef last = standby.getLog().readBlock(height).proposal().getRef();
    restoreBackups(voters);

    assertThat(runPlan(voters)).isTrue();
    assertThat(voters)
        .allMatch(voter -> voter.getLog().readBlock(height).proposal().getRef().equals(last));
    assertThat(standby.getStatus().lifecycle()).isEqualTo(ReplicaLifecycle.LEARNER);
  }

  private void restoreBackups(List<Machine> voters) {
    voters.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(1000);
    voters.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(3000);
  }

  /** Returns whether {@code voters} are active under a plan that all running sites report for. */
  private boolean runPlan(List<Machine> voters) {
    SimulatedOperators operators = new SimulatedOperators(cluster);
    operators.submitPlan(operators.signPlan());
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 60_000);
    return voters.stream().allMatch(voter -> voter.getStatus().isActive());
  }
}
