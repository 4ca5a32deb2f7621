package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.payment.Payments.createDatedKey;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.payment.GatewayRecord;
import org.zinnia.tierlog.gateway.payment.Payments;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetPaymentRequest;
import org.zinnia.tierlog.gateway.v1.GetPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.GetPaymentsResponse;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.SubmitResult;
import org.zinnia.tierlog.gateway.v1.SubmitStatus;
import tools.jackson.databind.JsonNode;

/** What callers of a standby with a new table see for forgotten keys and keys from the future. */
@Timeout(120)
class DatedKeysApiTest {
  private static final String FORGOTTEN_KEY = createDatedKey(1, 1);
  private static final String FUTURE_KEY = createDatedKey(1L << 47, 1);
  private static final List<String> KEYS = List.of("undated", FORGOTTEN_KEY, FUTURE_KEY);

  private static GatewayFixture fixture;
  private static Gateway standby;
  private static HttpCaller caller;

  @BeforeAll
  @Timeout(120)
  static void payAndForgetKey(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory.resolve("writer"));
    HttpCaller writer = new HttpCaller(fixture.gateway);
    assertThat(writer.postPayment("undated", 1).join().statusCode()).isEqualTo(201);
    // The message must precede the cutoff, which the next payment causes.
    IsoFiles.postFile(fixture.gateway, createFile(createDatedKey(1, 2)));
    assertThat(writer.postPayment(FORGOTTEN_KEY, 1).join().statusCode()).isEqualTo(201);
    while (writer.sendGet("/v1/payments/" + FORGOTTEN_KEY).statusCode() == 200) {
      Thread.sleep(100);
    }
    standby = fixture.startGateway(0, directory.resolve("standby"));
    caller = new HttpCaller(standby);
  }

  @AfterAll
  static void stopGateways() {
    standby.close();
    fixture.close();
  }

  @Test
  void refusesSingleRequestsOverHttp() {
    String path = "/v1/payments/" + FORGOTTEN_KEY;
    assertThat(
            List.of(
                caller.postPayment(FORGOTTEN_KEY, 1).join(),
                caller.sendGet(path),
                caller.sendGet(path + "/receipt")))
        .allMatch(response -> response.statusCode() == 410)
        .allMatch(response -> response.body().contains("outcome unknown"));
    // Bug 1159.
    assertThat(caller.sendGet(path).body()).contains("is below the cutoff");
    assertThat(caller.postPayment("undated", 1).join().statusCode()).isEqualTo(200);
    assertThat(caller.postPayment(FUTURE_KEY, 1).join().body()).contains("400", "in the future");
    assertThat(caller.sendGet("/v1/payments/" + FUTURE_KEY).statusCode()).isEqualTo(404);
  }

  @Test
  void answersEachKeyOfABatchOverHttp() {
    String payments =
        KEYS.stream()
            .map(
                key ->
                    "{\"idempotency_key\":\""
                        + key
                        + "\",\"from\":\"0:0\",\"to\":\"1:0\",\"amount\":1}")
            .collect(Collectors.joining(","));
    JsonNode results =
        HttpCaller.parseJson(
            caller.postJson("/v1/payment-batches", "{\"payments\":[" + payments + "]}"));
    JsonNode states =
        HttpCaller.parseJson(
            caller.postJson(
                "/v1/payment-states",
                "{\"idempotency_keys\":[\"" + String.join("\",\"", KEYS) + "\"]}"));

    assertThat(results.findValuesAsString("status"))
        .containsExactly("replayed", "outcome_unknown", "future_key");
    assertThat(results.findValues("index")).hasSize(1);
    assertThat(states.required("unknown_keys"))
        .map(JsonNode::stringValue)
        .containsExactly(FUTURE_KEY);
    assertThat(states.required("outcome_unknown_keys"))
        .map(JsonNode::stringValue)
        .containsExactly(FORGOTTEN_KEY);
  }

  @Test
  void answersEachKeyOverGrpc() {
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", standby.getGrpcPort(), InsecureChannelCredentials.create())
            .build();
    try {
      var stub = GatewayGrpc.newBlockingStub(channel);
      var request = SubmitPaymentsRequest.newBuilder();
      for (String key : KEYS) {
        request
            .addPaymentsBuilder()
            .setIdempotencyKey(key)
            .setFrom("0:0")
            .setTo("1:0")
            .setAmount(1);
      }

      assertThat(stub.submitPayments(request.build()).getResultsList())
          .extracting(SubmitResult::getStatus)
          .containsExactly(
              SubmitStatus.SUBMIT_STATUS_REPLAYED,
              SubmitStatus.SUBMIT_STATUS_OUTCOME_UNKNOWN,
              SubmitStatus.SUBMIT_STATUS_FUTURE_KEY);
      GetPaymentsResponse states =
          stub.getPayments(GetPaymentsRequest.newBuilder().addAllIdempotencyKeys(KEYS).build());
      assertThat(states.getUnknownKeysList()).containsExactly(FUTURE_KEY);
      assertThat(states.getOutcomeUnknownKeysList()).containsExactly(FORGOTTEN_KEY);
      var lookUp = GetPaymentRequest.newBuilder().setIdempotencyKey(FORGOTTEN_KEY).build();
      assertThatThrownBy(() -> stub.getPayment(lookUp))
          .hasMessageStartingWith("OUT_OF_RANGE: outcome unknown");
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void keepsAUetrOfVersion7AndRefusesOneThatMayBeAForgottenKey() {
    assertThat(IsoFiles.postFile(standby, createFile(createDatedKey(1, 2))).getFirst().getTxSts())
        .isEqualTo("ACSC");
    // Bug 1153.
    String mixed =
        IsoFiles.createFile(
            "run",
            IsoFiles.createTransaction("<UETR>" + FORGOTTEN_KEY + "</UETR>"),
            IsoFiles.createKeyedTransaction("beside", ""));
    assertThat(IsoFiles.postFile(standby, mixed))
        .extracting(status -> status.getTxSts())
        .containsExactly("PDNG", "ACSC");
    try (TierlogClient client = fixture.connectClient(1)) {
      client.refreshFloor().join();
      assertThat(client.readRange(0, Integer.MAX_VALUE).join().entries())
          .extracting(entry -> Payments.readRecord(entry).map(GatewayRecord::findKey).orElse(""))
          .contains("beside")
          .containsOnlyOnce(FORGOTTEN_KEY);
    }
  }

  /** Bug 1029. */
  @Test
  void rejectsAUetrThatIsDatedAheadAlsoOnceItsDateHasCome(@TempDir Path directory)
      throws Exception {
    long timeMs = Duration.ofHours(1).toMillis();
    String uetr = createDatedKey(timeMs, 2);
    try (GatewayFixture own = GatewayFixture.createWithAgents(directory)) {
      IsoFiles.assertRejected(
          IsoFiles.postFile(own.gateway, createFile(uetr)).getFirst(), "DT01", "ahead");

      own.cluster.advanceTime(timeMs);

      assertThat(IsoFiles.postFile(own.gateway, createFile(uetr)).getFirst().getTxSts())
          .isEqualTo("RJCT");
      assertThat(new HttpCaller(own.gateway).sendGet("/v1/payments/" + uetr).statusCode())
          .isEqualTo(404);
    }
  }

  private static String createFile(String uetr) {
    return IsoFiles.createFile("run", IsoFiles.createTransaction("<UETR>" + uetr + "</UETR>"));
  }
}
