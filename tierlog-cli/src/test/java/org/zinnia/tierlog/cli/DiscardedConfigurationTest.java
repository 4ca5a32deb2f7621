package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.FakeLog;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/** Bugs 221 and 136: more than f replicas still hold a record that a plan has discarded. */
class DiscardedConfigurationTest extends ClientCommandsTestBase {
  private static final int HOLDER_COUNT = 3;

  private FakeLog discardedLog;
  private OrderCertificate discarded;

  @Override
  FakeCluster createCluster() throws Exception {
    return FakeCluster.createWithLongTimeouts();
  }

  @BeforeEach
  void discardRecord() {
    FakeLog backup = cluster.copyLog();
    cluster.replaceClientKey(1, FakeCluster.getClientSecret(9));
    discardedLog = cluster.copyLog();
    discarded = discardedLog.getBoundaries().getLast();
    // The holders are no quorum, so their log commits nothing more.
    cluster.stopLog();
    cluster.resumeLog(backup, 7, HOLDER_COUNT);
  }

  @Test
  void showPrintsTheResumedConfigurationAlthoughAHolderAnswersFirst() {
    Execution show =
        execute(
            "governance show --genesis @genesis.json --json --bootstrap "
                + cluster.getGenesis().members().getFirst().clientAddress());

    assertExit(show, 0, "configuration_number");
    assertThat(show.parseJson().get("configuration_number").asLong()).isZero();
  }

  @Test
  void submitDoesNotTakeTheHoldersWordThatTheRecordIsInEffect() throws Exception {
    for (int member = HOLDER_COUNT; member < cluster.getGenesis().members().size(); member++) {
      cluster.stopReplica(member);
    }

    assertExit(
        submitProposal(discarded.checkpoint().getGovernanceRecord().proposal(), List.of(), 1),
        1,
        "too few replicas answer");
  }

  @Test
  void showAndProposeFailWhileOnlyHoldersAnswer() throws Exception {
    for (int member = HOLDER_COUNT; member < cluster.getGenesis().members().size(); member++) {
      cluster.stopReplica(member);
    }

    Execution show = execute("governance show --genesis @genesis.json --json");

    assertExit(show, 1, "too few replicas answer");
    assertThat(show.parseJson().get("is_confirmed").asBoolean()).isFalse();
    assertExit(
        execute(
            "governance propose --genesis @genesis.json --parameter bundle_linger_ms=51 --out @proposal.json"),
        1,
        "too few replicas answer");
  }

  /**
   * Liars and emptied disks repeat the holders' boundaries, so a whole quorum announces no plan.
   */
  @Test
  void showAndProposeFailIfAQuorumAnswersFromTheDiscardedLog() {
    cluster.restoreLog(discardedLog, 0);
    cluster.stopLog();

    assertExit(execute("governance show --genesis @genesis.json"), 1, "UNCONFIRMED");
    assertExit(
        execute(
            "governance propose --genesis @genesis.json --parameter bundle_linger_ms=51 --out @proposal.json"),
        1,
        "too few replicas answer");
  }

  @Test
  void statusFailsIfReplicasThatClaimToBeActiveCommitNoNonce() {
    cluster.restoreLog(cluster.copyLog(), 0);
    cluster.stopLog();

    Execution status =
        execute("status --genesis @genesis.json --member 0 --key @client.key --timeout-s 5");

    assertExit(status, 1, "height (unconfirmed)");
    assertThat(status.out()).doesNotContain("NO QUORUM");
  }

  @Test
  void submitRefusesAChangeOfTheDiscardedConfiguration() throws Exception {
    cluster.replaceClientKey(2, FakeCluster.getClientSecret(10));
    GovernanceProposal proposal =
        new GovernanceProposal(
            2, 1_000_000, List.of(), List.of(), 1, cluster.getGenesis().parameters());

    assertExit(
        submitProposal(proposal, List.of(discarded.toBytes()), 50),
        2,
        "a configuration 1 that a recovery plan has discarded");
  }

  private Execution submitProposal(
      GovernanceProposal proposal, List<Bytes> boundaries, int timeoutS) throws IOException {
    ProposalFile.FORMAT.write(
        directory.resolve("proposal.json"),
        new ProposalFile(cluster.getGenesis().computeClusterId(), proposal, boundaries));
    return execute(
        "governance submit --genesis @genesis.json --member 0 --key @client.key --timeout-s %d @proposal.json @a"
            .formatted(timeoutS));
  }
}
