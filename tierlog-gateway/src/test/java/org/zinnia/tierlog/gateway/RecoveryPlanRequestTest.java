package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/** Bug 270: a request took its index from before a recovery plan, and the outcome from after it. */
@Timeout(120)
class RecoveryPlanRequestTest {
  private GatewayFixture fixture;
  private HttpCaller caller;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws Exception {
    fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null);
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

  /** The plan falls between two reads of one request, which needs replicas of release 0.2.0. */
  @Test
  @ExpectedToFail(
      value = "Bug 1140: a plan of 0.2.0 starts no term that would fail the request",
      withExceptions = AssertionError.class)
  void returnsNoOutcomeFromAnotherLogOfTheSameTerm() {
    var backup = fixture.cluster.copyLog();
    caller.postPayment("key", 1).join();
    fixture.cluster.runBeforeOutcomeReads(
        () -> {
          fixture.cluster.restoreLog(backup, 0);
          fixture.cluster.setOutcome(Outcome.SETTLED);
          fixture.cluster.commitBundle("1:0:0", "replacement");
        });

    assertThat(caller.sendGet("/v1/payments/key").body()).doesNotContain("settled");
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
