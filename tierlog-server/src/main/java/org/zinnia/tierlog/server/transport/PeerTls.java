package org.zinnia.tierlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;

/**
 * Mutual TLS between replicas, which are identified by the bytes of their certificates, and a
 * member's observer also by the id in its {@link Hello}. Thread-safe.
 */
final class PeerTls {
  private final int self;
  private volatile Map<Bytes, List<Integer>> peersByCertificate = Map.of();
  private volatile Contexts contexts;

  private record Contexts(SslContext server, SslContext client) {}

  /** Trusts no peer until {@link #setPeers}. */
  PeerTls(TlsIdentity identity, int self) throws SSLException {
    this.self = self;
    this.contexts = createContexts(identity);
  }

  /**
   * Pins the certificates of the other members and observers of {@code configuration}, for later
   * handshakes.
   */
  void setPeers(Configuration configuration) {
    peersByCertificate =
        configuration.listNodes().stream()
            .filter(member -> member != configuration.getNodeId(self))
            .collect(
                Collectors.groupingBy(member -> configuration.getMember(member).tlsCertificate()));
  }

  int getSelf() {
    return self;
  }

  /** Presents {@code identity} in later handshakes. */
  void setIdentity(TlsIdentity identity) throws SSLException {
    contexts = createContexts(identity);
  }

  private Contexts createContexts(TlsIdentity identity) throws SSLException {
    PinnedTrustManager certificates =
        new PinnedTrustManager(certificate -> peersByCertificate.containsKey(certificate));
    return new Contexts(
        identity
            .createServerBuilder()
            .trustManager(certificates)
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        identity
            .createClientBuilder()
            .trustManager(certificates)
            .endpointIdentificationAlgorithm(null)
            .build());
  }

  SslHandler createServerHandler(Channel channel) {
    return createHandler(contexts.server(), channel);
  }

  SslHandler createClientHandler(Channel channel) {
    return createHandler(contexts.client(), channel);
  }

  /** Returns the node at the other end of an accepted channel, which has sent {@code hello}. */
  int identifyPeer(Channel channel, Hello hello) throws CertificateException {
    List<Integer> peers = listPeers(channel);
    return peers.stream()
        .filter(peer -> Hello.selectId(peer) == hello.senderId())
        .findFirst()
        .orElseThrow(
            () ->
                new DecodeException(
                    "sender's observer id is %d, but its TLS certificate is listed for %s"
                        .formatted(hello.senderId(), peers)));
  }

  /** Rejects a dialled channel whose TLS certificate is not that of {@code peer}. */
  void checkPeer(Channel channel, int peer) throws CertificateException {
    List<Integer> peers = listPeers(channel);
    if (!peers.contains(peer)) {
      Hello.checkField("member at that address", peers.getFirst(), peer);
    }
  }

  private List<Integer> listPeers(Channel channel) throws CertificateException {
    List<Integer> peers = peersByCertificate.get(readCertificate(channel));
    if (peers == null) {
      throw new CertificateException("the peer's TLS certificate has been revoked");
    }
    return peers;
  }

  /** Returns the peer's certificate on a channel whose TLS handshake has succeeded. */
  static Bytes readCertificate(Channel channel) {
    SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
    try {
      return Bytes.wrap(session.getPeerCertificates()[0].getEncoded());
    } catch (CertificateException | SSLException e) {
      throw new DecodeException("the peer has no valid TLS certificate: " + e);
    }
  }

  /**
   * Closes the socket without a TLS close_notify, which would wait for a stalled peer. The length
   * prefixes already reveal a truncated frame.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
  static void closeChannel(Channel channel) {
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    (tls == null ? channel : tls).close();
  }

  private static SslHandler createHandler(SslContext context, Channel channel) {
    SslHandler handler = context.newHandler(channel.alloc());
    // The transport has one timeout for TLS and the hello together.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }
}
