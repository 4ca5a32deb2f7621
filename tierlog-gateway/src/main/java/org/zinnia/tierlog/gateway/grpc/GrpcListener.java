package org.zinnia.tierlog.gateway.grpc;

import io.grpc.Server;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.TlsFiles;

/** The gRPC server. */
public final class GrpcListener implements AutoCloseable {
  private static final int MAX_CALLS_PER_CONNECTION = 4096;
  private static final int KEEP_ALIVE_S = 60;
  private static final int STOP_TIMEOUT_S = 2;

  private final Server server;

  public GrpcListener(InetSocketAddress address, @Nullable TlsFiles tls, Admission admission)
      throws IOException {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .executor(Executors.newVirtualThreadPerTaskExecutor())
            .maxInboundMessageSize(Admission.MAX_REQUEST_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .keepAliveTime(KEEP_ALIVE_S, TimeUnit.SECONDS)
            .addService(new GrpcApi(admission));
    if (tls != null) {
      builder.sslContext(GrpcSslContexts.configure(tls.createContextBuilder()).build());
    }
    server = builder.build().start();
  }

  public int getPort() {
    return server.getPort();
  }

  /** Lets the calls in progress send their responses first. */
  @Override
  public void close() {
    try {
      server.shutdown().awaitTermination(STOP_TIMEOUT_S, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    server.shutdownNow();
  }
}
