package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;

/** The voters are restored from backups that precede a governance record, such as a revocation. */
class DiscardedRecordTest {
  @Test
  @ExpectedToFail(
      value = "Bug 1048: a plan carries no governance record, so revoked keys are valid again",
      withExceptions = AssertionError.class)
  void aPlanKeepsARecordThatItsSignersHaveApproved() {
    Cluster cluster =
        Fixtures.startCluster(ClusterSpec.create(4, 1, NetworkProfile.LOCAL), _ -> List.of());
    List<Machine> machines = cluster.getMachines();
    SimulatedOperators operators = new SimulatedOperators(cluster);
    cluster.getScheduler().runFor(5000);
    machines.forEach(Machine::backUpDisk);
    operators.endEpoch();
    Checks.checkState(hasRecord(machines.getFirst()), "the record has not committed");
    machines.forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(2000);
    machines.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);

    operators.submitPlan(operators.signPlan(machines));
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 5000);

    Checks.checkState(machines.getFirst().getStatus().isActive(), "the log has not resumed");
    assertThat(machines).allMatch(DiscardedRecordTest::hasRecord);
  }

  private static boolean hasRecord(Machine machine) {
    return machine.getLog().getBoundaries().stream()
        .anyMatch(boundary -> boundary.checkpoint().getGovernanceRecord() != null);
  }
}
