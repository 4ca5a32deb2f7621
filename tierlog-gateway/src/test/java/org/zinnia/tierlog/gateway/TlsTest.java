package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.GatewayFixture.waitUntil;
import static org.zinnia.tierlog.gateway.TestCertificate.getTomorrow;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.gateway.TlsFixture.TlsCaller;
import org.zinnia.tierlog.gateway.access.AccessControl;

@Timeout(120)
class TlsTest {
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

  @Test
  void bothListenersAdmitOnlyACallerWithATrustedCertificate() throws Exception {
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller trusted = tls.createCaller(fixture.gateway, "CN=payer");
      assertThat(trusted.sendGet("/v1/status").body()).contains("member");
      assertThat(trusted.fetchAccountOverGrpc()).isEqualTo("0:0");

      TestCertificate other =
          TestCertificate.createAuthority("CN=ca", getTomorrow()).issueCaller("CN=payer");
      for (var identity : List.of(Optional.of(other), Optional.<TestCertificate>empty())) {
        TlsCaller untrusted = tls.createCaller(fixture.gateway, identity);
        assertThatThrownBy(() -> untrusted.sendGet("/v1/status")).isInstanceOf(IOException.class);
        assertThatThrownBy(untrusted::fetchAccountOverGrpc).hasMessageStartingWith("UNAVAILABLE");
      }
    }
  }

  /** Bugs 339 and 444. */
  @ParameterizedTest
  @CsvSource({
    "expired, expired at",
    "other key, handshake fails",
    "caller's certificate, handshake fails",
    "no key, no unencrypted private key",
    "truncated, is malformed",
    "expired authority, ca.pem: the certificate",
    "key usage, its key usage lacks digitalSignature",
    "own certificate as authority, no certificate of an authority",
    "empty authority, has no certificate",
    "no roles file, needs a --roles file",
    "no caller, needs a --roles file"
  })
  void refusesToStartWithFilesThatNoCallerCouldUse(String defect, String expectedMessage)
      throws Exception {
    Instant yesterday = Instant.now().minus(Duration.ofDays(1));
    Path chainFile = tls.files.certificateChain();
    switch (defect) {
      case "expired" -> tls.writeServer(tls.authority.issueServer("EC", yesterday));
      case "other key" -> tls.authority.writeKey(tls.files.privateKey());
      case "caller's certificate" -> tls.writeServer(tls.authority.issueCaller("CN=gateway"));
      case "no key" -> tls.authority.writeCertificate(tls.files.privateKey());
      case "truncated" ->
          Files.writeString(chainFile, Files.readString(chainFile).substring(0, 200));
      case "expired authority" ->
          TestCertificate.createAuthority("CN=ca", yesterday)
              .writeCertificate(tls.files.clientAuthority());
      case "key usage" -> tls.writeServer(tls.authority);
      case "own certificate as authority" ->
          Files.writeString(tls.files.clientAuthority(), Files.readString(chainFile));
      case "empty authority" -> Files.writeString(tls.files.clientAuthority(), "");
      case "no roles file" -> Files.delete(tls.rolesFile);
      default -> tls.writeRoles(Map.of("UID:0", "pay"));
    }
    Path dataDirectory = directory.resolve("refused");

    try (GatewayFixture fixture =
        new GatewayFixture(directory.resolve("plain/data"), Duration.ofMinutes(1), null)) {
      assertThatThrownBy(
              () -> fixture.startGateway(0, dataDirectory, Duration.ofMinutes(1), tls.files))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(expectedMessage);
    }
    assertThat(dataDirectory).doesNotExist();
  }

  /** Bug 339. */
  @ParameterizedTest
  @ValueSource(strings = {"RSA", "Ed25519"})
  void isUnreadyFromItsCertificatesExpiryUntilItsRenewal(String keyAlgorithm) throws Exception {
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller monitor = tls.createCaller(fixture.gateway, "CN=monitor");
      assertThat(monitor.sendGet("/v1/status").statusCode()).isEqualTo(200);

      // A certificate that expires before it is reloaded is ignored, so this may need another.
      while (monitor.sendGet("/v1/status").statusCode() == 200) {
        tls.writeServer(tls.authority.issueServer("EC", Instant.now().plusSeconds(4)));
        Thread.sleep(Duration.ofSeconds(5));
      }
      assertThat(monitor.sendGet("/v1/status").body()).contains("\"status\":503", "expired at");

      Instant expiry = getTomorrow();
      tls.writeServer(tls.authority.issueServer(keyAlgorithm, expiry));
      waitUntil(() -> monitor.sendGet("/v1/status").statusCode() == 200);

      TlsCaller payer = tls.createCaller(fixture.gateway, "CN=payer");
      assertThat(payer.postPayment("renewed").statusCode()).isEqualTo(201);
      assertThat(payer.fetchAccountOverGrpc()).isEqualTo("0:0");
      assertThat(monitor.sendGet("/metrics").body())
          .contains(
              "expiry_timestamp_seconds{file=\"certificate\"} " + (double) expiry.getEpochSecond());
    }
  }

  @Test
  void keepsItsCertificateWhileTheRenewedKeyIsMissingAndStillReloadsTheRoles() throws Exception {
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller monitor = tls.createCaller(fixture.gateway, "CN=monitor");
      TestCertificate renewed = tls.authority.issueServer("EC", getTomorrow());

      renewed.writeCertificate(tls.files.certificateChain());
      waitUntil(() -> monitor.sendGet("/metrics").body().contains("reload_failed 1.0"));
      TlsCaller payer = tls.createCaller(fixture.gateway, "CN=payer");
      assertThat(payer.postPayment("before").statusCode()).isEqualTo(201);
      assertThat(payer.fetchAccountOverGrpc()).isEqualTo("0:0");
      tls.writeRoles(Map.of("CN=monitor", "monitor"));
      waitUntil(() -> payer.sendGet("/v1/status").statusCode() == 403);

      renewed.writeKey(tls.files.privateKey());
      waitUntil(() -> monitor.sendGet("/metrics").body().contains("reload_failed 0.0"));
    }
  }

  @Test
  void appliesAReplacedAuthorityToOpenAndNewConnections() throws Exception {
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller earlier = tls.createCaller(fixture.gateway, "CN=payer");
      assertThat(earlier.postPayment("before").statusCode()).isEqualTo(201);
      assertThat(earlier.fetchAccountOverGrpc()).isEqualTo("0:0");

      TestCertificate successor = TestCertificate.createAuthority("CN=successor", getTomorrow());
      successor.writeCertificate(tls.files.clientAuthority());
      waitUntil(() -> earlier.sendGet("/v1/status").statusCode() == 403);

      assertThatThrownBy(earlier::fetchAccountOverGrpc).hasMessageStartingWith("PERMISSION_DENIED");
      TlsCaller later =
          tls.createCaller(fixture.gateway, Optional.of(successor.issueCaller("CN=payer")));
      assertThat(later.postPayment("after").statusCode()).isEqualTo(201);
      assertThat(later.fetchAccountOverGrpc()).isEqualTo("0:0");
    }
  }

  /** Bug 1044. */
  @Test
  void aListedCallerCannotIssueAnotherCallersCertificate() throws Exception {
    TestCertificate monitor = tls.authority.issueVersion1Caller("CN=monitor");
    // The JDK offers a certificate only if the server lists its issuer's name.
    TestCertificate payer =
        TestCertificate.createAuthority("CN=payer", getTomorrow()).issueVersion1Caller("CN=payer");
    TestCertificate.writeCertificates(tls.files.clientAuthority(), monitor, payer);
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller forged =
          tls.createCaller(fixture.gateway, Optional.of(monitor.issueCaller("CN=payer")));

      assertThat(forged.postPayment("forged").body()).contains("\"status\":403", "CA:TRUE");
      assertThatThrownBy(forged::fetchAccountOverGrpc).hasMessageStartingWith("PERMISSION_DENIED");
      TlsCaller listed = tls.createCaller(fixture.gateway, Optional.of(payer));
      assertThat(listed.postPayment("listed").statusCode()).isEqualTo(201);
    }
  }

  /** Bug 1044. {@code openssl req -x509} marks a self-signed certificate as an authority. */
  @Test
  void refusesCallersWhileTheRolesNameAnAuthority() throws Exception {
    TestCertificate monitor = TestCertificate.createAuthority("CN=monitor", getTomorrow());
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller prober = tls.createCaller(fixture.gateway, "CN=reader");

      TestCertificate.writeCertificates(tls.files.clientAuthority(), tls.authority, monitor);
      waitUntil(() -> prober.sendGet("/v1/status").statusCode() == 503);

      TlsCaller forged =
          tls.createCaller(fixture.gateway, Optional.of(monitor.issueCaller("CN=payer")));
      assertThat(forged.postPayment("forged").body()).contains("\"status\":503", "CA:FALSE");
    }
    assertThatThrownBy(() -> new AccessControl(tls.files, tls.rolesFile))
        .hasMessageContaining("CA:FALSE");
  }

  /** Bug 1181. The JDK takes such a certificate for a renewed root. */
  @Test
  void aVersion1CertificateWithItsAuthoritysSubjectIssuesNone() throws Exception {
    TestCertificate caller =
        tls.authority.issueVersion1Caller(
            tls.authority.certificate().getSubjectX500Principal().getName());
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller forged =
          tls.createCaller(fixture.gateway, Optional.of(caller.issueCaller("CN=payer")), caller);

      assertThat(forged.postPayment("forged").statusCode()).isEqualTo(403);
      assertThatThrownBy(forged::fetchAccountOverGrpc).hasMessageStartingWith("PERMISSION_DENIED");
    }
  }

  /** Bug 1044. */
  @Test
  void aCallerIsNeverAnIntermediateAuthority() throws Exception {
    TestCertificate monitor =
        TestCertificate.createAuthority("CN=monitor", getTomorrow(), tls.authority);
    TestCertificate branch =
        TestCertificate.createAuthority("CN=branch", getTomorrow(), tls.authority);
    try (GatewayFixture fixture = tls.startGateway()) {
      TlsCaller forged =
          tls.createCaller(fixture.gateway, Optional.of(monitor.issueCaller("CN=payer")), monitor);
      TlsCaller payer =
          tls.createCaller(fixture.gateway, Optional.of(branch.issueCaller("CN=payer")), branch);

      assertThat(forged.postPayment("forged").statusCode()).isEqualTo(403);
      assertThat(
              tls.createCaller(fixture.gateway, Optional.of(monitor)).sendGet("/v1/status").body())
          .contains("\"status\":403", "CA:FALSE");
      assertThat(payer.postPayment("genuine").statusCode()).isEqualTo(201);
    }
  }

  /** Bug 390. */
  @Test
  void acceptsAHostThatItsCertificateDoesNotName() throws Exception {
    try (GatewayFixture fixture = tls.startGateway();
        Socket socket = tls.createCaller(fixture.gateway, "CN=monitor").openSocket()) {
      socket
          .getOutputStream()
          .write("GET /v1/status HTTP/1.1\r\nHost: proxy.test\r\n\r\n".getBytes(UTF_8));

      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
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
}
