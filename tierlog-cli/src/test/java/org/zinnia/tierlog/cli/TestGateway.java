package org.zinnia.tierlog.cli;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.gateway.Gateway;
import org.zinnia.tierlog.gateway.GatewaySettings;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.databind.JsonNode;

/** A gateway in this JVM, in front of a {@link GovernanceCluster}, and a caller of it. */
final class TestGateway implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  /** The options of a proposal that assigns the agents of {@link #createMessage}. */
  static final String AGENT_OPTIONS =
      "--app-setting default_currency=EUR --agent B000DEFF=0 --agent B001DEFF=1";

  private final ClientContext context;
  private final Gateway gateway;
  private final ManagedChannel channel;

  TestGateway(GovernanceCluster cluster, int member, Path dataDirectory) throws IOException {
    this(cluster, member, dataDirectory, dataDirectory.resolve("checkpoints"));
  }

  TestGateway(
      GovernanceCluster cluster, int member, Path dataDirectory, @Nullable Path checkpointDirectory)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    context = new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1);
    gateway =
        new Gateway(
            new GatewaySettings(
                member,
                0,
                dataDirectory,
                checkpointDirectory,
                Duration.ofDays(1),
                TIMEOUT,
                address,
                address,
                address,
                null,
                null),
            context,
            context.newClient(member, cluster.readClientKey(member)),
            ClientKeys.readDecryptionSecrets(
                KeyFile.Kind.CLIENT.resolveFile(cluster.getKeyDirectory(member))),
            _ -> {});
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", gateway.getGrpcPort(), InsecureChannelCredentials.create())
            .build();
  }

  GatewayGrpc.GatewayBlockingStub createStub() {
    return GatewayGrpc.newBlockingStub(channel);
  }

  static JsonNode parseJson(HttpResponse<String> response) {
    return Json.MAPPER.readTree(response.body());
  }

  HttpResponse<String> sendGet(String path) throws Exception {
    return sendRequest(path, HttpRequest.newBuilder());
  }

  /** {@code body} is JSON with single quotes. */
  HttpResponse<String> postJson(String path, String key, String body) throws Exception {
    return sendRequest(
        path,
        HttpRequest.newBuilder()
            .headers("Idempotency-Key", key, "Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
  }

  /** Pays from 0:0 to 1:0, and returns the HTTP status. */
  int postPayment(String key, long amount) throws Exception {
    return postJson("payments", key, "{'from':'0:0','to':'1:0','amount':" + amount + "}")
        .statusCode();
  }

  /** Returns a pacs.008 with one transaction from member 0 to member 1. */
  static String createMessage(String transactionId, String amount, String currency) {
    return """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
        <GrpHdr><MsgId>file</MsgId><CreDtTm>2020-01-31T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>
        <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
        <CdtTrfTxInf><PmtId><EndToEndId>a</EndToEndId><TxId>%s</TxId></PmtId>
        <IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Payer</Nm></Dbtr>
        <DbtrAgt><FinInstnId><BICFI>B000DEFF</BICFI></FinInstnId></DbtrAgt>
        <CdtrAgt><FinInstnId><BICFI>B001DEFF</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Nm>Payee</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>
        """
        .formatted(transactionId, currency, amount);
  }

  HttpResponse<String> postMessage(String xml) throws Exception {
    return sendRequest(
        "iso20022",
        HttpRequest.newBuilder()
            .header("Content-Type", "application/xml")
            .POST(HttpRequest.BodyPublishers.ofString(xml)));
  }

  /** Like any caller, it repeats the request after a 503. */
  private HttpResponse<String> sendRequest(String path, HttpRequest.Builder request)
      throws Exception {
    request.uri(URI.create("http://127.0.0.1:" + gateway.getHttpPort() + "/v1/" + path));
    AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
    Polling.waitUntil(
        TIMEOUT,
        () -> {
          response.set(
              HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join());
          return response.get().statusCode() != 503;
        });
    return response.get();
  }

  boolean hasKeyGap() {
    URI uri = URI.create("http://127.0.0.1:" + gateway.getHttpPort() + "/metrics");
    return !HTTP.sendAsync(
            HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
        .join()
        .body()
        .contains("tierlog_gateway_key_gap 0");
  }

  void awaitTermination() {
    gateway.awaitTermination();
  }

  void stopGateway() {
    gateway.close();
  }

  @Override
  public void close() {
    channel.shutdownNow();
    gateway.close();
    context.close();
  }
}
