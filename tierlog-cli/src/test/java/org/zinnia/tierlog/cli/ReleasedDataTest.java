package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import tools.jackson.databind.JsonNode;

/**
 * Opens the files of a cluster that release 0.1.0 has run, and expects the answers that it gave.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
@ResourceLock(ReleasedCluster.PORTS)
class ReleasedDataTest {
  private static final String GATEWAY_ADDRESS = "127.0.0.1:29530";

  @TempDir Path directory;

  @AutoClose private ReleasedCluster cluster;

  @BeforeEach
  void unpackCluster() throws IOException {
    cluster = new ReleasedCluster(directory);
  }

  @Test
  void verifiesEachReceipt() {
    JsonNode receipts = readExpected("receipts").get("receipts");
    assertThat(receipts.size()).isEqualTo(7);
    for (JsonNode expected : receipts) {
      Path file = directory.resolve(expected.asObject().remove("receipt").asString());
      assertContains(cluster.runJsonCommand("verify " + file).at("/receipts/0"), expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void replaysEachLogToTheSameStateAndResumesFromItsSnapshots(int member) throws IOException {
    JsonNode expected = readExpected("audit-" + member);
    ReplicaConfig config = cluster.readConfig(member);
    Genesis genesis = GenesisFile.read(config.genesisFile());
    assertContains(
        cluster.runJsonCommand(
            "audit --data %s --archive %s/bank-0/archive"
                .formatted(config.dataDirectory(), directory)),
        expected);

    try (SegmentStore store =
        SegmentStore.open(
            config.openDisk(), genesis.computeClusterId(), member, StoreOptions.DEFAULT)) {
      assertThat(store.getRepairReport().orElse(""))
          .matches(member == 3 ? "cut a torn tail[^;]*" : "");
      assertThat(store.getSpans()).hasSize(member == 2 ? 2 : 1);
      assertThat(store.getCommittedHeight())
          .isGreaterThanOrEqualTo(expected.get("height").asLong());
      assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
      assertThat(store.getMissingBlockCount()).isZero();

      List<Long> heights = new ArrayList<>();
      LogExecutor executor =
          new LogExecutor(
              genesis,
              store,
              store,
              () -> new SettlementLedger(genesis),
              summary -> heights.add(summary.block().height()));
      while (executor.executeNextBlock()) {}
      assertThat(heights.getFirst()).isEqualTo(member == 2 ? 548 : 512);
      assertThat(executor.getCertifiedState().summary().computeDigest().toHex())
          .isEqualTo(expected.get("state_digest").asString());
    }
  }

  @Test
  void resumesTheClusterAndItsGatewayWithTheSameAnswers() throws Exception {
    cluster.startReplicas();

    for (int member = 0; member < ReleasedCluster.MEMBER_COUNT; member++) {
      assertContains(cluster.runClient("read --replica " + member), readExpected("log"));
    }
    // The other entries are the gateway's claims and releases.
    for (int index : List.of(0, 1, 2, 3, 4, 20, 29, 30)) {
      assertContains(
          cluster.runClient(
              "read --outcome %d --replica %d"
                  .formatted(index, index % ReleasedCluster.MEMBER_COUNT)),
          readExpected("outcome-" + index));
    }
    for (String account : List.of("0:0", "0:3", "1:0", "3:2")) {
      assertContains(
          cluster.runClient("read --balance " + account),
          readExpected("balance-" + account.replace(':', '-')));
    }
    cluster.runClient(
        "submit --from 0:3 --to 1:1 --amount 3100 --stream 0 --wait-outcome --receipts "
            + directory.resolve("receipts"));
    checkGateway();
  }

  /** Bug 283. */
  @Test
  void refusesADirectoryWithoutAMarkUntilItIsMigrated() throws IOException {
    assertThatThrownBy(() -> cluster.startAndStopReplica(2))
        .hasMessageContaining("tierlog migrate");

    assertThat(cluster.migrateDirectory(2, " --latest")).isTrue();
    assertThat(cluster.migrateDirectory(2, " --latest")).isFalse();

    assertThat(cluster.startAndStopReplica(2)).isEqualTo(RecoveryMarker.NONE);
  }

  /** Bug 283. */
  @Test
  void distrustsARestoredDirectory() throws IOException {
    assertThat(cluster.migrateDirectory(2, " --restored")).isTrue();
    assertThat(cluster.migrateDirectory(2, " --latest")).isFalse();

    assertThat(cluster.startAndStopReplica(2)).isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 1164: without an option, it trusted a backup. */
  @Test
  void migratesNothingWithoutAnOption() {
    assertThat(
            CommandResult.runCommand("migrate --config %s/bank-2/replica.toml", directory)
                .exitCode())
        .isEqualTo(2);

    assertThatThrownBy(() -> cluster.startAndStopReplica(2))
        .hasMessageContaining("tierlog migrate");
  }

  /** Bug 453. */
  @Test
  void distrustsARestoredDirectoryThatMatchesItsMark() throws IOException {
    assertThat(cluster.migrateDirectory(2, " --latest")).isTrue();

    assertThat(cluster.migrateDirectory(2, " --restored")).isTrue();
    assertThat(cluster.migrateDirectory(2, " --restored")).isFalse();
    assertThat(cluster.migrateDirectory(2, " --latest")).isFalse();

    assertThat(cluster.startAndStopReplica(2)).isEqualTo(RecoveryMarker.BOTH);
  }

  private void checkGateway() throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--class-path",
                System.getProperty("java.class.path"),
                Tierlog.class.getName()));
    command.addAll(
        List.of(
            ("gateway --genesis genesis.json --member 0 --key bank-0/keys/client.key --data gateway"
                    + " --retention-h 87600 --grpc 127.0.0.1:29531 --http "
                    + GATEWAY_ADDRESS)
                .split(" ")));
    Path log = directory.resolve("gateway.log");
    Process gateway =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try (HttpClient client = HttpClient.newHttpClient()) {
      waitForLogText(gateway, log, "activates version 4");
      HttpRequest retry =
          HttpRequest.newBuilder(URI.create("http://" + GATEWAY_ADDRESS + "/v1/payments"))
              .headers("Idempotency-Key", "invoice-1", "Content-Type", "application/json")
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      """
              {"from": "0:1", "to": "3:2", "amount": 70, "attachment": "PHgvPg=="}"""))
              .build();
      assertThat(
              Polling.waitUntil(
                  ReleasedCluster.TIMEOUT,
                  () -> {
                    var response =
                        client.sendAsync(retry, HttpResponse.BodyHandlers.ofString()).join();
                    return response.statusCode() == 503
                        && response.body().contains("runs protocol version 1");
                  }))
          .as("the gateway names the cause of its refusal")
          .isTrue();
      for (int version = 2; version <= ProtocolVersion.LATEST; version++) {
        cluster.activateVersion(version);
      }
      waitForLogText(gateway, log, "ready: ");
      assertContains(
          Json.MAPPER.readTree(client.send(retry, HttpResponse.BodyHandlers.ofString()).body()),
          readExpected("payment").asObject().put("status", "replayed").without("outcome"));
    } finally {
      gateway.destroy();
      gateway.waitFor();
    }
  }

  private static void waitForLogText(Process gateway, Path log, String text)
      throws IOException, InterruptedException {
    Polling.waitUntil(
        ReleasedCluster.TIMEOUT, () -> !gateway.isAlive() || Files.readString(log).contains(text));
    assertThat(log).content().contains(text);
  }

  /** A later release may add fields to an object. */
  private static void assertContains(JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      assertThat(actual.propertyNames()).as("%s", actual).containsAll(expected.propertyNames());
      expected.forEachEntry((name, value) -> assertContains(actual.get(name), value));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as("%s", actual).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContains(actual.get(index), expected.get(index));
      }
    } else {
      assertThat(actual.toString()).isEqualTo(expected.toString());
    }
  }

  private JsonNode readExpected(String name) {
    return Json.MAPPER.readTree(directory.resolve("expected/" + name + ".json"));
  }
}
