package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanner;

/** A plan's quorum needs an intact disk that lags, and has returned after the draft. */
class ReturnedDiskTest {
  /** Bug 1361. */
  @ParameterizedTest(name = "protocolVersion={0}")
  @ValueSource(ints = {4, ProtocolVersion.LATEST})
  void anIgnoredMemberCopiesThePlansLogAndCompletesItsQuorum(int protocolVersion) {
    checkPlan(protocolVersion, /* maxDiscardedHeight= */ 0);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1363: submit counts a returned member, which follows no plan with a height",
      withExceptions = AssertionError.class)
  void anIgnoredMemberCompletesTheQuorumOfAPlanThatGivesUpAHeight() {
    checkPlan(ProtocolVersion.LATEST, /* maxDiscardedHeight= */ 100_000);
  }

  private static void checkPlan(int protocolVersion, long maxDiscardedHeight) {
    Cluster cluster =
        Fixtures.startCluster(
            SnapshotCluster.createSpec(4, 1, 32 << 20).withProtocolVersion(protocolVersion),
            _ -> List.of(),
            0);
    Machine returned = cluster.getSite(3);
    cluster.getScheduler().runFor(5000);
    returned.killProcess();
    cluster.getScheduler().runFor(10_000);
    List<Machine> emptied = Fixtures.getMachines(cluster, 1, 2);
    emptied.forEach(Machine::wipeDisk);
    cluster.getScheduler().runFor(2000);
    emptied.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(40_000);
    SimulatedOperators operators = new SimulatedOperators(cluster);
    RecoveryCertificate plan =
        operators.signPlan(Fixtures.getMachines(cluster, 0, 1, 2), maxDiscardedHeight);
    RepairCluster.restartProcess(cluster.getSite(2));
    returned.startProcess();
    cluster.getScheduler().runFor(3000);

    new RecoveryPlanner(
            cluster.getLatestEpoch(),
            cluster.getMachines().stream()
                .collect(Collectors.toMap(Machine::getSiteId, Machine::createRecoveryReport)))
        .checkPlan(plan.statement());
    operators.submitPlan(plan);
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 60_000);

    assertThat(cluster.getMachines()).allMatch(machine -> machine.getStatus().isActive());
  }
}
