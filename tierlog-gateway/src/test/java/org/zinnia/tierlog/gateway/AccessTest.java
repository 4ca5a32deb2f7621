package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.zinnia.tierlog.gateway.GatewayFixture.waitUntil;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x509.GeneralName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.gateway.TlsFixture.TlsCaller;
import org.zinnia.tierlog.gateway.v1.FollowLogRequest;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetBalanceRequest;
import org.zinnia.tierlog.gateway.v1.Payment;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsRequest;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Bug 337: every caller could pay, and nothing recorded who had. */
@Timeout(120)
class AccessTest {
  private static final List<String> QUERY_METHODS =
      List.of(
          "GetReservation",
          "GetApplication",
          "QueryRows",
          "ProveRows",
          "StreamRowsProof",
          "ReadEvents");

  private static final String FILE =
      IsoFiles.createFile("run", IsoFiles.createKeyedTransaction("audited-file", "")).strip();

  @TempDir Path directory;
  private TlsFixture tls;

  @BeforeEach
  void writeFiles() throws Exception {
    tls = new TlsFixture(directory);
  }

  @AfterEach
  void closeCallers() {
    tls.close();
  }

  @ParameterizedTest
  @CsvSource({
    "CN=stranger, false, false, false",
    "'CN=payer,O=Other', false, false, false",
    "CN=monitor, true, false, false",
    "CN=reader, true, true, false",
    "CN=payer, true, true, true"
  })
  void allowsEachOperationOnlyToItsRoles(
      String subject, boolean monitors, boolean reads, boolean pays) throws Exception {
    Map<String, Boolean> expected = new HashMap<>();
    Stream.of("/metrics", "/v1/status", "/openapi.yaml")
        .forEach(path -> expected.put("GET " + path, monitors));
    Stream.of(
            "payments/a",
            "payments/a/receipt",
            "instructions/a",
            "instructions/a/receipt",
            "reservations/x",
            "application?x=0",
            "agents?x=0",
            "tables/a/rows?x=0",
            "tables/a/proof?x=0",
            "members/x/events",
            "accounts/0:0/balance",
            "log?end_index=0",
            "epoch-chain",
            "members/0/payments?end_index=0",
            "members/0/incoming-payments?end_index=0",
            "members/0/statement")
        .forEach(path -> expected.put("GET /v1/" + path, reads));
    expected.put("POST /v1/payment-states", reads);
    Stream.of("payments", "payment-batches", "instructions", "instruction-batches", "iso20022")
        .forEach(path -> expected.put("POST /v1/" + path, pays));

    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller caller = tls.createCaller(fixture.gateway, subject);
      for (Map.Entry<String, Boolean> operation : expected.entrySet()) {
        String[] parts = operation.getKey().split(" ", 2);
        var response =
            parts[0].equals("GET")
                ? caller.sendGet(parts[1])
                : caller.sendPost(parts[1], "a", "{}");
        assertThat(response.statusCode() != 403)
            .as(operation.getKey())
            .isEqualTo(operation.getValue());
      }
      for (MethodDescriptor<?, ?> method : GatewayGrpc.getServiceDescriptor().getMethods()) {
        boolean expectsAccess = method.getBareMethodName().startsWith("Submit") ? pays : reads;
        // The fake cluster has no such rows, so an admitted query may wait for its deadline.
        CallOptions options =
            expectsAccess && QUERY_METHODS.contains(method.getBareMethodName())
                ? CallOptions.DEFAULT.withDeadlineAfter(Duration.ofSeconds(1))
                : CallOptions.DEFAULT;
        assertThat(isAllowed(caller.channel(), method, options))
            .as(method.getFullMethodName())
            .isEqualTo(expectsAccess);
      }
      assertThat(caller.postPayment("key").statusCode()).isEqualTo(pays ? 201 : 403);
      assertThat(
              tls.createCaller(fixture.gateway, "CN=reader")
                  .sendGet("/v1/payments/key")
                  .statusCode())
          .isEqualTo(pays ? 200 : 404);
    }
  }

  @Test
  void givesACertificateTheLeastRoleOfItsListedNames() throws Exception {
    tls.writeRoles(Map.of("URI:spiffe://bank/core", "pay", "dns:Reports.test", "read"));
    GeneralName uri = new GeneralName(GeneralName.uniformResourceIdentifier, "spiffe://bank/core");
    GeneralName host = new GeneralName(GeneralName.dNSName, "reports.test");

    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller withUri =
          tls.createCaller(fixture.gateway, Optional.of(tls.authority.issueCaller("CN=a", uri)));
      TlsCaller withBoth =
          tls.createCaller(
              fixture.gateway, Optional.of(tls.authority.issueCaller("CN=b", uri, host)));

      assertThat(withUri.postPayment("a").statusCode()).isEqualTo(201);
      assertThat(withBoth.postPayment("b").body())
          .contains(
              "needs the role pay", "URI:spiffe://bank/core; DNS:reports.test", "the role read");
    }
  }

  /** Bug 441: an authority such as SPIRE gives all of its workloads one subject. */
  @Test
  void identifiesCallersWithOneSubjectByTheirAlternativeNames() throws Exception {
    tls.writeRoles(Map.of("URI:spiffe://bank/core", "pay", "URI:spiffe://bank/treasury", "pay"));
    try (GatewayFixture fixture = tls.startGateway();
        CapturedLog log = new CapturedLog()) {
      for (String workload : List.of("core", "treasury", "unlisted")) {
        String uri = "spiffe://bank/" + workload;
        TestCertificate certificate =
            tls.authority.issueCaller(
                "C=US,O=SPIRE", new GeneralName(GeneralName.uniformResourceIdentifier, uri));
        String key = "workload-" + workload;

        String response =
            tls.createCaller(fixture.gateway, Optional.of(certificate)).postPayment(key).body();

        if (workload.equals("unlisted")) {
          assertThat(response).contains("\"status\":403", "URI:" + uri);
        } else {
          assertThat(log.getLines())
              .filteredOn(line -> line.contains(key))
              .hasSize(2)
              .allMatch(line -> line.contains("\"caller\":\"URI:" + uri + "\""));
        }
      }
    }
  }

  /** Bug 443: parsing a subject removed the leading backslash of a value. */
  @Test
  void distinguishesSubjectsThatDifferInOneCharacter() throws Exception {
    tls.writeRoles(Map.of("CN=payer", "pay", "CN=\\\\other", "pay"));
    try (GatewayFixture fixture = tls.startGateway()) {
      for (String commonName :
          List.of("\\payer", "\"payer\"", "payer\u2003", "payer\r", "other", "\\other")) {
        String subject =
            "CN=#" + HexFormat.of().formatHex(new DERUTF8String(commonName).getEncoded());

        assertThat(tls.createCaller(fixture.gateway, subject).postPayment("key").statusCode())
            .as(commonName)
            .isEqualTo(commonName.equals("\\other") ? 201 : 403);
      }
    }
  }

  @Test
  void appliesARevocationToOpenFeedsAndUploads() throws Exception {
    try (GatewayFixture fixture = tls.startGatewayWithAgents()) {
      TlsCaller payer = tls.createCaller(fixture.gateway, "CN=payer");
      var grpcFeed = payer.createStub().followLog(FollowLogRequest.getDefaultInstance());
      assertThat(grpcFeed).hasNext();
      var httpFeed =
          payer
              .http()
              .send(
                  HttpRequest.newBuilder(payer.origin().resolve("/v1/log")).build(),
                  BodyHandlers.ofInputStream());
      try (Socket upload = payer.openSocket()) {
        byte[] file = FILE.getBytes(UTF_8);
        String headers =
            "POST /v1/iso20022 HTTP/1.1\r\nHost: a\r\nContent-Type: text/xml\r\nExpect: 100-continue\r\nConnection: close\r\n";
        upload
            .getOutputStream()
            .write((headers + "Content-Length: " + file.length + "\r\n\r\n").getBytes(UTF_8));
        assertThat(upload.getInputStream().readNBytes(12))
            .asString(UTF_8)
            .isEqualTo("HTTP/1.1 100");

        tls.writeRoles(Map.of("CN=payer", "monitor", "CN=successor", "pay"));
        waitUntil(() -> payer.sendGet("/v1/accounts/0:0/balance").statusCode() == 403);

        upload.getOutputStream().write(file);
        assertThat(upload.getInputStream()).asString(UTF_8).contains("HTTP/1.1 403");
      }
      TlsCaller successor = tls.createCaller(fixture.gateway, "CN=successor");
      assertThat(successor.sendGet("/v1/payments/audited-file").statusCode()).isEqualTo(404);
      assertThat(successor.postPayment("next").statusCode()).isEqualTo(201);
      assertThatThrownBy(() -> grpcFeed.forEachRemaining(_ -> {}))
          .hasMessageStartingWith("PERMISSION_DENIED");
      assertThatThrownBy(httpFeed.body()::readAllBytes).isInstanceOf(IOException.class);
    }
  }

  /** Bug 1104. */
  @Test
  void refusesAReadWhoseBodyFollowsTheCallersRevocation() throws Exception {
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller reader = tls.createCaller(fixture.gateway, "CN=reader");
      ClientCall<GetBalanceRequest, ?> call =
          reader.channel().newCall(GatewayGrpc.getGetBalanceMethod(), CallOptions.DEFAULT);
      CompletableFuture<Status> status = startCall(call);
      assertThat(reader.fetchAccountOverGrpc()).isEqualTo("0:0");
      byte[] body = "{\"idempotency_keys\":[\"a\"]}".getBytes(UTF_8);
      try (Socket upload = reader.openSocket()) {
        String headers =
            "POST /v1/payment-states HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nExpect: 100-continue\r\nConnection: close\r\n";
        upload
            .getOutputStream()
            .write((headers + "Content-Length: " + body.length + "\r\n\r\n").getBytes(UTF_8));
        assertThat(upload.getInputStream().readNBytes(12))
            .asString(UTF_8)
            .isEqualTo("HTTP/1.1 100");

        tls.writeRoles(Map.of("CN=reader", "monitor"));
        waitUntil(() -> reader.sendGet("/v1/accounts/0:0/balance").statusCode() == 403);
        upload.getOutputStream().write(body);
        call.sendMessage(GetBalanceRequest.newBuilder().setAccount("0:0").build());
        call.halfClose();

        assertThat(upload.getInputStream()).asString(UTF_8).contains("HTTP/1.1 403");
        assertThat(status.get().getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
      }
    }
  }

  /** Sends only the headers of {@code call}, and returns its final status. */
  private static <R> CompletableFuture<Status> startCall(ClientCall<?, R> call) {
    CompletableFuture<Status> result = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            result.complete(status);
          }
        },
        new Metadata());
    call.request(1);
    return result;
  }

  /** Bug 1100. The invalid edit may be meant to revoke any caller. */
  @ParameterizedTest
  @ValueSource(strings = {"--roles", "--tls-client-ca"})
  void grantsAndPaysNothingWhileAnAccessFileIsInvalid(String option) throws Exception {
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller reader = tls.createCaller(fixture.gateway, "CN=reader");
      TlsCaller payer = tls.createCaller(fixture.gateway, "CN=payer");

      if (option.equals("--roles")) {
        tls.writeRoles(Map.of("CN=reader", "pay", "CN=payer", "write"));
      } else {
        Files.writeString(tls.files.clientAuthority(), "");
      }
      waitUntil(() -> reader.sendGet("/metrics").body().contains("reload_failed 1.0"));
      assertThat(reader.postPayment("key").statusCode()).isEqualTo(403);
      waitUntil(() -> reader.sendGet("/v1/status").statusCode() == 503);

      assertThat(payer.postPayment("key").body()).contains("\"status\":503", option);
      assertThat(payer.sendGet("/v1/accounts/0:0/balance").statusCode()).isEqualTo(503);
      assertThatThrownBy(payer::fetchAccountOverGrpc).hasMessageStartingWith("UNAVAILABLE");

      tls.writeRoles(Map.of("CN=reader", "read", "CN=payer", "pay"));
      tls.authority.writeCertificate(tls.files.clientAuthority());
      waitUntil(() -> reader.sendGet("/v1/status").statusCode() == 200);
      assertThat(payer.postPayment("key").statusCode()).isEqualTo(201);
    }
  }

  @Test
  void logsTheCallerOfEachPaymentThatAStandbyForwards() throws Exception {
    String subject = "CN=audited\\\"\\,\\\"caller\\\":\\\"{0}";
    tls.writeRoles(Map.of(subject, "pay"));
    try (GatewayFixture fixture = tls.startGatewayWithAgents();
        Gateway standby =
            fixture.startGateway(
                0, directory.resolve("standby"), Duration.ofMinutes(1), tls.files);
        CapturedLog log = new CapturedLog()) {
      TlsCaller payer = tls.createCaller(standby, subject);
      Payment payment =
          Payment.newBuilder()
              .setIdempotencyKey("audited-grpc")
              .setFrom("0:0")
              .setTo("1:0")
              .setAmount(9)
              .build();

      long index =
          HttpCaller.parseJson(payer.postPayment("audited {0} %s")).required("index").asLong();
      var _ =
          payer
              .createStub()
              .submitPayments(SubmitPaymentsRequest.newBuilder().addPayments(payment).build());
      assertThat(payer.sendPost("/v1/iso20022", "unused", FILE).statusCode()).isEqualTo(200);

      List<JsonNode> requests = parseEvents(log, "INFO payments requested ");
      assertThat(requests)
          .extracting(event -> event.required("caller").asString())
          .containsOnly(subject);
      assertThat(requests)
          .extracting(
              event ->
                  event.at("/payments/0/key").asString() + " " + event.at("/payments/0/amount"))
          .containsExactly("audited {0} %s 7", "audited-grpc 9", "audited-file 1250");
      List<JsonNode> answers = parseEvents(log, "INFO payments answered ");
      assertThat(answers)
          .extracting(event -> event.at("/payments/0/status").asString())
          .containsExactly("saved", "saved", "saved");
      assertThat(answers.getFirst().at("/payments/0/index").asLong()).isEqualTo(index);
    }
  }

  /** Bug 1013. */
  @Test
  void submitsNoPaymentUntilItsCallerIsInTheDataDirectory() throws Exception {
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller payer = tls.createCaller(fixture.gateway, "CN=payer");
      Path callers = Files.createFile(directory.resolve("data/callers"));
      var answer = new FutureTask<>(() -> payer.postPayment("recorded"));
      Thread.startVirtualThread(answer);

      waitUntil(() -> answer.isDone() || payer.sendGet("/v1/status").body().contains("who pays"));
      assertThat(payer.sendGet("/v1/payments/recorded").statusCode()).isEqualTo(404);
      Files.delete(callers);

      assertThat(answer.get().statusCode()).isEqualTo(201);
      try (Stream<Path> files = Files.list(callers)) {
        assertThat(files.findAny().orElseThrow()).content().contains("CN=payer", "recorded");
      }
    }
  }

  /** Bug 440: payments were saved although the log lost their callers. */
  @ParameterizedTest
  @ValueSource(strings = {"its log is blocked", "No space left on device"})
  void submitsNoPaymentUntilItsCallerIsLogged(String cause) throws Exception {
    CompletableFuture<Void> repair = new CompletableFuture<>();
    try (GatewayFixture fixture = tls.startGatewayWithAgents()) {
      TlsCaller payer = tls.createCaller(fixture.gateway, "CN=payer");
      fixture.auditSink =
          _ -> {
            if (!repair.isDone() && cause.startsWith("No space")) {
              throw new IOException(cause);
            }
            repair.join();
          };
      var waiting = new FutureTask<>(() -> payer.postPayment("waiting"));
      Thread.startVirtualThread(waiting);

      waitUntil(() -> waiting.isDone() || payer.sendGet("/v1/status").body().contains(cause));
      assertThat(payer.sendGet("/v1/payments/waiting").statusCode()).isEqualTo(404);
      assertThat(payer.postPayment("refused").body()).contains("\"status\":503", cause);
      assertThat(payer.sendPost("/v1/iso20022", "unused", FILE).body())
          .contains("\"status\":503", cause);

      repair.complete(null);
      assertThat(waiting.get().statusCode()).isEqualTo(201);
      waitUntil(() -> payer.sendGet("/v1/status").statusCode() == 200);
      assertThat(payer.sendGet("/v1/payments/refused").statusCode()).isEqualTo(404);
      assertThat(payer.sendGet("/v1/payments/audited-file").statusCode()).isEqualTo(404);
    }
  }

  @Test
  void deniesAnotherUnixUserWithoutTlsUntilItIsListed() throws Exception {
    assumeTrue(
        System.getProperty("user.name").equals("root"),
        "only root can run a process as another user");
    tls.writeRoles(Map.of("UID:4243", "read", "UID:4244", "pay"));
    try (GatewayFixture fixture =
            new GatewayFixture(directory.resolve("default/data"), Duration.ofMinutes(1), null);
        Gateway withRoles = fixture.startGateway(0, directory.resolve("data"))) {
      assertThat(postPaymentAs(4242, fixture.gateway)).contains("\"status\":403", "UID:4242");
      assertThat(postPaymentAs(4243, withRoles)).contains("\"status\":403", "the role read");
      assertThat(postPaymentAs(4244, withRoles)).contains("saved");
      assertThat(postPaymentAs(0, withRoles)).contains("replayed");
    }
  }

  private static String postPaymentAs(int userId, Gateway gateway) throws IOException {
    String command =
        "setpriv --reuid %d curl -q --silent --noproxy * --header Idempotency-Key:key --json {\"from\":\"0:0\",\"to\":\"1:0\",\"amount\":1} 127.0.0.1:%d/v1/payments"
            .formatted(userId, gateway.getHttpPort());
    Process curl = new ProcessBuilder(command.split(" ", -1)).redirectErrorStream(true).start();
    return new String(curl.getInputStream().readAllBytes(), UTF_8);
  }

  private static <Q, R> boolean isAllowed(
      ManagedChannel channel, MethodDescriptor<Q, R> method, CallOptions options) {
    Q emptyRequest = method.parseRequest(InputStream.nullInputStream());
    try {
      var _ =
          ClientCalls.blockingServerStreamingCall(channel, method, options, emptyRequest).hasNext();
      return true;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode() != Status.Code.PERMISSION_DENIED;
    }
  }

  private static List<JsonNode> parseEvents(CapturedLog log, String prefix) {
    return log.getLines().stream()
        .filter(line -> line.startsWith(prefix) && line.contains("audited"))
        .map(line -> JsonMapper.shared().readTree(line.substring(prefix.length())))
        .toList();
  }
}
