package org.zinnia.tierlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** A plain transfer is never taken for one in another currency than the ledger's default. */
@Timeout(600)
class DefaultCurrencyTest {
  @TempDir Path directory;
  private GovernanceCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new GovernanceCluster(directory);
    cluster.applyChanges("--app-setting default_currency=CHF");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Bug 753. */
  @Test
  void aReturnFromAJarMustKeepTheDefaultCurrency() throws IOException {
    cluster.applyChanges(
        "--app-setting default_currency=EUR --application "
            + RecordingApplication.writeJar(directory));

    for (String options :
        List.of("--built-in-ledger", "--built-in-ledger --app-setting default_currency=")) {
      assertThatThrownBy(() -> cluster.applyChanges(options))
          .hasMessageContaining("default_currency is CHF, which cannot change");
    }
    cluster.applyChanges("--built-in-ledger --app-setting default_currency=CHF");
  }

  /** Bug 851. Replicas apply this check to a record that no command has produced. */
  @Test
  void aRecordThatChangesTheDefaultCurrencyIsInvalid() throws IOException {
    cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      context
          .newClient(0, cluster.readClientKey(0))
          .setStreams(0, 0)
          .connect()
          .join()
          .refreshFloor()
          .join();
      Epoch epoch = context.getEpochs().getLatestEpoch();
      Configuration current = epoch.getConfiguration();
      GovernanceProposal proposal =
          new GovernanceProposal(
              current.number() + 1,
              0,
              List.of(),
              List.of(),
              current.committeeCount(),
              current.parameters(),
              null,
              new ApplicationSpec(Map.of("default_currency", "EUR")));

      assertThatThrownBy(() -> proposal.verify(epoch))
          .hasMessageContaining("default_currency is CHF, which cannot change");
    }
  }

  /** Bug 1103. */
  @Test
  void verifiesTheMessageOfAPaymentThatNamesItsCurrencyWithoutAGateway() throws Exception {
    String text = TestGateway.createMessage("key", "1", "EUR");
    Leg leg = new Leg(new AccountId(0, 0), new AccountId(1, 0), 100, CurrencyCode.parse("EUR"));
    Path instruction =
        Files.write(
            directory.resolve("instruction"),
            new Encoder()
                .write(new LedgerInstruction.LinkedTransfers(Transfer.NO_EXPIRY, List.of(leg)))
                .writeFixedBytes(Bytes.encodeUtf8(text))
                .toBytes()
                .toArray());
    Path receipts = directory.resolve("receipts");
    // The ledger has no account in that currency, but a receipt proves a rejected payment too.
    CommandResult.runCommand(
            "submit --genesis %s --member 0 --key %s/client.key --allow-transfers --receipts %s %s",
            cluster.getGenesisFile(), cluster.getKeyDirectory(0), receipts, instruction)
        .assertSuccess();

    try (Stream<Path> files = Files.list(receipts)) {
      CommandResult.runCommand(
              "verify --genesis %s --message %s %s",
              cluster.getGenesisFile(),
              Files.writeString(directory.resolve("message.xml"), text),
              files.filter(file -> file.toString().endsWith(".json")).findAny().orElseThrow())
          .assertSuccess();
    }
  }

  /** Bugs 753 and 852. */
  @Test
  void aMessageInAnotherCurrencyDisagreesWithAPlainTransfer() throws Exception {
    String attachment =
        Base64.getEncoder()
            .encodeToString(TestGateway.createMessage("key", "1", "EUR").getBytes(UTF_8));
    try (TestGateway gateway = new TestGateway(cluster, 0, directory.resolve("gateway"))) {
      long index =
          TestGateway.parseJson(
                  gateway.postJson(
                      "payments",
                      "key",
                      "{'from':'0:0','to':'1:0','amount':100,'attachment':'" + attachment + "'}"))
              .get("index")
              .asLong();

      assertThat(gateway.sendGet("members/1/incoming-payments?end_index=" + (index + 1)).body())
          .contains("\"message_check\":\"disagrees\"");

      CommandResult result =
          CommandResult.runCommand(
              "verify --genesis %s --key %s/client.key --check-agents --message %s %s",
              cluster.getGenesisFile(),
              cluster.getKeyDirectory(1),
              Files.write(directory.resolve("message.xml"), Base64.getDecoder().decode(attachment)),
              Files.writeString(
                  directory.resolve("receipt.json"),
                  gateway.sendGet("payments/key/receipt").body()));
      assertThat(result.out()).contains("INVALID", "another amount, currency or bank");
    }
  }
}
