package org.zinnia.tierlog.gateway.writer;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.zinnia.tierlog.client.listener.InboundConnections;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The server that standbys call. It needs no configured certificate: the log pins a self-signed
 * one, and each caller proves that it holds a client key of the member.
 */
final class PeerListener implements ServerInterceptor, AutoCloseable {
  static final int MAX_CONNECTIONS = 256;

  /** Twice the requests that a standby admits, so that its pings never queue behind them. */
  private static final int MAX_CALLS_PER_CONNECTION = 32_768;

  private final MemberIdentity identity;
  private final Hash certificateHash;
  private final String host;
  private final BoundedServer server;

  PeerListener(InetSocketAddress address, MemberIdentity identity, PeerService service)
      throws IOException {
    this.identity = identity;
    this.host =
        address.getAddress().isAnyLocalAddress()
            ? InetAddress.getLocalHost().getHostAddress()
            : selectUriHost(address);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      X509Certificate certificate = createCertificate(keys);
      certificateHash = Hash.compute(Bytes.wrap(certificate.getEncoded()));
      server =
          new BoundedServer(
              NettyServerBuilder.forAddress(address)
                  .sslContext(
                      GrpcSslContexts.configure(
                              SslContextBuilder.forServer(keys.getPrivate(), certificate))
                          .protocols("TLSv1.3")
                          .build())
                  .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                  .maxInboundMessageSize(PeerMessages.MAX_MESSAGE_BYTES)
                  .addService(service)
                  .intercept(this),
              MAX_CONNECTIONS);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new AssertionError("every Java platform provides P-256 and SHA256withECDSA", e);
    }
  }

  Announcement createAnnouncement(int instance) {
    return new Announcement(instance, new Address(host, server.getPort()), certificateHash);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    byte[] token = headers.get(PeerMessages.TOKEN_KEY);
    if (token != null && identity.verifyToken(Bytes.wrap(token), certificateHash)) {
      Optional.ofNullable(call.getAttributes().get(BoundedServer.CALLER_LISTENER))
          .ifPresent(listener -> listener.accept(identity.member()));
      return next.startCall(call, headers);
    }
    call.close(
        Status.UNAUTHENTICATED.withDescription(
            "the token is not signed by a client key of member " + identity.member()),
        new Metadata());
    // A stranger could otherwise keep the state of many refused calls alive.
    Optional.ofNullable(call.getAttributes().get(InboundConnections.CLOSE_ACTION))
        .ifPresent(Runnable::run);
    return new ServerCall.Listener<>() {};
  }

  @Override
  public void close() {
    server.stopServer(Duration.ZERO);
  }

  /** gRPC cannot connect to a name that a URI cannot hold, such as one with an underscore. */
  private static String selectUriHost(InetSocketAddress address) {
    return new Address(address.getHostString(), 1).hasUriHost()
        ? address.getHostString()
        : address.getAddress().getHostAddress();
  }

  private static X509Certificate createCertificate(KeyPair keys)
      throws GeneralSecurityException, OperatorCreationException {
    X500Name name = new X500Name("CN=tierlog gateway");
    Date unusedDate = Date.from(Instant.EPOCH);
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    name, BigInteger.ONE, unusedDate, unusedDate, name, keys.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
  }
}
