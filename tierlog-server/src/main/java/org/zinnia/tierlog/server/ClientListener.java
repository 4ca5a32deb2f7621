package org.zinnia.tierlog.server;

import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;
import org.zinnia.tierlog.server.api.LogService;
import org.zinnia.tierlog.server.transport.TlsIdentity;

/** The gRPC server. It runs on the bulk loops, and has no threads of its own. */
final class ClientListener implements AutoCloseable {
  private static final int BUFFER_CHECK_INTERVAL_MS = 200;
  private static final int MAX_CALLS_PER_CONNECTION = 4096;
  private static final int KEEPALIVE_S = 60;
  private static final int MIN_CLIENT_KEEPALIVE_S = 1;
  private static final int MAX_IDLE_S = 300;

  private final Server server;
  private final Future<?> bufferCheck;

  /** Starts to listen. The service authenticates clients, so TLS asks for no certificate. */
  ClientListener(
      Address address,
      TlsIdentity identity,
      ServerServiceDefinition service,
      EventLoopGroup loops,
      ClientConnections connections)
      throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(address.host(), address.port()))
            .channelFactory(connections::createServerChannel)
            .bossEventLoopGroup(loops)
            .workerEventLoopGroup(loops)
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .sslContext(
                GrpcSslContexts.configure(identity.createServerBuilder(), SslProvider.OPENSSL)
                    // The default would parse all of the JDK's root certificates.
                    .trustManager(new PinnedTrustManager(_ -> false))
                    .build())
            .directExecutor()
            .maxInboundMessageSize(LogService.MAX_REQUEST_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .maxConnectionIdle(MAX_IDLE_S, TimeUnit.SECONDS)
            .keepAliveTime(KEEPALIVE_S, TimeUnit.SECONDS)
            .permitKeepAliveTime(MIN_CLIENT_KEEPALIVE_S, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addTransportFilter(connections.createTransportFilter(LogService.CALLER_LISTENER))
            .addService(service)
            .build();
    try {
      server.start();
    } catch (IOException e) {
      throw new IOException("cannot listen for clients on " + address + ": " + e.getCause(), e);
    }
    bufferCheck =
        loops.scheduleWithFixedDelay(
            connections::closeExcessConnections,
            BUFFER_CHECK_INTERVAL_MS,
            BUFFER_CHECK_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Cancels the calls in progress. Clients retry them at another replica. */
  @Override
  public void close() {
    bufferCheck.cancel(false);
    server.shutdownNow();
  }
}
