package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.TestGateway.parseJson;

import com.google.common.collect.Streams;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.FollowLogRequest;
import org.zinnia.tierlog.gateway.v1.LogEntry;
import org.zinnia.tierlog.gateway.v1.StatementLine;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.databind.JsonNode;

/** Bug 1002: follows "After a 410" of docs/reference/gateway.md for each kind of instruction. */
@Timeout(600)
class ForgottenKeySearchTest {
  private static final String LEGS =
      "'legs':[{'from':'0:0','to':'1:0','amount':9,'currency':'EUR'}]";
  private static final String RESERVE =
      "{'reserve':{" + LEGS + ",'expires_at':'2999-01-01T00:00Z'}}";

  private record Request(int member, String path, String key, String body) {}

  private final List<TestGateway> gateways = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();

  @Test
  void theSearchFindsExactlyTheKeysThatHaveTakenEffect(@TempDir Path directory) throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory)) {
      cluster.applyChanges("--app-setting default_currency=EUR --app-setting issuer.JPY=1");
      try (TestGateway payer = new TestGateway(cluster, 0, directory.resolve("payer"));
          TestGateway issuer = new TestGateway(cluster, 1, directory.resolve("issuer"))) {
        gateways.addAll(List.of(payer, issuer));
        submitLedgerInstructions();
        checkSearch("members/%d/statement-lines", "lines");
        checkGrpcFeeds(payer);

        cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
        submitRequest(0, "instructions", "{'application':{'payload':'AQID'}}", "recorded");
        checkSearch("log", "entries");
      }
    }
  }

  private void submitLedgerInstructions() throws Exception {
    String supply = "{'account':'0:5','amount':7,'currency':'JPY'}}";
    submitRequest(0, "payments", "{'from':'0:0','to':'1:0','amount':1}", "settled");
    submitInstruction(0, "{'open_account':{'account':'0:5','currency':'JPY'}}", "opened");
    submitInstruction(1, "{'fund':" + supply, "settled");
    submitInstruction(1, "{'defund':" + supply, "settled");
    submitInstruction(0, "{'close_account':{'account':'0:5'}}", "closed");
    submitInstruction(0, "{'linked_transfers':{" + LEGS + "}}", "settled");
    long id = submitInstruction(0, RESERVE, "reserved");
    submitInstruction(
        1, "{'post_reservation':{'reservation_id':" + id + "," + LEGS + "}}", "settled");
    id = submitInstruction(0, RESERVE, "reserved");
    submitInstruction(1, "{'void_reservation':{'reservation_id':" + id + "}}", "voided");
  }

  private long submitInstruction(int member, String body, String expectedOutcome) throws Exception {
    return submitRequest(member, "instructions", body, expectedOutcome);
  }

  /** Each key is dated in 1970 and after the previous one, so it is accepted and soon forgotten. */
  private long submitRequest(int member, String path, String body, String expectedOutcome)
      throws Exception {
    String key = new UUID((requests.size() + 1L) << 16 | 0x7000, Long.MIN_VALUE).toString();
    requests.add(new Request(member, path, key, body));
    JsonNode answer = parseJson(gateways.get(member).postJson(path + "?wait=outcome", key, body));
    assertThat(answer.path("outcome").asString()).as("%s", answer).isEqualTo(expectedOutcome);
    return answer.get("index").asLong();
  }

  private List<String> listKeys(int member) {
    return requests.stream().filter(sent -> sent.member() == member).map(Request::key).toList();
  }

  private void checkSearch(String feedPath, String field) throws Exception {
    for (Request request : requests) {
      while (repeatRequest(request).statusCode() == 200) {
        Thread.sleep(100);
      }
      assertThat(repeatRequest(request).body())
          .contains("\"status\":410", "statement-lines", "/v1/log", "pruned");
    }
    for (int member = 0; member < gateways.size(); member++) {
      TestGateway gateway = gateways.get(member);
      assertThat(
              gateway
                  .sendGet(feedPath.formatted(member) + "?end_index=" + readLogSize(gateway))
                  .body()
                  .lines()
                  .flatMap(page -> Json.MAPPER.readTree(page).get(field).valueStream())
                  .filter(element -> element.has("idempotency_key"))
                  .map(element -> element.get("idempotency_key").asString()))
          .containsExactlyElementsOf(listKeys(member));
    }
  }

  private void checkGrpcFeeds(TestGateway gateway) throws Exception {
    long endIndex = readLogSize(gateway);
    var request = FollowIncomingPaymentsRequest.newBuilder().setEndIndex(endIndex).build();
    assertThat(
            Streams.stream(gateway.createStub().followStatementLines(request))
                .flatMap(page -> page.getLinesList().stream())
                .map(StatementLine::getIdempotencyKey)
                .filter(key -> !key.isEmpty()))
        .containsExactlyElementsOf(listKeys(0));
    assertThat(
            Streams.stream(
                    gateway
                        .createStub()
                        .followLog(FollowLogRequest.newBuilder().setEndIndex(endIndex).build()))
                .flatMap(page -> page.getEntriesList().stream())
                .map(LogEntry::getIdempotencyKey)
                .filter(key -> !key.isEmpty()))
        .containsExactlyElementsOf(listKeys(0));
    // Bug 1012.
    assertThat(
            Streams.stream(gateway.createStub().followPayments(request))
                .flatMap(page -> page.getPaymentsList().stream())
                .map(payment -> payment.getPayment().getCurrency()))
        .containsExactly("", "JPY", "JPY", "EUR", "EUR");
  }

  private HttpResponse<String> repeatRequest(Request request) throws Exception {
    return gateways.get(request.member()).postJson(request.path(), request.key(), request.body());
  }

  private static long readLogSize(TestGateway gateway) throws Exception {
    return parseJson(gateway.sendGet("members/0/events?cursor=999999999999@current"))
        .get("log_size")
        .asLong();
  }
}
