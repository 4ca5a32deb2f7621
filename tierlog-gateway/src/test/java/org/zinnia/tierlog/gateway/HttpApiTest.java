package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.HttpCaller.parseJson;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.gateway.api.Admission;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class HttpApiTest {
  private static final String TRANSFER = "{'from':'0:0','to':'1:0','amount':5}";
  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  private static GatewayFixture fixture;

  @BeforeAll
  static void startGateway(@TempDir Path directory) throws Exception {
    fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null);
  }

  @AfterAll
  static void stopGateway() {
    fixture.close();
  }

  @Test
  void savesAKeyOnceAndServesItsOutcomeAndReceipt() throws Exception {
    HttpResponse<String> first = postPayment("a:1+@=", TRANSFER);
    HttpResponse<String> retry =
        postPayment(
            "\"a:1+@=\"", "\uFEFF{'amount':5,\r\n 'to':'1:0','from':'0:0','attachment':''}");
    long index = parseJson(first).get("index").longValue();
    String location = first.headers().firstValue("Location").orElseThrow();

    assertThat(List.of(first.statusCode(), retry.statusCode())).containsExactly(201, 200);
    assertThat(parseJson(retry).get("index").longValue()).isEqualTo(index);
    assertProblem(postPayment("a:1+@=", TRANSFER.replace('5', '6')), 409, "at index " + index);
    assertThat(parseJson(sendGet(location)).get("outcome").stringValue()).isEqualTo("settled");
    ReceiptFile receipt =
        ReceiptFile.parseJson(sendGet(location + "/receipt").body().getBytes(UTF_8));
    assertThat(fixture.context.getVerifier().verifyReceipt(receipt).getIndex()).isEqualTo(index);
  }

  @Test
  void answersEachPaymentOfABatchAndListsThePayeesOnes() throws Exception {
    HttpResponse<String> response =
        postBatch(
            """
            {'idempotency_key':'b1','from':'0:0','to':'2:0','amount':1,'attachment':'aGk='},
            {'idempotency_key':'b1','from':'0:0','to':'2:0','amount':2},
            {'idempotency_key':'b2','from':'0:0','to':'3:0','amount':3}\
            """);
    JsonNode results = parseJson(response);
    assertThat(results.findValuesAsString("status")).containsExactly("saved", "conflict", "saved");
    long endIndex = results.findValues("index").getLast().longValue() + 1;

    String incoming = sendGet("/v1/members/2/incoming-payments?end_index=" + endIndex).body();
    String log = sendGet("/v1/log?first_index=1&end_index=3").body();

    assertThat(incoming.replace('"', '\''))
        .containsOnlyOnce("'amount'")
        .contains("'idempotency_key':'b1','from':'0:0','to':'2:0','amount':1,'attachment':'aGk='")
        .endsWith("'next_index':%d,'next_cursor':'%d:0:0'}\n".formatted(endIndex, endIndex));
    assertThat(JsonMapper.shared().readTree(log).findValuesAsString("index"))
        .containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          k   | {'from':'0:0','to':'1:0'}                               | field amount is missing
          k   | {'from':'0:0','to':'1:0','amount':0}                    | amount is 0
          k   | {'from':'0:0','to':'1:0','amount':1.5}                  | field amount has the wrong
          k   | {'from':'0:0','to':'1:0','amount':'1'}                  | field amount has the wrong
          k   | {'from':'0:0','to':'1:0','amount':99999999999999999999} | out of range
          k   | {'from':'0:0','to':'1:0','amount':1,'amount':2}         | Duplicate
          k   | {'from':'0:0','to':'1:0','amount':1,'memo':''}          | field memo is unknown
          k   | {'from':'0:0','to':'1:0','amount':1,'attachment':'?'}   | field attachment
          k   | {'from':'0:0','to':'bank','amount':1}                   | field to: account is
          k   | {'from':'1:0','to':'0:0','amount':1}                    | an account of member 0
          k   | {'from':'0:0','to':'1:0','amount':1} {}                 | not one JSON object
          k   | null                                                    | expected a JSON object
          k   | {                                                       | invalid JSON
          a"b | {'from':'0:0','to':'1:0','amount':1}                    | idempotency key is
          ..  | {'from':'0:0','to':'1:0','amount':1}                    | idempotency key is
          """)
  void namesTheCauseOfAnInvalidPayment(String key, String body, String detail) throws Exception {
    assertProblem(postPayment(key, body), 400, detail);
  }

  @Test
  void submitsNothingOfAnInvalidBatch() throws Exception {
    assertProblem(
        postBatch("{'idempotency_key':'c','from':'0:0','to':'1:0','amount':1},{}"),
        400,
        "payments[1]: field idempotency_key is missing");
    assertProblem(postBatch("null"), 400, "contains null");
    assertProblem(postBatch(""), 400, "number of payments is 0");
    assertProblem(sendGet("/v1/payments/c"), 404, "no payment has the key c");
  }

  @Test
  void answersEveryOtherMistakeWithAProblem() throws Exception {
    assertProblem(sendGet("/v2"), 404, "no such path");
    assertProblem(sendGet("/v1/payments"), 405, "needs POST");
    assertProblem(sendGet("/v1/payments/a%22b"), 400, "idempotency key is");
    assertProblem(sendGet("/v1/accounts/0:0/balance?at=3"), 400, "parameter at is unknown");
    assertProblem(sendGet("/v1/members/8/incoming-payments"), 400, "member is 8, expected 0 to 7");
    assertProblem(sendGet("/v1/log?from=3"), 400, "parameter from is unknown");
    assertProblem(sendGet("/v1/log?first_index=-1"), 400, "first_index is");
    assertProblem(sendGet("/v1/log?first_index=%ff"), 400, "");
    assertProblem(sendGet("/v1/accounts/0:9/balance"), 400, "account 0:9 does not exist");
    assertProblem(send(createPost("/v1/payments", TRANSFER)), 400, "0 Idempotency-Key headers");
    assertProblem(
        send(createPost("/v1/payment-batches", "{}").setHeader("Content-Type", "text/plain")),
        415,
        "expected application/json");
    byte[] oversized = new byte[Admission.MAX_REQUEST_BYTES + 1];
    assertProblem(
        send(
            createPost("/v1/payment-batches", "")
                .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(oversized)))),
        413,
        "exceeds");
  }

  @Test
  void acceptsKeysWithSlashesAndPunctuation() throws Exception {
    for (String key : List.of("INV/2027/1", "a/receipt", "a//../b; (c)? #1 100%")) {
      String location = postPayment(key, TRANSFER).headers().firstValue("Location").orElseThrow();
      assertThat(parseJson(sendGet(location)).get("idempotency_key").stringValue()).isEqualTo(key);
      assertThat(sendGet(location + "/receipt").statusCode()).isEqualTo(200);
    }
    assertThat(sendGet("/v1/payments/INV/2027/1").statusCode()).isEqualTo(200);
  }

  @Test
  void admitsAHundredChunkedRequestsAtOnce() throws Exception {
    String body = TRANSFER.replace('\'', '"');
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      sockets.add(
          startRawPost(
              "Idempotency-Key: chunked-%d\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n"
                  .formatted(i, body.length(), body)));
    }
    for (Socket socket : sockets) {
      socket.getOutputStream().write("0\r\n\r\n".getBytes(US_ASCII));
    }
    for (Socket socket : sockets) {
      assertThat(readStatusAndClose(socket)).isEqualTo("HTTP/1.1 201");
    }
  }

  @Test
  void answersAClientThatReadsOnlyAfterSendingAnOversizedBody() throws Exception {
    byte[] body = new byte[8 * Admission.MAX_REQUEST_BYTES];
    Socket socket =
        startRawPost("Idempotency-Key: k\r\nContent-Length: " + body.length + "\r\n\r\n");
    socket.getOutputStream().write(body);

    assertThat(readStatusAndClose(socket)).isEqualTo("HTTP/1.1 413");
  }

  @Test
  void keepsNoExtractedNativeLibraryThatAKillWouldLeaveBehind() throws IOException {
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(mapping -> mapping.matches(".*(blst|rocksdb|netty)[^/]*\\.so.*"))
        .isNotEmpty()
        .allMatch(mapping -> mapping.endsWith("(deleted)"));
  }

  @Test
  void servesEachPathOfItsDescription() throws Exception {
    List<String> paths =
        sendGet("/openapi.yaml").body().lines().filter(line -> line.matches("  /.*:")).toList();

    assertThat(paths).isNotEmpty();
    for (String line : paths) {
      String path = line.strip().replaceAll("\\{\\w+}", "0").replace(":", "");
      assertProblem(send(createRequest(path).DELETE()), 405, "needs");
    }
  }

  @Test
  void refusesAHostNameWithoutTls() throws Exception {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort())) {
      socket
          .getOutputStream()
          .write("GET /v1/status HTTP/1.0\r\nHost: bank.example\r\n\r\n".getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .startsWith("HTTP/1.1 421");
    }
  }

  @Test
  void timesOutWithoutLosingThePayment(@TempDir Path directory) throws Exception {
    GatewayFixture shared = fixture;
    try (GatewayFixture own = new GatewayFixture(directory, Duration.ofSeconds(1), null)) {
      fixture = own;
      own.cluster.setRefusingBundles(true);
      assertProblem(postPayment("slow", TRANSFER), 504, "repeat the same request");
      own.cluster.setRefusingBundles(false);
      HttpResponse<String> retry;
      do {
        retry = postPayment("slow", TRANSFER);
      } while (retry.statusCode() == 504);
      assertThat(retry.statusCode()).isEqualTo(200);
    } finally {
      fixture = shared;
    }
  }

  @Test
  void refusesANinthFollowerWithARetryHint(@TempDir Path directory) throws Exception {
    try (GatewayFixture own = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + own.gateway.getHttpPort() + "/v1/log"))
              .build();
      for (int count = 0; count < 8; count++) {
        assertThat(CLIENT.send(request, BodyHandlers.ofInputStream()).statusCode()).isEqualTo(200);
      }

      HttpResponse<String> refusal = CLIENT.send(request, BodyHandlers.ofString());

      assertProblem(refusal, 429, "limit of 8 followers");
      assertThat(refusal.headers().firstValue("Retry-After")).hasValue("1");
    }
  }

  private static Socket startRawPost(String remainder) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort());
    String head =
        "POST /v1/payments HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n";
    socket.getOutputStream().write((head + remainder).getBytes(US_ASCII));
    return socket;
  }

  private static String readStatusAndClose(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
    }
  }

  private static void assertProblem(HttpResponse<String> response, int status, String detail) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    assertThat(parseJson(response).get("status").intValue()).isEqualTo(status);
    assertThat(parseJson(response).get("detail").stringValue()).contains(detail);
  }

  private static HttpResponse<String> postPayment(String key, String body) throws Exception {
    return send(createPost("/v1/payments", body).header("Idempotency-Key", key));
  }

  private static HttpResponse<String> postBatch(String payments) throws Exception {
    return send(createPost("/v1/payment-batches", "{'payments':[" + payments + "]}"));
  }

  private static HttpResponse<String> sendGet(String path) throws Exception {
    return send(createRequest(path));
  }

  /** Single quotes in {@code body} stand for double quotes. */
  private static HttpRequest.Builder createPost(String path, String body) {
    return createRequest(path)
        .header("Content-Type", "application/json; charset=utf-8")
        .POST(BodyPublishers.ofString(body.replace('\'', '"')));
  }

  private static HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:" + fixture.gateway.getHttpPort() + path));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return CLIENT.send(request.build(), BodyHandlers.ofString());
  }
}
