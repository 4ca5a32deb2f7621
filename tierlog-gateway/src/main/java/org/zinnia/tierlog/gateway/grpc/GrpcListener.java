package org.zinnia.tierlog.gateway.grpc;

import io.grpc.ServerInterceptors;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.writer.BoundedServer;

/** The gRPC server. */
public final class GrpcListener implements AutoCloseable {
  private static final int MAX_CALLS_PER_CONNECTION = 4096;
  private static final int MAX_CONNECTIONS = 4096;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  /** By default gRPC disconnects a client or proxy that pings more often than every 5 minutes. */
  private static final int MIN_PING_INTERVAL_MS = 100;

  private final BoundedServer server;

  public GrpcListener(InetSocketAddress address, AccessControl access, Admission admission)
      throws IOException {
    UploadAdmission uploads = new UploadAdmission(admission);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .maxInboundMessageSize(Admission.MAX_REQUEST_BYTES)
            .maxInboundMetadataSize(Admission.MAX_HEADER_BYTES)
            .permitKeepAliveTime(MIN_PING_INTERVAL_MS, TimeUnit.MILLISECONDS)
            .permitKeepAliveWithoutCalls(true)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .addStreamTracerFactory(uploads)
            .intercept(uploads)
            // The last interceptor runs first.
            .intercept(new CallerInterceptor(access, admission.getMetrics()))
            .addService(
                ServerInterceptors.useInputStreamMessages(new GrpcApi(admission).bindService()));
    access.getTls().map(CurrentSslContext::new).ifPresent(builder::sslContext);
    server = new BoundedServer(builder, MAX_CONNECTIONS);
  }

  public int getPort() {
    return server.getPort();
  }

  /** Lets the calls in progress send their responses first. */
  @Override
  public void close() {
    server.stopServer(STOP_TIMEOUT);
  }
}
