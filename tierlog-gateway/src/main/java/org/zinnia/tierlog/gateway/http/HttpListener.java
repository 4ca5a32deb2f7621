package org.zinnia.tierlog.gateway.http;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.TlsFiles;

/** The HTTP/1.1 server. */
public final class HttpListener implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 16_384;
  private static final int ACCEPT_QUEUE_SIZE = 4096;
  private static final int IDLE_TIMEOUT_MS = 120_000;
  private static final int STOP_TIMEOUT_MS = 2000;

  /** Held here because a logger keeps its level only while it is reachable. */
  private static final Logger JETTY_LOGGER = Logger.getLogger("org.eclipse.jetty");

  private final Server server;
  private final ServerConnector connector;

  public HttpListener(InetSocketAddress address, @Nullable TlsFiles tls, Admission admission)
      throws IOException {
    JETTY_LOGGER.setLevel(Level.WARNING);
    QueuedThreadPool threads = new QueuedThreadPool();
    threads.setName("gateway-http");
    threads.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server = new Server(threads);
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    // Keys may hold any printable character. No path names a file, and each is decoded only once.
    configuration.setUriCompliance(UriCompliance.UNSAFE);
    // The cache takes 100 KiB for each connection, and an overloaded caller opens thousands.
    configuration.setHeaderCacheSize(0);
    connector =
        new ServerConnector(
            server,
            tls == null ? null : createTlsFactory(tls),
            new HttpConnectionFactory(configuration));
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    connector.setIdleTimeout(IDLE_TIMEOUT_MS);
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(MAX_CONNECTIONS, server));
    server.setHandler(new GracefulHandler(new HttpRouter(admission, tls == null)));
    server.setErrorHandler(Problem::handleServerError);
    server.setStopTimeout(STOP_TIMEOUT_MS);
    connector.open();
    try {
      server.start();
    } catch (Exception e) {
      throw new IOException("cannot serve HTTP on " + address + ": " + e.getMessage(), e);
    }
  }

  public int getPort() {
    return connector.getLocalPort();
  }

  /** Lets the requests in progress send their responses first. */
  @Override
  public void close() {
    try {
      server.stop();
    } catch (Exception e) {
      JETTY_LOGGER.warning("closed HTTP requests that were in progress: " + e);
    }
  }

  private static SslContextFactory.Server createTlsFactory(TlsFiles tls) throws IOException {
    JdkSslContext context =
        (JdkSslContext) tls.createContextBuilder().sslProvider(SslProvider.JDK).build();
    SslContextFactory.Server factory = new SslContextFactory.Server();
    factory.setSslContext(context.context());
    factory.setNeedClientAuth(true);
    return factory;
  }
}
