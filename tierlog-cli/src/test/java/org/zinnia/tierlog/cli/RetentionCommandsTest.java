package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.gateway.Gateway;
import org.zinnia.tierlog.gateway.GatewaySettings;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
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

    try (Gateway gateway = startGateway("wiped", checkpoints)) {
      assertThat(postPayment(gateway, "invoice-1", 1)).isEqualTo(200);
      assertThat(postPayment(gateway, "invoice-1", 2)).isEqualTo(409);
      assertThat(sendRequest(gateway, "/v1/payments/invoice-1", HttpRequest.newBuilder()))
          .isEqualTo(410);
      assertThat(postPayment(gateway, "invoice-2", 1)).isIn(200, 201);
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
    List<Long> generation = readGeneration();
    FutureTask<Gateway> start = new FutureTask<>(() -> startGateway("wiped", changed));
    Thread.startVirtualThread(start);
    assertThat(Polling.waitUntil(TIMEOUT, () -> hasFile(changed, ".invalid"))).isTrue();
    assertThatThrownBy(() -> start.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(readGeneration()).isEqualTo(generation);

    try (Gateway writer = startGateway("first", checkpoints);
        Gateway standby = start.get()) {
      assertThat(Polling.waitUntil(TIMEOUT, () -> hasFile(changed, ".checkpoint"))).isTrue();
      stopGateway(writer);

      assertThat(postPayment(standby, "invoice-1", 1)).isEqualTo(200);
    }
    assertThat(readPaidAmount()).isEqualTo(1);
  }

  /** Bug 631. */
  @Test
  void anIdleGatewaySurvivesTheLossOfItsTableAndOfItsNewestCheckpoint() throws Exception {
    Path checkpoints = directory.resolve("checkpoints");
    try (Gateway gateway = startGateway("first", checkpoints)) {
      postPayment(gateway, "invoice-1", 1);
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

    FutureTask<Gateway> start = new FutureTask<>(() -> startGateway("wiped", checkpoints));
    Thread.startVirtualThread(start);
    try (Gateway gateway = start.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      assertThat(postPayment(gateway, "invoice-1", 1)).isEqualTo(200);
    }
    assertThat(readPaidAmount()).isEqualTo(1);
  }

  @Test
  void aNewStandbyFindsAWriterThatHasRunForLongerThanThePeriod() throws Exception {
    setRetention(RETENTION_S);
    Path copies = directory.resolve("copies");
    try (Gateway writer = startGateway("first", directory.resolve("checkpoints"))) {
      postPayment(writer, "invoice-1", 1);
      waitUntilPruned(client.refreshFloor().join().logSize() - 1);
      try (Gateway standby = startGateway("second", copies)) {
        assertThat(Polling.waitUntil(TIMEOUT, () -> hasFile(copies, ".checkpoint"))).isTrue();
        stopGateway(writer);

        assertThat(postPayment(standby, "invoice-1", 1)).isEqualTo(200);
      }
    }
    assertThat(readPaidAmount()).isEqualTo(1);
  }

  /** Returns the checkpoints of a stopped gateway, all of whose records are pruned. */
  private Path payAndCheckpoint() throws Exception {
    Path checkpoints = directory.resolve("checkpoints");
    try (Gateway gateway = startGateway("first", checkpoints)) {
      postPayment(gateway, "invoice-1", 1);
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

  private Gateway startGateway(String name, Path checkpoints) throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new Gateway(
        new GatewaySettings(
            0,
            0,
            directory.resolve(name),
            checkpoints,
            Duration.ofDays(1),
            TIMEOUT,
            address,
            address,
            address,
            null,
            null,
            null),
        context,
        context.newClient(0, cluster.readClientKey(0)),
        List.of(
            KeyFile.read(
                KeyFile.Kind.CLIENT.resolveFile(cluster.getKeyDirectory(0)), KeyFile.Kind.CLIENT)),
        _ -> {});
  }

  private static void stopGateway(Gateway gateway) {
    gateway.close();
  }

  private static int postPayment(Gateway gateway, String key, long amount) throws Exception {
    return sendRequest(
        gateway,
        "/v1/payments",
        HttpRequest.newBuilder()
            .headers("Idempotency-Key", key, "Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"from\": \"0:0\", \"to\": \"1:0\", \"amount\": " + amount + "}")));
  }

  /** Returns the HTTP status. Like any caller, it repeats the request after a 503. */
  private static int sendRequest(Gateway gateway, String path, HttpRequest.Builder request)
      throws Exception {
    request.uri(URI.create("http://127.0.0.1:" + gateway.getHttpPort() + path));
    AtomicInteger status = new AtomicInteger();
    try (HttpClient http = HttpClient.newHttpClient()) {
      Polling.waitUntil(
          TIMEOUT,
          () -> {
            status.set(
                http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                    .join()
                    .statusCode());
            return status.get() != 503;
          });
    }
    return status.get();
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
}
