package org.zinnia.tierlog.gateway;

import com.google.common.collect.Lists;
import io.grpc.ManagedChannel;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.gateway.access.TlsFiles;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetBalanceRequest;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import tools.jackson.databind.json.JsonMapper;

/** A gateway's TLS and roles files, and callers that connect with certificates. */
final class TlsFixture implements AutoCloseable {
  /** Keeps its connections open between calls. */
  record TlsCaller(HttpClient http, URI origin, ManagedChannel channel, JdkSslContext context) {
    HttpResponse<String> sendGet(String path) throws Exception {
      return http.send(
          HttpRequest.newBuilder(origin.resolve(path)).build(), BodyHandlers.ofString());
    }

    HttpResponse<String> sendPost(String path, String key, String body) throws Exception {
      return http.send(
          HttpRequest.newBuilder(origin.resolve(path))
              .header("Idempotency-Key", key)
              .header("Content-Type", body.startsWith("<") ? "text/xml" : "application/json")
              .POST(BodyPublishers.ofString(body))
              .build(),
          BodyHandlers.ofString());
    }

    HttpResponse<String> postPayment(String key) throws Exception {
      return sendPost("/v1/payments", key, "{\"from\":\"0:0\",\"to\":\"1:0\",\"amount\":7}");
    }

    Socket openSocket() throws IOException {
      return context.context().getSocketFactory().createSocket(origin.getHost(), origin.getPort());
    }

    GatewayGrpc.GatewayBlockingStub createStub() {
      return GatewayGrpc.newBlockingStub(channel);
    }

    String fetchAccountOverGrpc() {
      return createStub()
          .getBalance(GetBalanceRequest.newBuilder().setAccount("0:0").build())
          .getAccount();
    }
  }

  final TestCertificate authority =
      TestCertificate.createAuthority("CN=ca", TestCertificate.getTomorrow());
  final TlsFiles files;
  final Path rolesFile;

  private final Path directory;
  private final List<TlsCaller> callers = new ArrayList<>();

  TlsFixture(Path directory) throws Exception {
    this.directory = directory;
    files =
        new TlsFiles(
            directory.resolve("gateway.pem"),
            directory.resolve("gateway.key"),
            directory.resolve("ca.pem"));
    rolesFile = directory.resolve("roles.json");
    authority.writeCertificate(files.clientAuthority());
    writeServer(authority.issueServer("EC", TestCertificate.getTomorrow()));
    writeRoles(Map.of("CN=monitor", "monitor", "CN=reader", "read", "CN=payer", "pay"));
  }

  GatewayFixture startGateway() throws Exception {
    return new GatewayFixture(directory.resolve("data"), Duration.ofMinutes(1), files);
  }

  GatewayFixture startGatewayWithAgents() throws Exception {
    return new GatewayFixture(
        FakeCluster.createWithApplication(ProtocolVersion.LATEST, GatewayFixture.AGENTS),
        directory.resolve("data"),
        Duration.ofMinutes(1),
        files);
  }

  void writeServer(TestCertificate server) throws IOException {
    server.writeCertificate(files.certificateChain());
    server.writeKey(files.privateKey());
  }

  void writeRoles(Map<String, String> rolesByCaller) {
    JsonMapper.shared().writeValue(rolesFile, Map.of("version", 1, "callers", rolesByCaller));
  }

  TlsCaller createCaller(Gateway gateway, String subject) throws Exception {
    return createCaller(gateway, Optional.of(authority.issueCaller(subject)));
  }

  TlsCaller createCaller(
      Gateway gateway, Optional<TestCertificate> identity, TestCertificate... intermediates)
      throws Exception {
    SslContextBuilder builder = SslContextBuilder.forClient().trustManager(authority.certificate());
    identity.ifPresent(
        own ->
            builder.keyManager(
                own.keys().getPrivate(),
                Lists.transform(Lists.asList(own, intermediates), TestCertificate::certificate)));
    JdkSslContext context =
        (JdkSslContext) GrpcSslContexts.configure(builder, SslProvider.JDK).build();
    callers.add(
        new TlsCaller(
            HttpClient.newBuilder().sslContext(context.context()).build(),
            URI.create("https://127.0.0.1:" + gateway.getHttpPort()),
            NettyChannelBuilder.forAddress("127.0.0.1", gateway.getGrpcPort())
                .sslContext(context)
                .build(),
            context));
    return callers.getLast();
  }

  @Override
  public void close() {
    for (TlsCaller caller : callers) {
      caller.http().shutdownNow();
      caller.channel().shutdownNow();
    }
  }
}
