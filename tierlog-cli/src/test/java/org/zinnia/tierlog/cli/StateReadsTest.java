package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.AccountStatement;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.StatementReader;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Reads of a state that has changed without an instruction, from real replicas. */
@Timeout(300)
class StateReadsTest {
  private static final AccountId OPENED = new AccountId(0, 5000);
  private static final String RESERVE = "--reserve --leg 0:0,1:0,700,EUR --expires-at ";
  private static final String JAR_REFUSAL = "needs the built-in ledger";

  @TempDir Path directory;
  private GovernanceCluster cluster;
  private ClientContext context;
  private TierlogClient client;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new GovernanceCluster(directory);
    context = new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1);
    client = context.newClient(0, cluster.readClientKey(0)).setStreams(0, 1).connect().join();
  }

  @AfterEach
  void stopCluster() {
    context.close();
    cluster.close();
  }

  /** Bug 1001. */
  @Test
  void aReleasedReservationIsNotPendingAtAReplicaThatIsCutOff() throws Exception {
    cluster.applyChanges("--app-setting default_currency=EUR");
    submitInstruction(RESERVE + Instant.now().plusSeconds(90));
    client.refreshFloor().join();
    client.setReadReplica(3);
    assertThat(client.findReservation(0).join().value()).isPresent();
    client.setReadReplica(0);
    cluster.isolateReplica(3);
    cluster.setClockOffsetMs(90_000);
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1), () -> client.findReservation(0).join().value().isEmpty()))
        .isTrue();

    client.setReadReplica(3);

    assertThat(client.findReservation(0).join().value()).isEmpty();
    assertThat(runClient("read --replica 3 --reservation 0").out()).contains("not pending");
  }

  /** Bugs 1010 and 1011. */
  @Test
  void aPollingClientFollowsEachChangeOfTheApplication() throws IOException {
    assertThatThrownBy(() -> client.getAccount(OPENED).join()).hasMessageContaining("not exist");
    cluster.applyChanges("--app-setting default_currency=EUR");
    submitInstruction(RESERVE + Instant.now().plusSeconds(3600));
    submitInstruction("--open-account " + OPENED + " --currency EUR");
    assertThat(client.getAccount(OPENED).join().value().id()).isEqualTo(OPENED);

    cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
    client.refreshFloor().join();
    assertThatThrownBy(() -> client.findReservation(0).join()).hasMessageContaining(JAR_REFUSAL);
    assertThatThrownBy(() -> client.getAccount(OPENED).join()).hasMessageContaining(JAR_REFUSAL);

    cluster.applyChanges("--built-in-ledger --app-setting default_currency=EUR");
    assertThat(client.findReservation(0).join().value()).isPresent();
  }

  /** Bug 1080. */
  @Test
  void accountsAreReadableAfterTheLastSettingIsRemoved() {
    cluster.applyChanges("--app-setting max_reserved_legs_per_member=1000");
    cluster.applyChanges("--app-setting max_reserved_legs_per_member=");
    client.refreshFloor().join();

    assertThat(StatementReader.readStatement(client, 0, 0, 0, _ -> {}))
        .extracting(AccountStatement::account)
        .containsExactly(new AccountId(0, 0), new AccountId(0, 1));
    assertThatThrownBy(() -> client.getAccount(OPENED).join())
        .hasMessageContaining("does not exist at log size");
  }

  /** Bug 663. The jar executes no instruction, but its hooks can change every balance. */
  @Test
  void aStatementRefusesAPeriodBeforeAJarThatTheLedgerHasReplaced() throws IOException {
    String refusal = "an application jar ran until index 1";
    client.submit(Bytes.encodeUtf8("a")).receipt().join();
    String timeBeforeJar =
        Instant.ofEpochMilli(client.refreshFloor().join().timestampMs()).toString();
    cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
    cluster.applyChanges("--built-in-ledger");
    client.submit(Bytes.encodeUtf8("b")).receipt().join();

    assertThatThrownBy(() -> StatementReader.readStatement(client, 0, 0, 2, _ -> {}))
        .hasMessageContaining(refusal);
    assertThatThrownBy(() -> StatementReader.readStatement(client, 0, 1, 1, _ -> {}))
        .hasMessageContaining(refusal);
    assertThatThrownBy(() -> StatementReader.resolveIndex(client, 0, "since", timeBeforeJar))
        .hasMessageContaining(refusal);
    assertThat(StatementReader.readStatement(client, 0, 1, 2, _ -> {})).hasSize(2);
  }

  private void submitInstruction(String options) {
    runClient("submit --wait-outcome --receipts " + directory.resolve("receipts") + " " + options)
        .assertSuccess();
  }

  private CommandResult runClient(String command) {
    return CommandResult.runCommand(
        "%s --genesis %s --member 0 --key %s/client.key",
        command, cluster.getGenesisFile(), cluster.getKeyDirectory(0));
  }

  /** Bug 1109: a build that cannot decode a boundary can still verify its votes. */
  @Test
  void aReplicaServesTheVotesOfTheFirstBoundaryApart() {
    cluster.applyChanges("--parameter bundle_linger_ms=51");
    client.refreshFloor().join();
    ManagedChannel channel =
        BoundaryFetcher.openChannel(
            cluster.getGenesis().members().get(3).clientAddress(), _ -> true);
    try {
      var response =
          LogGrpc.newBlockingStub(channel).getBoundaries(GetBoundariesRequest.getDefaultInstance());

      assertThat(
              WireBytes.decodeField(
                  response.getFirstQuorumCertificate(), QuorumCertificate::decode))
          .matches(QuorumCertificate::isCommit)
          .matches(context.getEpochs().getEpoch(0).getValidators()::verifyCertificate);
    } finally {
      channel.shutdownNow();
    }
  }
}
