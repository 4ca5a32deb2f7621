package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.gateway.api.TlsFiles;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetBalanceRequest;

@Timeout(120)
class TlsTest {
  private record Identity(Path certificate, Path key) {}

  @TempDir Path directory;

  @Test
  void bothListenersAdmitOnlyACallerWithATrustedCertificate() throws Exception {
    Identity server = createIdentity("server");
    Identity caller = createIdentity("caller");
    TlsFiles tls = new TlsFiles(server.certificate(), server.key(), caller.certificate());
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofMinutes(1), tls)) {
      assertThat(callHttp(fixture, configureClient(server, caller))).contains("member");
      assertThat(callGrpc(fixture, configureClient(server, caller))).isEqualTo("0:0");

      for (Identity untrusted : new Identity[] {createIdentity("other"), null}) {
        assertThatThrownBy(() -> callHttp(fixture, configureClient(server, untrusted)))
            .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> callGrpc(fixture, configureClient(server, untrusted)))
            .hasMessageStartingWith("UNAVAILABLE");
      }
    }
  }

  @Test
  void settingsRejectPlainTextOnAnyButALoopbackAddress() {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    InetSocketAddress wildcard = new InetSocketAddress(0);
    for (var addresses : List.of(List.of(loopback, wildcard), List.of(wildcard, loopback))) {
      assertThatThrownBy(
              () ->
                  new GatewaySettings(
                      0,
                      0,
                      directory,
                      Duration.ofHours(1),
                      Duration.ofHours(1),
                      addresses.getFirst(),
                      addresses.getLast(),
                      loopback,
                      null,
                      null))
          .hasMessageContaining("is not a loopback address");
    }
  }

  private static SslContextBuilder configureClient(Identity server, Identity caller) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().trustManager(server.certificate().toFile());
    return caller == null
        ? builder
        : builder.keyManager(caller.certificate().toFile(), caller.key().toFile());
  }

  private static String callHttp(GatewayFixture fixture, SslContextBuilder tls) throws Exception {
    JdkSslContext context = (JdkSslContext) tls.sslProvider(SslProvider.JDK).build();
    URI uri = URI.create("https://127.0.0.1:" + fixture.gateway.getHttpPort() + "/v1/status");
    try (HttpClient client = HttpClient.newBuilder().sslContext(context.context()).build()) {
      return client.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString()).body();
    }
  }

  private static String callGrpc(GatewayFixture fixture, SslContextBuilder tls) throws Exception {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress("127.0.0.1", fixture.gateway.getGrpcPort())
            .sslContext(GrpcSslContexts.configure(tls).build())
            .build();
    try {
      return GatewayGrpc.newBlockingStub(channel)
          .getBalance(GetBalanceRequest.newBuilder().setAccount("0:0").build())
          .getAccount();
    } finally {
      channel.shutdownNow();
    }
  }

  private Identity createIdentity(String name) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Name subject = new X500Name("CN=" + name);
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                subject,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plus(Duration.ofDays(1))),
                subject,
                keys.getPublic())
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(GeneralName.iPAddress, "127.0.0.1")))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
            .getEncoded();
    return new Identity(
        writePem(name + ".crt", "CERTIFICATE", certificate),
        writePem(name + ".key", "PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private Path writePem(String fileName, String label, byte[] content) throws IOException {
    return Files.writeString(
        directory.resolve(fileName),
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content)));
  }
}
