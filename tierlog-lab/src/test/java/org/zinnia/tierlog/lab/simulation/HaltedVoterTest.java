package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.replica.ReplicaLifecycle;

/**
 * Bug 1362: a plan has halted a voter, from which the others learn of that plan's term after they
 * have been restored again.
 */
class HaltedVoterTest {
  private static final long MAX_DISCARDED_HEIGHT = 100_000;

  private final Cluster cluster =
      Fixtures.startCluster(
          SnapshotCluster.createSpec(4, 1, 32 << 20).withProtocolVersion(ProtocolVersion.LATEST),
          _ -> List.of(),
          0);
  private final SimulatedOperators operators = new SimulatedOperators(cluster);
  private final List<Machine> others = Fixtures.getMachines(cluster, 0, 1, 2);
  private final Machine halted = cluster.getSite(3);

  @BeforeEach
  void haltVoterAndRestoreOthers() {
    cluster.getScheduler().runFor(5000);
    others.forEach(Machine::backUpDisk);
    cluster.getScheduler().runFor(10_000);
    halted.killProcess();
    restoreBackups();
    operators.submitPlan(operators.signPlan());
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 20_000);
    Fixtures.getMachines(cluster, 1, 2).forEach(Machine::killProcess);
    halted.startProcess();
    cluster.getScheduler().runFor(20_000);
    assertThat(halted.getStatus().lifecycle()).isEqualTo(ReplicaLifecycle.HALTED);
    restoreBackups();
  }

  @Test
  void aSecondPlanGivesUpTheTermOnlyWithConsentAndResumesFromTheHaltedVoter() {
    long height = halted.getLog().getCommittedHeight();
    ProposalRef last = halted.getLog().readBlock(height).proposal().getRef();
    assertThatThrownBy(operators::signPlan).hasMessageContaining("--give-up-height");

    operators.submitPlan(operators.signPlan(cluster.getMachines(), MAX_DISCARDED_HEIGHT));
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 20_000);

    assertThat(cluster.getMachines())
        .allMatch(voter -> voter.getStatus().isActive())
        .allMatch(voter -> voter.getLog().readBlock(height).proposal().getRef().equals(last));
  }

  @Test
  void aSecondPlanResumesAfterTheHaltedVoterHasStopped() {
    halted.killProcess();

    operators.submitPlan(operators.signPlan(others, MAX_DISCARDED_HEIGHT));
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 20_000);

    assertThat(others).allMatch(voter -> voter.getStatus().isActive());
  }

  /** Bug 1405: the plan does not cover the new process, which keeps the first plan's boundary. */
  @Test
  void aSecondPlanResumesBesideAVoterThatHasRestartedSinceItsDraft() {
    RecoveryCertificate plan = operators.signPlan(cluster.getMachines(), MAX_DISCARDED_HEIGHT);
    cluster.getSite(0).killProcess();
    cluster.getScheduler().runFor(1000);
    cluster.getSite(0).startProcess();
    cluster.getScheduler().runFor(3000);

    operators.submitPlan(plan);
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 20_000);

    assertThat(cluster.getMachines()).allMatch(voter -> voter.getStatus().isActive());
  }

  private void restoreBackups() {
    others.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(1000);
    others.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(3000);
  }
}
