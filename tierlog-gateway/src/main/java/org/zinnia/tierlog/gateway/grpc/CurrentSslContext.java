package org.zinnia.tierlog.gateway.grpc;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;
import org.zinnia.tierlog.gateway.access.ServerTls;

/**
 * Gives each new connection the latest certificates. gRPC takes one context for a server's life.
 */
final class CurrentSslContext extends SslContext {
  private final ServerTls tls;

  CurrentSslContext(ServerTls tls) {
    this.tls = tls;
  }

  @Override
  public boolean isClient() {
    return false;
  }

  @Override
  public List<String> cipherSuites() {
    return tls.getContext().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // gRPC reads the protocols from it.
  public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return tls.getContext().applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return tls.getContext().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return tls.getContext().newEngine(allocator, peerHost, peerPort);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return tls.getContext().sessionContext();
  }
}
