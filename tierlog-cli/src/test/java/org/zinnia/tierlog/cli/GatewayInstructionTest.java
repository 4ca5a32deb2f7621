package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.cli.TestGateway.createMessage;
import static org.zinnia.tierlog.cli.TestGateway.parseJson;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.PreparedSubmission;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.v1.GetApplicationRequest;
import org.zinnia.tierlog.gateway.v1.GetReservationRequest;
import org.zinnia.tierlog.gateway.v1.QueryRowsRequest;
import org.zinnia.tierlog.gateway.v1.ReadEventsRequest;
import org.zinnia.tierlog.gateway.v1.SubmitInstructionsRequest;
import org.zinnia.tierlog.gateway.v1.SubmitResult;
import org.zinnia.tierlog.gateway.v1.SubmitStatus;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.state.JarInstruction;
import tools.jackson.databind.JsonNode;

/**
 * Submits the ledger's and a jar's instructions through gateways, to replicas that execute them.
 */
@Timeout(600)
class GatewayInstructionTest {
  private static final String LEGS =
      "'legs':[{'from':'0:0','to':'1:0','amount':9,'currency':'EUR'},{'from':'1:5','to':'0:5','amount':1500,'currency':'JPY'}]";
  private static final String RESERVE =
      "{'reserve':{" + LEGS + ",'expires_at':'2999-01-01T00:00Z'}}";

  @TempDir Path directory;
  private GovernanceCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new GovernanceCluster(directory);
    cluster.applyChanges(
        TestGateway.AGENT_OPTIONS
            + " --app-setting issuer.JPY=1 --agent B000DEFF@JPY=0:5 --agent B001DEFF@JPY=1:5");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void everyLedgerInstructionTakesEffectOnceOverHttpAndGrpc() throws Exception {
    try (TestGateway writer = startGateway(0, "writer");
        TestGateway standby = startGateway(0, "standby");
        TestGateway issuer = startGateway(1, "issuer")) {
      submitTwice(standby, "open", "{'open_account':{'account':'0:5','currency':'jpy'}}", "opened");
      submitTwice(issuer, "open", "{'open_account':{'account':'1:5','currency':'JPY'}}", "opened");
      String fund = "{'fund':{'account':'1:5','amount':1500,'currency':'JPY'}}";
      submitTwice(standby, "fund", fund, "not_issuer");
      submitTwice(issuer, "fund", fund, "settled");
      long voidedId = submitTwice(standby, "reserve-1", RESERVE, "reserved");
      submitTwice(
          issuer, "void", "{'void_reservation':{'reservation_id':" + voidedId + "}}", "voided");
      assertThat(issuer.sendGet("reservations/" + voidedId).statusCode()).isEqualTo(404);
      long id = submitTwice(standby, "reserve-2", RESERVE, "reserved");
      assertThat(issuer.sendGet("reservations/" + id).body()).contains(LEGS.replace('\'', '"'));
      assertThat(
              issuer
                  .createStub()
                  .getReservation(GetReservationRequest.newBuilder().setReservationId(id).build())
                  .getLegs(1)
                  .getAmount())
          .isEqualTo(1500);
      assertThat(issuer.sendGet("members/1/events").body())
          .contains("{\"index\":" + id + ",\"type\":\"executed\"");
      submitTwice(
          issuer,
          "post",
          "{'post_reservation':{'reservation_id':" + id + "," + LEGS + "}}",
          "settled");
      submitTwice(
          standby,
          "linked",
          "{'linked_transfers':{'legs':[{'from':'0:5','to':'1:5','amount':100,'currency':'JPY'}]}}",
          "settled");
      String payment =
          "{'from':'0:5','to':'1:5','amount':200,'currency':'JPY','attachment':'AQI='}";
      assertThat(standby.postJson("payments?wait=outcome", "yen", payment).body())
          .contains("saved", "settled");
      String message = createMessage("message", "300", "JPY");
      assertThat(standby.postMessage(message).body()).contains("<TxSts>ACSC");
      assertThat(standby.postMessage(createMessage("fraction", "1.50", "JPY")).body())
          .contains("AM12");
      assertThat(standby.postMessage(createMessage("dollars", "1", "USD")).body())
          .contains("AM03", "expected EUR or JPY");
      submitTwice(
          issuer,
          "defund",
          "{'defund':{'account':'0:5','amount':900,'currency':'JPY'}}",
          "settled");
      submitTwice(writer, "close", "{'close_account':{'account':'0:5'}}", "closed");

      long endIndex = parseJson(writer.sendGet("instructions/close")).get("index").asLong();
      assertThat(issuer.sendGet("members/1/incoming-payments?end_index=" + endIndex).body())
          .containsSubsequence(
              "\"linked\"",
              "\"yen\"",
              "AQI=",
              "\"message\"",
              "\"amount\":300",
              "\"agrees\"",
              "JPY");
      assertThat(
              verifyFile(
                      writer.sendGet("payments/message/receipt?prove=outcome").body(),
                      "--message %s --check-agents --key %s/client.key"
                          .formatted(
                              Files.writeString(directory.resolve("message.xml"), message),
                              cluster.getKeyDirectory(1)))
                  .assertSuccess()
                  .out())
          .contains("300 JPY from 0:5 to 1:5", "outcome settled");

      standby.stopGateway();
      writer.stopGateway();
      try (TestGateway rebuilt = startGateway(0, "rebuilt")) {
        assertThat(rebuilt.postJson("instructions", "reserve-2", RESERVE).statusCode())
            .isEqualTo(200);
        assertThat(rebuilt.postJson("instructions", "yen", RESERVE).statusCode()).isEqualTo(409);
        assertThat(rebuilt.postJson("payments", "yen", payment).statusCode()).isEqualTo(200);
        assertThat(rebuilt.postJson("payments", "yen", payment.replace("JPY", "EUR")).statusCode())
            .isEqualTo(409);
        assertThat(rebuilt.postMessage(message).body()).contains("<TxSts>ACSC");
        assertThat(parseJson(rebuilt.sendGet("accounts/1:5/balance")).get("amount").asLong())
            .isEqualTo(600);
      }
    }
  }

  @Test
  void anInvalidInstructionNamesItsFieldAndUsesNoKey() throws Exception {
    try (TestGateway gateway = startGateway(0, "writer")) {
      Map<String, String> causes =
          Map.of(
              "{}",
              "has 0 of the fields",
              "{'close_account':{'account':'0:0'},'void_reservation':{'reservation_id':1}}",
              "has 2 of the fields",
              "{'void_reservation':{}}",
              "field reservation_id is missing",
              "{'reserve':{" + LEGS + "}}",
              "field expires_at is missing",
              "{'linked_transfers':{}}",
              "leg count is 0",
              "{'linked_transfers':{'legs':[null]}}",
              "field legs contains null",
              "{'linked_transfers':{" + LEGS.replace("1500", "0") + "}}",
              "legs[1]: amount is 0",
              "{'open_account':{'account':'0:5','currency':'EURO'}}",
              "field currency",
              "{'application':{'payload':'AA==','jar_sha256':'ab'}}",
              "field jar_sha256");
      for (var cause : causes.entrySet()) {
        assertThat(gateway.postJson("instructions", "key", cause.getKey()).body())
            .contains("\"status\":400", cause.getValue());
      }
      assertThatThrownBy(() -> submitOverGrpc(gateway, "key", "{'void_reservation':{}}"))
          .hasMessageContainingAll(
              "INVALID_ARGUMENT", "instructions[0]: field reservation_id is missing");
      String manyLegs = "{'reserve':{'legs':[" + "{},".repeat(200_000) + "{}]}}";
      assertThatThrownBy(() -> submitOverGrpc(gateway, "key", manyLegs))
          .hasMessageContaining("more than 200000 elements");
      assertThat(gateway.sendGet("instructions/key").statusCode()).isEqualTo(404);
      for (String query :
          List.of(
              "none/rows",
              "accounts/rows?first_key=0",
              "accounts/rows?first_key=02&last_key=01",
              "accounts/proof?last_key=000000000000000000")) {
        assertThat(gateway.sendGet("tables/" + query).statusCode()).as(query).isEqualTo(400);
      }
    }
  }

  /** Bug 751. */
  @Test
  void aTransactionWithTheKeyOfAnInstructionIsRejectedAsADuplicate() throws Exception {
    try (TestGateway gateway = startGateway(0, "writer")) {
      submitTwice(gateway, "key", "{'open_account':{'account':'0:5','currency':'JPY'}}", "opened");
      assertThat(gateway.postMessage(createMessage("key", "1", "EUR")).body())
          .contains("<TxSts>RJCT", "AM05");
    }
  }

  /** Bug 752. */
  @Test
  void aFeedShowsTheExpiryAndAttachmentOfALegButNoKeyOfAThirdParty() throws Exception {
    String legs = "'legs':[{'from':'0:0','to':'1:0','amount':9,'currency':'EUR'}]";
    String terms = "{" + legs + ",'expires_at':'2999-01-01T00:00Z'}";
    try (TestGateway payer = startGateway(0, "payer");
        TestGateway payee = startGateway(1, "payee")) {
      long id = submitTwice(payer, "reserve", "{'reserve':" + terms + "}", "reserved");
      long postIndex =
          submitTwice(
              payee,
              "invoice-1",
              "{'post_reservation':{'reservation_id':" + id + "," + legs + "}}",
              "settled");
      assertThat(readPayment(payer, 0, postIndex).has("idempotency_key")).isFalse();
      assertThat(readPayment(payee, 1, postIndex).path("idempotency_key").asString())
          .isEqualTo("invoice-1");

      JsonNode linked =
          readPayment(
              payee,
              1,
              submitTwice(payer, "linked", "{'linked_transfers':" + terms + "}", "settled"));
      assertThat(linked.path("expires_at").asString()).startsWith("2999-01-01");
      assertThat(linked.get("attachment").asString()).isEmpty();

      AccountId from = new AccountId(0, 0);
      AccountId to = new AccountId(1, 0);
      Leg leg = new Leg(from, to, 100, CurrencyCode.parse("EUR"));
      Bytes instruction =
          new Encoder()
              .write(new LedgerInstruction.LinkedTransfers(Transfer.NO_EXPIRY, List.of(leg)))
              .writeFixedBytes(Bytes.encodeUtf8(createMessage("sdk", "1", "EUR")))
              .toBytes();
      try (ClientContext context =
          new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
        TierlogClient client = context.newClient(0, cluster.readClientKey(0)).connect().join();
        long index = client.submit(instruction.markForLedger()).receipt().join().getIndex();
        assertThat(readPayment(payee, 1, index).get("message_check").asString())
            .isEqualTo("agrees");
      }
    }
  }

  private static JsonNode readPayment(TestGateway gateway, int member, long index)
      throws Exception {
    return gateway
        .sendGet(
            "members/%d/payments?first_index=%d&end_index=%d".formatted(member, index, index + 1))
        .body()
        .lines()
        .flatMap(line -> Json.MAPPER.readTree(line).path("payments").valueStream())
        .findFirst()
        .orElseThrow();
  }

  /** Bug 1010. */
  @Test
  void aJarDoesNotExecuteAnSdkPaymentThatItsUpgradeHasOvertaken() throws Exception {
    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      TierlogClient client = context.newClient(0, cluster.readClientKey(0)).connect().join();
      PreparedSubmission payment =
          client.prepare(
              new Transfer(new AccountId(0, 0), new AccountId(1, 0), 1, Bytes.EMPTY).toBytes());

      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
      long index = payment.send().join().getIndex();

      assertThat(client.getOutcomeCode(index).join().name()).isEqualTo("wrong_application");
    }
  }

  /** Bug 730. */
  @Test
  void aJarExecutesOnlyTheInstructionsThatAreAddressedToIt() throws Exception {
    String instruction = "{'application':{'payload':'AQID'}}";
    String message = createMessage("message", "1", "EUR");
    try (TestGateway writer = startGateway(0, "writer");
        TestGateway standby = startGateway(0, "standby")) {
      assertThat(writer.postPayment("before", 1)).isEqualTo(201);
      assertThat(writer.postMessage(message).body()).contains("<TxSts>ACSC");
      assertThat(standby.postJson("instructions", "own", instruction).body())
          .contains("wrong_application");
      assertThat(orderDelayedRecord(new JarInstruction(null, Bytes.EMPTY)))
          .isEqualTo("wrong_application");

      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));

      assertThat(
              orderDelayedRecord(
                  new Transfer(new AccountId(0, 0), new AccountId(1, 0), 1, Bytes.EMPTY)))
          .isEqualTo("wrong_application");
      assertThat(orderDelayedRecord(new JarInstruction(Hash.ZERO, Bytes.EMPTY)))
          .isEqualTo("wrong_application");
      String jarSha256 = parseJson(writer.sendGet("application")).get("jar_sha256").asString();
      assertThat(
              standby
                  .createStub()
                  .getApplication(GetApplicationRequest.getDefaultInstance())
                  .getJarSha256())
          .isEqualTo(jarSha256);
      assertThat(standby.postPayment("before", 1)).isEqualTo(200);
      assertThat(standby.postPayment("after", 1)).isEqualTo(400);
      assertThat(standby.postMessage(message).body()).contains("<TxSts>ACSC");
      assertThat(standby.postMessage(createMessage("late", "1", "EUR")).body()).contains("AG01");
      assertThat(standby.postJson("instructions?wait=outcome", "own", instruction).body())
          .contains("saved", "recorded");
      assertThat(
              submitOverGrpc(
                      standby,
                      "pinned",
                      "{'application':{'payload':'x','jar_sha256':'" + jarSha256 + "'}}")
                  .getOutcomeName())
          .isEqualTo("recorded");
      assertThat(
              standby
                  .postJson(
                      "instruction-batches",
                      "",
                      "{'instructions':[{'idempotency_key':'other','application':{'payload':'','jar_sha256':'"
                          + Hash.ZERO.toHex()
                          + "'}}]}")
                  .body())
          .contains("\"status\":\"wrong_application\"");
    }
    try (TestGateway rebuilt = startGateway(0, "rebuilt")) {
      assertThat(rebuilt.postJson("instructions", "own", instruction).statusCode()).isEqualTo(200);
      assertThat(parseJson(rebuilt.sendGet("tables/records/rows")).findValuesAsString("value"))
          .containsExactly("AQID", "eA==");
      QueryRowsRequest query = QueryRowsRequest.newBuilder().setTable("records").build();
      assertThat(rebuilt.createStub().queryRows(query).next().getRowsCount()).isEqualTo(2);
      assertThat(
              rebuilt
                  .createStub()
                  .readEvents(ReadEventsRequest.getDefaultInstance())
                  .next()
                  .getEventsList())
          .extracting(event -> event.getType())
          .endsWith("executed", "copy", "copy");
      assertThat(
              verifyFile(rebuilt.sendGet("instructions/own/receipt?prove=outcome").body(), "--json")
                  .assertSuccess()
                  .out())
          .contains("recorded");
      verifyFile(rebuilt.createStub().proveRows(query).getProofJson(), "--json").assertSuccess();
      verifyFile(rebuilt.createStub().streamRowsProof(query).next().getProofJson(), "--json")
          .assertSuccess();
      String proof = rebuilt.sendGet("tables/records/proof").body();
      assertThat(verifyFile(proof, "--json").parseJson().findValuesAsString("value"))
          .containsExactly("010203", "78");
      assertThat(verifyFile(proof.replace("0003010203", "0003010204"), "--json").exitCode())
          .isEqualTo(1);
      // Keys of another length must not show the table as empty.
      assertThat(verifyFile(proof.replaceAll("(_key\" : \")(..)", "$1$2$2"), "--json").exitCode())
          .isEqualTo(1);
    }
  }

  /**
   * Orders a record on a gateway's stream, like a bundle that was signed before an upgrade, and
   * returns its outcome.
   */
  private String orderDelayedRecord(Encodable record) throws IOException {
    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      TierlogClient client =
          context.newClient(0, cluster.readClientKey(0)).setStreams(0, 0).connect().join();
      int stream = 300;
      List<Long> sequences =
          client.getNextSequences(List.of(stream, StreamId.GENERATION_STREAM)).join();
      RetryToken token =
          new RetryToken(new InstructionId(0, stream, sequences.getFirst()), sequences.getLast());
      long index =
          client.submitBundle(token, List.of(record.toBytes())).getFirst().join().getIndex();
      return client.getOutcomeCode(index).join().name();
    }
  }

  private CommandResult verifyFile(String content, String options) throws IOException {
    return CommandResult.runCommand(
        "verify --genesis %s %s %s",
        cluster.getGenesisFile(),
        options,
        Files.writeString(directory.resolve("proof.json"), content));
  }

  private TestGateway startGateway(int member, String name) throws IOException {
    return new TestGateway(cluster, member, directory.resolve(name));
  }

  /** Submits over HTTP, retries over gRPC, and returns the index. */
  private static long submitTwice(
      TestGateway gateway, String key, String body, String expectedOutcome) throws Exception {
    JsonNode saved = parseJson(gateway.postJson("instructions?wait=outcome", key, body));
    assertThat(saved.path("outcome").asString()).as("%s", saved).isEqualTo(expectedOutcome);
    SubmitResult retry = submitOverGrpc(gateway, key, body);
    assertThat(retry.getStatus()).isEqualTo(SubmitStatus.SUBMIT_STATUS_REPLAYED);
    assertThat(retry.getIndex()).isEqualTo(saved.get("index").asLong());
    assertThat(retry.getOutcome().name()).isEqualToIgnoringCase("outcome_" + expectedOutcome);
    return retry.getIndex();
  }

  private static SubmitResult submitOverGrpc(TestGateway gateway, String key, String body)
      throws IOException {
    String text =
        "wait_for_outcomes: true instructions {idempotency_key: '"
            + key
            + "' "
            + body.substring(1).replaceAll("'(\\w+)':", "$1:");
    return gateway
        .createStub()
        .submitInstructions(TextFormat.parse(text, SubmitInstructionsRequest.class))
        .getResults(0);
  }
}
