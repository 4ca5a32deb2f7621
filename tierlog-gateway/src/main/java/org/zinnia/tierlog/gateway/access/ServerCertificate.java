package org.zinnia.tierlog.gateway.access;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.grpc.netty.GrpcSslContexts;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.PrivateKey;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.zinnia.tierlog.protocol.Checks;

/** The gateway's certificate chain and its private key. */
record ServerCertificate(PemFile file, List<X509Certificate> chain, PrivateKey key) {
  /** A handshake takes two round trips, or three if the server asks for another key share. */
  private static final int MAX_HANDSHAKE_ROUND_TRIPS = 4;

  /** OpenSSL accepts any of digitalSignature, keyEncipherment and keyAgreement. */
  private static final List<Integer> SERVER_KEY_USAGE_BITS = List.of(0, 2, 4);

  /** Throws {@link IllegalArgumentException} if no caller could complete a handshake. */
  static ServerCertificate readFiles(TlsFiles files) throws IOException {
    PemFile file = new PemFile("--tls-cert", files.certificateChain());
    PemFile keyFile = new PemFile("--tls-key", files.privateKey());
    var certificate =
        new ServerCertificate(file, file.readCertificates(), keyFile.readPrivateKey());
    Optional<String> failure = certificate.findFailure();
    Checks.checkArgument(failure.isEmpty(), "%s", failure.orElse(""));
    try {
      certificate.checkUsage();
      certificate.runHandshake();
    } catch (CertificateParsingException | SSLException | RuntimeException e) {
      throw new IllegalArgumentException(
          "%s is not a server's certificate for %s, because a TLS handshake fails: %s"
              .formatted(file, keyFile, Throwables.getRootCause(e).getMessage()),
          e);
    }
    return certificate;
  }

  static boolean allowsPurpose(X509Certificate certificate, KeyPurposeId purpose)
      throws CertificateParsingException {
    List<String> usages = certificate.getExtendedKeyUsage();
    return usages == null
        || usages.contains(purpose.getId())
        || usages.contains(KeyPurposeId.anyExtendedKeyUsage.getId());
  }

  Optional<String> findFailure() {
    return chain.stream()
        .flatMap(certificate -> file.findValidityError(certificate).stream())
        .findFirst();
  }

  Instant getExpiry() {
    return Collections.min(Lists.transform(chain, X509Certificate::getNotAfter)).toInstant();
  }

  /** The JDK's provider serves both listeners, so that they accept the same kinds of key. */
  SslContextBuilder createContextBuilder() {
    return GrpcSslContexts.configure(SslContextBuilder.forServer(key, chain), SslProvider.JDK);
  }

  @Override
  public String toString() {
    return file.toString();
  }

  private void checkUsage() throws CertificateParsingException {
    Checks.checkArgument(
        allowsPurpose(chain.getFirst(), KeyPurposeId.id_kp_serverAuth),
        "its extended key usage lacks serverAuth");
    boolean[] keyUsage = chain.getFirst().getKeyUsage();
    Checks.checkArgument(
        keyUsage == null || SERVER_KEY_USAGE_BITS.stream().anyMatch(bit -> keyUsage[bit]),
        "its key usage lacks digitalSignature");
  }

  /** Connects a client that trusts the certificate, in memory, which checks any kind of key. */
  private void runHandshake() throws SSLException {
    SslContext clientContext =
        GrpcSslContexts.configure(SslContextBuilder.forClient(), SslProvider.JDK)
            .trustManager(chain.getFirst())
            .endpointIdentificationAlgorithm(null)
            .build();
    SslHandler clientHandler = clientContext.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server =
        new EmbeddedChannel(createContextBuilder().build().newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    try {
      for (int i = 0; i < MAX_HANDSHAKE_ROUND_TRIPS; i++) {
        transferBytes(client, server);
        transferBytes(server, client);
      }
      if (!clientHandler.handshakeFuture().isSuccess()) {
        throw new SSLException("it did not complete", clientHandler.handshakeFuture().cause());
      }
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void transferBytes(EmbeddedChannel source, EmbeddedChannel destination) {
    for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      destination.writeInbound(bytes);
    }
  }
}
