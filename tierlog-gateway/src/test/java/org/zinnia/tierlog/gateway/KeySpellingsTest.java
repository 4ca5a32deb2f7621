package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.HttpCaller.parseJson;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.createTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.postFile;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Bug 1503: the letter case of a UUID does not hide its payment. */
@Timeout(120)
class KeySpellingsTest {
  private static final String LOWER_CASE = "8a562c67-ca16-48ba-b074-65581be6f011";
  private static final String UPPER_CASE = LOWER_CASE.toUpperCase(Locale.ROOT);
  private static final String MIXED_CASE = LOWER_CASE.replace('a', 'A');

  private GatewayFixture fixture;
  private HttpCaller caller;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws Exception {
    fixture = GatewayFixture.createWithAgents(directory);
    caller = new HttpCaller(fixture.gateway);
  }

  @AfterEach
  void stopGateway() {
    fixture.close();
  }

  @Test
  void everyLookUpFindsAUetrInAnyCase() {
    long index = settleTransaction(createTransaction("<UETR>" + UPPER_CASE + "</UETR>"));

    for (String key : List.of(LOWER_CASE, UPPER_CASE, MIXED_CASE)) {
      assertFoundAt(key, index);
      assertThat(caller.postPayment(key, 5).join().statusCode()).isEqualTo(409);
    }
  }

  @Test
  void aRetryInTheOtherCaseIsReplayed() {
    long index = parseJson(caller.postPayment(UPPER_CASE, 5).join()).required("index").asLong();

    var retry = caller.postPayment(LOWER_CASE, 5).join();

    assertThat(retry.statusCode()).isEqualTo(200);
    assertThat(parseJson(retry).required("index").asLong()).isEqualTo(index);
    assertFoundAt(LOWER_CASE, index);
  }

  /** Bug 1700. */
  @Test
  void aFirstRequestInMixedCaseIsFoundInAnyCase() {
    JsonNode first = parseJson(caller.postPayment(MIXED_CASE, 5).join());
    assertThat(first.required("idempotency_key").asString()).isEqualTo(MIXED_CASE);

    for (String key : List.of(LOWER_CASE, UPPER_CASE, MIXED_CASE, LOWER_CASE.replace('b', 'B'))) {
      assertFoundAt(key, first.required("index").asLong());
      assertThat(caller.postPayment(key, 5).join().statusCode()).isEqualTo(200);
    }
  }

  @Test
  void aBatchWithBothCasesPaysOnce() {
    String payment = "{\"idempotency_key\":\"%s\",\"from\":\"0:0\",\"to\":\"1:0\",\"amount\":5}";

    JsonNode results =
        parseJson(
            caller.postJson(
                "/v1/payment-batches",
                "{\"payments\":[%s,%s]}"
                    .formatted(payment.formatted(LOWER_CASE), payment.formatted(UPPER_CASE))));

    assertThat(results.findValuesAsString("status")).containsExactly("saved", "replayed");
  }

  @Test
  void aTransactionIdThatDiffersInCaseIsADuplicate() {
    settleTransaction(createTransaction("<UETR>" + LOWER_CASE + "</UETR>"));

    IsoFiles.assertRejected(
        postFile(fixture.gateway, createFile("other", createKeyedTransaction(UPPER_CASE, "")))
            .getFirst(),
        "AM05",
        "index");
  }

  @Test
  void otherKeysAreCaseSensitive() {
    assertThat(caller.postPayment("invoice-a", 5).join().statusCode()).isEqualTo(201);

    assertThat(caller.sendGet("/v1/payments/INVOICE-A").statusCode()).isEqualTo(404);
    assertThat(caller.postPayment("INVOICE-A", 5).join().statusCode()).isEqualTo(201);
  }

  private long settleTransaction(String transaction) {
    return Long.parseLong(
        postFile(fixture.gateway, createFile("run", transaction)).getFirst().getClrSysRef());
  }

  private void assertFoundAt(String key, long index) {
    assertThat(parseJson(caller.sendGet("/v1/payments/" + key)).required("index").asLong())
        .isEqualTo(index);
    assertThat(caller.sendGet("/v1/payments/" + key + "/receipt").statusCode()).isEqualTo(200);
    JsonNode states =
        parseJson(
            caller.postJson("/v1/payment-states", "{\"idempotency_keys\":[\"" + key + "\"]}"));
    assertThat(states.at("/payments/0/index").asLong(-1)).isEqualTo(index);
    assertThat(states.at("/payments/0/idempotency_key").asString()).isEqualTo(key);
  }
}
