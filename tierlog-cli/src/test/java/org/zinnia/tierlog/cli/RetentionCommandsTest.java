package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.gateway.payment.DatedKeys;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import tools.jackson.databind.JsonNode;

/**
 * What users see once governance has set a retention period, with real replicas, commands and
 * gateways.
 */
@Execution(ExecutionMode.CONCURRENT)
class RetentionCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int RETENTION_S = 12;
  private static final AccountId PAYER = new AccountId(0, 0);
  private static final String TRANSFER = "submit --from 0:0 --to 1:0 --amount 1";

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

  @Test
  void aRetryOfAPrunedInstructionHasNoEffectAndItsReceiptStaysValid() throws Exception {
    String submit =
        TRANSFER
            + " --token-file %s/token --receipts %s/receipts --json"
                .formatted(directory, directory);
    String receiptFile = runClient(submit).parseJson().findValue("receipt").asString();
    Bytes transfer = createTransfer();
    Receipt receipt = client.submit(transfer).receipt().join();
    setRetention(RETENTION_S);
    waitUntilPruned(receipt.getIndex());

    CommandResult retry = runClient(submit);
    assertThat(retry.exitCode()).isEqualTo(1);
    assertThat(retry.out()).contains("\"pruned\"");
    assertThat(retry.err()).contains("Do not submit it again");
    assertThatThrownBy(() -> client.retry(receipt.getRetryToken(), transfer).join())
        .hasCauseInstanceOf(PrunedHistoryException.class);
    for (String read :
        List.of("--from 0", "--from 0 --follow", "--outcome 0", "--id " + receipt.getId())) {
      CommandResult result = runClient("read " + read);
      assertThat(result.exitCode()).as(read).isEqualTo(1);
      assertThat(result.err())
          .as(read)
          .contains("below the retention horizon; the log now starts at index 2");
    }
    CommandResult.runCommand("verify --genesis %s %s", cluster.getGenesisFile(), receiptFile)
        .assertSuccess();
    assertThat(client.submit(transfer).receipt().join().getIndex()).isEqualTo(2);
    assertThat(readPaidAmount()).isEqualTo(3);
  }

  @Test
  void aLiarCannotHideRetainedHistoryAndAWipedReplicaGetsAllOfIt() throws Exception {
    client.submit(createTransfer()).receipt().join();
    setRetention(2);
    waitUntilPruned(0);
    setRetention(0);
    Receipt receipt = client.submit(createTransfer()).receipt().join();
    cluster.stopReplica(3);
    FileTrees.deleteTree(cluster.getDataDirectory(3));
    cluster.startReplica(3);
    cluster.waitUntilActive(3);
    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> cluster.getServer(3).getStatus().missingBlockCount() == 0))
        .isTrue();
    cluster.hideHistory(0);

    JsonNode audit = runClient("audit --replica 3 --json").parseJson();
    assertThat(audit.get("first_height").asLong()).isGreaterThan(1);
    assertThat(audit.get("log_size").asLong()).isEqualTo(2);
    for (String read :
        List.of(
            "--count 1", "--from 1", "--from 1 --count 1 --follow", "--id " + receipt.getId())) {
      assertThat(runClient("read --replica 0 " + read).assertSuccess().out())
          .as(read)
          .contains("1,0,0,1,");
    }
    assertThat(runClient("read --replica 0 --outcome 1").assertSuccess().out()).contains("settled");
  }

  /** Bug 630. */
  @Test
  void aLiarCannotHideHistoryBehindAPeriodThatWasRevokedBeforeItHadPassed() throws Exception {
    int retentionS = 30;
    client.submit(createTransfer()).receipt().join();
    // Each of these reads gives the liar a certified state.
    readGeneration();
    long expiryMs = client.refreshFloor().join().timestampMs() + retentionS * 1000L;
    assertThat(
            Polling.waitUntil(TIMEOUT, () -> client.refreshFloor().join().timestampMs() > expiryMs))
        .isTrue();
    setRetention(retentionS);
    client.submit(createTransfer()).receipt().join();
    readGeneration();
    setRetention(0);
    cluster.hideHistory(0);

    assertThat(runClient("read --replica 0 --outcome 0").assertSuccess().out()).contains("settled");
  }

  @Test
  void aWipedReplicaGetsAHorizonAfterItsFirstRoundsHaveFailed() throws Exception {
    client.submit(createTransfer()).receipt().join();
    setRetention(2);
    waitUntilPruned(0);
    setRetention(0);
    client.submit(createTransfer()).receipt().join();
    AtomicInteger answerCount = new AtomicInteger();
    cluster.setMessageFilter(
        message ->
            !(message instanceof PeerMessage.Sync(SyncMessage.BaseAnswer _))
                || answerCount.incrementAndGet() > 6);

    cluster.stopReplica(3);
    FileTrees.deleteTree(cluster.getDataDirectory(3));
    cluster.startReplica(3);
    cluster.waitUntilActive(3);

    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> cluster.getServer(3).getStatus().missingBlockCount() == 0))
        .isTrue();
    assertThat(
            runClient("audit --replica 3 --json")
                .assertSuccess()
                .parseJson()
                .get("log_size")
                .asLong())
        .isEqualTo(2);
  }

  @Test
  void aFeedBelowTheHorizonNamesItsFirstBatch() throws Exception {
    for (int round = 0; round < 2; round++) {
      client.getOutcome(client.submit(createTransfer()).receipt().join().getIndex()).join();
      // A restart starts a new file of events.
      cluster.stopReplica(0);
      cluster.startReplica(0);
      cluster.waitUntilActive(0);
    }
    setRetention(2);
    waitUntilPruned(1);

    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () ->
                    new FileDisk(cluster.getDataDirectory(0))
                            .listFiles().stream().filter(name -> name.startsWith("events-")).count()
                        == 1))
        .isTrue();
    assertThat(runClient("events").err())
        .contains("the feed of member 0 before batch 2 is below the retention horizon");
    for (String command : List.of("feed --from 1", "statement --since 0")) {
      assertThat(runClient(command).err()).contains("the log now starts at index 2");
    }

    setRetention(0);
    client.submit(createTransfer()).receipt().join();
    assertThat(runClient("statement --since 2").assertSuccess().out())
        .contains("\n2,0:0:2,", "0:0,998,997");
    cluster.hideHistory(0);
    assertThat(runClient("feed --from 2").assertSuccess().out()).contains("\n2,0:0:2,");
  }

  @Test
  void aWipedGatewayRecoversFromItsCheckpoint() throws Exception {
    Path checkpoints = payAndCheckpoint();

    try (TestGateway gateway = startGateway("wiped", checkpoints)) {
      assertThat(gateway.postPayment("invoice-1", 1)).isEqualTo(200);
      assertThat(gateway.postPayment("invoice-1", 2)).isEqualTo(409);
      assertThat(gateway.sendGet("payments/invoice-1").statusCode()).isEqualTo(410);
      assertThat(gateway.postPayment("invoice-2", 1)).isIn(200, 201);
      // Bug 732: the pruned key failed the whole request.
      JsonNode states = readStates(gateway);
      assertThat(states.at("/outcome_unknown_keys/0").asString()).isEqualTo("invoice-1");
      assertThat(states.at("/payments/0/outcome").asString()).isEqualTo("settled");
    }
    assertThat(readPaidAmount()).isEqualTo(2);
  }

  @Test
  void aWipedGatewayRefusesAChangedCheckpointUntilTheWriterSuppliesOne() throws Exception {
    Path checkpoints = payAndCheckpoint();
    Path changed = Files.createDirectory(directory.resolve("changed"));
    for (Path file : FileTrees.listEntries(checkpoints)) {
      copyWithChangedKey(file, changed.resolve(file.getFileName()));
    }
    try (TestGateway wiped = startGateway("wiped", changed)) {
      assertThat(hasFile(changed, ".invalid")).isTrue();
      assertThat(wiped.postPayment("invoice-1", 1)).isEqualTo(410);
      try (TestGateway complete = startGateway("first", checkpoints)) {
        assertThat(
                Polling.waitUntil(TIMEOUT, () -> !readStates(wiped).get("unknown_keys").isEmpty()))
            .isTrue();
        assertThat(Polling.waitUntil(TIMEOUT, () -> !wiped.hasKeyGap())).isTrue();
        complete.stopGateway();
        assertThat(wiped.postPayment("invoice-1", 1)).isEqualTo(200);
        assertThat(wiped.sendGet("payments/invoice-2").statusCode()).isEqualTo(404);
      }
    }
    assertThat(readPaidAmount()).isEqualTo(1);
  }

  /** Bug 731. */
  @Test
  void aMemberThatHasLostPrunedKeysPaysAgainAndPaysNoRetryTwice() throws Exception {
    String earlyKey = createDatedKey();
    try (TestGateway gateway = startGateway("first")) {
      assertThat(gateway.postPayment("invoice-1", 1)).isEqualTo(201);
      assertThat(gateway.postPayment(earlyKey, 2)).isEqualTo(201);
    }
    pruneAllRecords();

    cluster.applyChanges(TestGateway.AGENT_OPTIONS);
    String prefix;
    try (TestGateway wiped = startGateway("wiped")) {
      prefix = waitForPrefix(wiped);
      assertThat(wiped.postPayment("invoice-1", 1)).isEqualTo(410);
      assertThat(wiped.sendGet("payments/invoice-1").statusCode()).isEqualTo(410);
      assertThat(wiped.postPayment(earlyKey, 2)).isEqualTo(410);
      // Bug 1002: the search for a lost key must not end as if the key were absent.
      for (String feed : List.of("members/0/statement-lines", "log")) {
        assertThat(
                wiped.sendGet(feed + "?end_index=" + client.refreshFloor().join().logSize()).body())
            .containsAnyOf("\"status\":410", "\"idempotency_key\":\"invoice-1\"");
      }
      assertThat(wiped.postMessage(TestGateway.createMessage("old", "1", "EUR")).body())
          .contains("<TxSts>PDNG");
      assertThat(wiped.postPayment(createDatedKey(), 4)).isEqualTo(201);
      assertThat(wiped.postPayment(prefix + "1", 8)).isEqualTo(201);
      assertThat(wiped.postMessage(TestGateway.createMessage(prefix + "2", "0.16", "EUR")).body())
          .contains("<TxSts>ACSC");
    }
    // This gateway skips the same records, and reads the prefix from the log.
    try (TestGateway other = startGateway("other")) {
      assertThat(other.postPayment(prefix + "1", 8)).isEqualTo(200);
      assertThat(other.postPayment(prefix + "3", 32)).isEqualTo(201);
    }
    pruneAllRecords();

    // Like that of a killed writer, this table lacks only the last records.
    try (TestGateway outdated = startGateway("wiped")) {
      String nextPrefix = waitForPrefix(outdated);
      assertThat(outdated.postPayment(prefix + "1", 8)).isEqualTo(200);
      assertThat(outdated.postPayment(prefix + "3", 32)).isEqualTo(410);
      assertThat(outdated.postPayment(nextPrefix + "4", 64)).isEqualTo(201);
    }
    assertThat(readPaidAmount()).isEqualTo(127);
  }

  /** Bug 750. */
  @Test
  void aSettledTransactionWhoseKeyIsLostIsNeverReportedAsRejected() throws Exception {
    cluster.applyChanges(TestGateway.AGENT_OPTIONS);
    String message = TestGateway.createMessage("paid", "0.01", "EUR");
    long latestTimeMs = System.currentTimeMillis() + Duration.ofMinutes(4).toMillis();
    UUID latestUetr = new UUID((latestTimeMs << 16) | 0x7000, Long.MIN_VALUE);
    List<String> messages =
        List.of(message, message.replace("</TxId>", "</TxId><UETR>" + latestUetr + "</UETR>"));
    try (TestGateway gateway = startGateway("first")) {
      // Bug 1029.
      String datedAhead =
          message.replace("</TxId>", "</TxId><UETR>0fffffff-ffff-7000-8000-000000000000</UETR>");
      assertThat(gateway.postMessage(datedAhead).body()).contains("<TxSts>RJCT");
      for (String xml : messages) {
        assertThat(gateway.postMessage(xml).body()).contains("<TxSts>ACSC");
      }
    }
    pruneAllRecords();

    // Bug 1153. The second form of the message must be compared with the pruned one.
    try (TestGateway intact = startGateway("first")) {
      assertThat(intact.postMessage(message).body()).contains("<TxSts>PDNG", "<ClrSysRef>");
      assertThat(intact.postMessage(message.replace("Payee", " Payee")).body())
          .contains("<TxSts>PDNG", "which is pruned");
    }
    pruneAllRecords();

    try (TestGateway wiped = startGateway("wiped")) {
      for (String xml : messages) {
        // This header makes the gateway order a rejection of the transaction.
        String unknownPayee =
            xml.replace(
                "</GrpHdr>",
                "<InstdAgt><FinInstnId><BICFI>ZZZZDEFF</BICFI></FinInstnId></InstdAgt></GrpHdr>");
        assertThat(wiped.postMessage(unknownPayee).body()).contains("<TxSts>PDNG");
        assertThat(wiped.postMessage(xml).body()).contains("<TxSts>PDNG");
      }
    }
    assertThat(readPaidAmount()).isEqualTo(2);
  }

  private void pruneAllRecords() throws Exception {
    setRetention(2);
    waitUntilPruned(client.refreshFloor().join().logSize() - 1);
    setRetention(0);
  }

  /** Returns the latest dated key that a writer accepts now. */
  private String createDatedKey() {
    long timeMs = client.refreshFloor().join().timestampMs() + DatedKeys.MAX_CLOCK_SKEW.toMillis();
    return new UUID((timeMs << 16) | 0x7000, Long.MIN_VALUE).toString();
  }

  /** Bug 631. */
  @Test
  void anIdleGatewaySurvivesTheLossOfItsTableAndOfItsNewestCheckpoint() throws Exception {
    Path checkpoints = directory.resolve("checkpoints");
    try (TestGateway gateway = startGateway("first", checkpoints)) {
      gateway.postPayment("invoice-1", 1);
      setRetention(2 * RETENTION_S);
      waitUntilPruned(client.refreshFloor().join().logSize() - 1);
      setRetention(0);
    }
    Path newest =
        FileTrees.listEntries(checkpoints).stream()
            .filter(file -> file.toString().endsWith(".checkpoint"))
            .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
            .orElseThrow();
    copyWithChangedKey(newest, newest);

    FutureTask<TestGateway> start = new FutureTask<>(() -> startGateway("wiped", checkpoints));
    Thread.startVirtualThread(start);
    try (TestGateway gateway = start.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      assertThat(gateway.postPayment("invoice-1", 1)).isEqualTo(200);
    }
    assertThat(readPaidAmount()).isEqualTo(1);
  }

  @Test
  void aNewStandbyFindsAWriterThatHasRunForLongerThanThePeriod() throws Exception {
    setRetention(RETENTION_S);
    Path copies = directory.resolve("copies");
    try (TestGateway writer = startGateway("first", directory.resolve("checkpoints"))) {
      writer.postPayment("invoice-1", 1);
      waitUntilPruned(client.refreshFloor().join().logSize() - 1);
      try (TestGateway standby = startGateway("second", copies)) {
        assertThat(Polling.waitUntil(TIMEOUT, () -> hasFile(copies, ".checkpoint"))).isTrue();
        writer.stopGateway();

        assertThat(standby.postPayment("invoice-1", 1)).isEqualTo(200);
      }
    }
    assertThat(readPaidAmount()).isEqualTo(1);
  }

  /** Returns the checkpoints of a stopped gateway, all of whose records are pruned. */
  private Path payAndCheckpoint() throws Exception {
    Path checkpoints = directory.resolve("checkpoints");
    try (TestGateway gateway = startGateway("first", checkpoints)) {
      gateway.postPayment("invoice-1", 1);
      // With this period, no second checkpoint is in progress when the gateway stops.
      setRetention(3600);
      assertThat(Polling.waitUntil(TIMEOUT, () -> hasFile(checkpoints, ".checkpoint"))).isTrue();
    }
    setRetention(RETENTION_S);
    waitUntilPruned(client.refreshFloor().join().logSize() - 1);
    return checkpoints;
  }

  private static void copyWithChangedKey(Path source, Path target) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(source));
    int firstKeyOffset = Long.BYTES + Integer.BYTES + content.getInt(Long.BYTES) + 2;
    Files.write(target, content.put(firstKeyOffset, (byte) ~content.get(firstKeyOffset)).array());
  }

  private static boolean hasFile(Path parent, String suffix) throws IOException {
    return FileTrees.listEntries(parent).stream()
        .anyMatch(file -> file.toString().endsWith(suffix));
  }

  private TestGateway startGateway(String name, Path checkpoints) throws IOException {
    return new TestGateway(cluster, 0, directory.resolve(name), checkpoints);
  }

  private TestGateway startGateway(String name) throws IOException {
    return new TestGateway(cluster, 0, directory.resolve(name));
  }

  private static JsonNode readStates(TestGateway gateway) {
    return TestGateway.parseJson(
        assertDoesNotThrow(
            () ->
                gateway.postJson(
                    "payment-states", "", "{'idempotency_keys':['invoice-1','invoice-2']}")));
  }

  private static String waitForPrefix(TestGateway gateway) throws Exception {
    assertThat(Polling.waitUntil(TIMEOUT, () -> readStates(gateway).has("new_key_prefix")))
        .isTrue();
    return readStates(gateway).get("new_key_prefix").asString();
  }

  private static Bytes createTransfer() {
    return new Transfer(PAYER, new AccountId(1, 0), 1, Bytes.EMPTY).toBytes();
  }

  private List<Long> readGeneration() {
    client.refreshFloor().join();
    return client.getNextSequences(List.of(StreamId.GENERATION_STREAM)).join();
  }

  private long readPaidAmount() {
    client.refreshFloor().join();
    return GovernanceCluster.OPENING_BALANCE - client.getBalance(PAYER).join().amount();
  }

  private void setRetention(int retentionS) {
    cluster.applyChanges("--parameter retention_s=" + retentionS);
  }

  private void waitUntilPruned(long index) throws Exception {
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () ->
                    IntStream.range(0, 4)
                        .mapToObj(
                            member ->
                                SegmentStore.findHorizon(
                                    new FileDisk(cluster.getDataDirectory(member))))
                        .allMatch(
                            horizon ->
                                horizon != null && horizon.base().summary().logSize() > index)))
        .as("index %d is pruned", index)
        .isTrue();
  }

  private CommandResult runClient(String command) {
    return CommandResult.runCommand(
        "%s --genesis %s --member 0 --key %s/client.key",
        command, cluster.getGenesisFile(), cluster.getKeyDirectory(0));
  }

  /** Bug 854. */
  @Test
  @Timeout(300)
  void aGatewayWithoutACheckpointDirectoryDoesNotRunOnALogThatIsPruned() throws Exception {
    Path dataDirectory = directory.resolve("gateway");
    try (TestGateway gateway = new TestGateway(cluster, 0, dataDirectory, null)) {
      assertThat(gateway.postPayment("key", 1)).isEqualTo(201);

      cluster.applyChanges("--parameter retention_s=" + RETENTION_S);

      assertThatThrownBy(gateway::awaitTermination).hasMessageContaining("needs --checkpoints");
    }
    assertThatThrownBy(() -> new TestGateway(cluster, 0, dataDirectory, null))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("needs --checkpoints");
  }
}
