package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** The voters are restored from backups that precede a governance record, such as a revocation. */
class DiscardedRecordTest {
  private Cluster cluster;
  private List<Machine> machines;
  private SimulatedOperators operators;
  private RecoveryCertificate draft;
  private RecoveryCertificate plan;

  /** Bug 1048. */
  @ParameterizedTest(name = "recordCount={0}")
  @ValueSource(ints = {1, 3})
  void aPlanKeepsARecordThatItsSignersHaveApproved(int recordCount) {
    discardRecords(recordCount);

    operators.submitPlan(plan);
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 5000);

    assertThat(machines.getFirst().getStatus().isActive()).isTrue();
    assertThat(machines).allMatch(machine -> countRecordsOfFirstBoundary(machine) == recordCount);
  }

  /**
   * A replica with the draft proposes and accepts what a liar would: a boundary without records.
   */
  @ParameterizedTest(name = "liar={0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void noLeaderCanStartTheTermWithoutTheRecords(int liar) {
    discardRecords(1);

    machines.forEach(
        machine -> machine.submitRecoveryPlan(machine.getMember() == liar ? draft : plan));
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 60_000);

    assertThat(machines).allMatch(machine -> countRecordsOfFirstBoundary(machine) == 1);
  }

  private void discardRecords(int recordCount) {
    cluster =
        Fixtures.startCluster(
            ClusterSpec.create(4, 1, NetworkProfile.LOCAL).withProtocolVersion(5), _ -> List.of());
    machines = cluster.getMachines();
    operators = new SimulatedOperators(cluster);
    cluster.getScheduler().runFor(5000);
    machines.forEach(Machine::backUpDisk);
    for (int count = 0; count < recordCount; count++) {
      operators.endEpoch();
    }
    assertThat(countRecordsOfFirstBoundary(machines.getFirst())).isOne();
    EpochChain known = new EpochChain(cluster.getEpoch(0));
    known.addVerifiedBoundaries(machines.getFirst().getLog().getBoundaries());
    machines.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(2000);
    machines.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);
    draft = operators.signPlan(machines);
    plan = operators.carryChanges(draft.statement(), known);
  }

  private static int countRecordsOfFirstBoundary(Machine machine) {
    List<OrderCertificate> boundaries = machine.getLog().getBoundaries();
    return boundaries.isEmpty() ? 0 : boundaries.getFirst().checkpoint().listProposals().size();
  }
}
