package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.JarInstruction;
import org.zinnia.tierlog.runtime.jar.ApplicationJar;

/** Bug 1010: an instruction runs only under the application that its token names. */
class BundleApplicationTest {
  private static final Bytes DATA = Bytes.encodeUtf8("data");

  @TempDir Path directory;

  private static TierlogClient connectClient(
      GovernanceCluster cluster, ClientContext context, int stream) throws IOException {
    return context.newClient(0, cluster.readClientKey(0)).setStreams(stream, 1).connect().join();
  }

  private static String awaitOutcome(TierlogClient client, CompletableFuture<Receipt> receipt) {
    return client.getOutcomeCode(receipt.join().getIndex()).join().name();
  }

  @Test
  void aRetryKeepsItsApplicationAndItsFirstOutcome() throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory);
        ClientContext context =
            new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
      TierlogClient crashed = connectClient(cluster, context, 0);
      TierlogClient running = connectClient(cluster, context, 1);
      Receipt saved = crashed.submit(DATA).receipt().join();
      RetryToken unsent = RetryToken.parse(crashed.prepare(DATA).getRetryToken().toString());
      crashed.close();

      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory, "second"));
      TierlogClient restarted = connectClient(cluster, context, 0);

      CompletableFuture<Receipt> repeated = restarted.retry(saved.getRetryToken(), DATA);
      assertThat(repeated.join().getIndex()).isEqualTo(saved.getIndex());
      assertThat(awaitOutcome(restarted, repeated)).isEqualTo("recorded");
      assertThat(awaitOutcome(restarted, restarted.retry(unsent, DATA)))
          .isEqualTo("wrong_application");
      assertThat(awaitOutcome(running, running.submit(DATA).receipt()))
          .isEqualTo("wrong_application");
      assertThat(awaitOutcome(restarted, restarted.submit(DATA).receipt())).isEqualTo("recorded");

      cluster.applyChanges("--built-in-ledger");
      assertThat(awaitOutcome(restarted, restarted.submit(DATA).receipt()))
          .isEqualTo("wrong_application");
    }
  }

  /** Bug 1211. The client reads nothing between an upgrade and the next signature. */
  @Test
  void onlyItsRecordNamesTheApplicationOfAGatewaysInstruction() throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory);
        ClientContext context =
            new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      Path oldJar = RecordingApplication.writeJar(directory);
      cluster.applyChanges("--application " + oldJar);
      TierlogClient client =
          context.newClient(0, cluster.readClientKey(0)).setStreams(0, 0).connect().join();
      Hash oldJarSha256 = ApplicationJar.readFile(oldJar).getHash();
      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory, "second"));

      List<CompletableFuture<Receipt>> receipts =
          client.submitBundle(
              new RetryToken(new InstructionId(0, 256, 0), 0),
              List.of(
                  new JarInstruction(null, DATA).toBytes(),
                  new JarInstruction(oldJarSha256, DATA).toBytes(),
                  DATA));

      assertThat(receipts.stream().map(receipt -> awaitOutcome(client, receipt)))
          .containsExactly("recorded", "wrong_application", "wrong_application");
    }
  }

  @Test
  void aClientOfAJarContinuesAcrossTheActivationOfVersionFive() throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory, 4);
        ClientContext context =
            new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
      TierlogClient client = connectClient(cluster, context, 0);
      Receipt saved = client.submit(DATA).receipt().join();
      assertThat(saved.getRetryToken().applicationId()).isZero();

      RetryToken unsent = connectClient(cluster, context, 1).prepare(DATA).getRetryToken();

      cluster.applyChanges("--protocol-version 5");
      client.refreshFloor().join();

      // Bug 1186: a token without an application counted as the ledger's.
      TierlogClient restarted = connectClient(cluster, context, 1);
      assertThat(awaitOutcome(restarted, restarted.retry(unsent, DATA))).isEqualTo("recorded");
      assertThat(awaitOutcome(client, client.retry(saved.getRetryToken(), DATA)))
          .isEqualTo("recorded");
      assertThat(awaitOutcome(client, client.submit(DATA).receipt())).isEqualTo("recorded");

      cluster.applyChanges("--built-in-ledger");
      TierlogClient ledgerClient = connectClient(cluster, context, 2);
      assertThat(awaitOutcome(client, client.submit(DATA).receipt()))
          .isEqualTo("wrong_application");
      assertThat(awaitOutcome(ledgerClient, ledgerClient.submit(DATA).receipt()))
          .isEqualTo("malformed");
    }
  }
}
