package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/** Bug 270: a request took its index from before a recovery plan, and the outcome from after it. */
@Timeout(120)
class RecoveryPlanRequestTest {
  private GatewayFixture fixture;
  private HttpCaller caller;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory);
    caller = new HttpCaller(fixture.gateway);
    fixture.cluster.setOutcome(Outcome.INSUFFICIENT_FUNDS);
    fixture.cluster.runBeforeOutcomeReads(
        () -> {
          fixture.cluster.setOutcome(Outcome.SETTLED);
          fixture.cluster.startTerm(7);
        });
  }

  @AfterEach
  void stopGateway() {
    fixture.close();
  }

  @Test
  void reportsNoStatusFromAnotherTerm() {
    assertUnavailable(
        caller.postXml(createFile("run", createKeyedTransaction("key", "")).getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/payments/key", "/v1/payments/key/receipt?prove=outcome"})
  void returnsNoOutcomeFromAnotherTerm(String path) {
    assertThat(caller.postPayment("key", 1).join().statusCode()).isEqualTo(201);

    assertUnavailable(caller.sendGet(path));
  }

  /** Bug 1140: replicas of 0.2.0 can carry out a plan between two reads, and start no term. */
  @Test
  void servesNoClusterInWhichAPlanMayStartNoTerm(@TempDir Path directory) throws Exception {
    FakeCluster cluster = FakeCluster.createWithVersion(ProtocolVersion.PLAN_TERMS - 1);
    int httpPort;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      httpPort = socket.getLocalPort();
    }
    HttpCaller earlyCaller = new HttpCaller(httpPort);
    FutureTask<GatewayFixture> start =
        new FutureTask<>(
            () -> new GatewayFixture(cluster, directory, Duration.ofMinutes(1), null, httpPort));
    try (CapturedLog log = new CapturedLog()) {
      Thread.ofPlatform().daemon().start(start);
      GatewayFixture.waitUntil(
          () -> log.getLines().stream().anyMatch(line -> line.contains("runs protocol version 2")));
    }
    assertThatThrownBy(() -> start.get(5, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    for (HttpResponse<String> response :
        List.of(
            earlyCaller.sendGet("/v1/accounts/0:0/balance"),
            earlyCaller.sendGet("/v1/payments/key"),
            earlyCaller.postPayment("key", 1).join())) {
      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("runs protocol version 2");
    }

    cluster.activateNextVersion();
    cluster.activateNextVersion();

    try (GatewayFixture _ = start.get()) {
      assertThat(earlyCaller.postPayment("key", 1).join().statusCode()).isEqualTo(201);
    }
  }

  /** Bug 288. */
  @Test
  void deliversNoOutcomeFromAnotherTermInAFeed() {
    long index =
        Json.MAPPER.readTree(caller.postPayment("key", 1).join().body()).get("index").asLong();

    String feed =
        caller
            .sendGet(
                "/v1/members/0/payments?first_index=%d&end_index=%d".formatted(index, index + 1))
            .body();

    assertThat(feed).contains("recovery plan").doesNotContain("settled");
  }

  private static void assertUnavailable(HttpResponse<String> response) {
    assertThat(response.body()).contains("\"status\":503", "recovery plan");
  }
}
