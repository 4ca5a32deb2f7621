package org.zinnia.tierlog.gateway.grpc;

import io.grpc.ServerInterceptors;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.TlsFiles;
import org.zinnia.tierlog.gateway.writer.BoundedServer;

/** The gRPC server. */
public final class GrpcListener implements AutoCloseable {
  private static final int MAX_CALLS_PER_CONNECTION = 4096;
  private static final int MAX_CONNECTIONS = 4096;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private final BoundedServer server;

  public GrpcListener(InetSocketAddress address, @Nullable TlsFiles tls, Admission admission)
      throws IOException {
    UploadAdmission uploads = new UploadAdmission(admission);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .maxInboundMessageSize(Admission.MAX_REQUEST_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .addStreamTracerFactory(uploads)
            .intercept(uploads)
            .addService(
                ServerInterceptors.useInputStreamMessages(new GrpcApi(admission).bindService()));
    if (tls != null) {
      builder.sslContext(GrpcSslContexts.configure(tls.createContextBuilder()).build());
    }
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
