package org.zinnia.tierlog.gateway.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.access.ServerTls;
import org.zinnia.tierlog.gateway.api.Admission;

/** The HTTP/1.1 server. */
public final class HttpListener implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 16_384;
  private static final int ACCEPT_QUEUE_SIZE = 4096;
  private static final int STOP_TIMEOUT_MS = 2000;

  /**
   * Between requests. Load balancers reuse a connection for up to 600 s, and a request fails if the
   * gateway closes it first.
   */
  private static final int IDLE_TIMEOUT_MS = 620_000;

  /** Held here because a logger keeps its level only while it is reachable. */
  private static final Logger JETTY_LOGGER = Logger.getLogger("org.eclipse.jetty");

  private final Server server;
  private final ServerConnector connector;

  public HttpListener(InetSocketAddress address, AccessControl access, Admission admission)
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
    configuration.setRequestHeaderSize(Admission.MAX_HEADER_BYTES);
    configuration.setIdleTimeout(Admission.TRANSFER_TIMEOUT.toMillis());
    // A proxy passes on its own client's Host, which the gateway's certificate need not name.
    configuration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    connector =
        new ServerConnector(
            server,
            access.getTls().map(HttpListener::createTlsFactory).orElse(null),
            new HttpConnectionFactory(configuration));
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    connector.setIdleTimeout(IDLE_TIMEOUT_MS);
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(MAX_CONNECTIONS, server));
    server.setHandler(new GracefulHandler(new HttpRouter(admission, access)));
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

  private static SslContextFactory.Server createTlsFactory(ServerTls tls) {
    SslContextFactory.Server factory =
        new SslContextFactory.Server() {
          @Override
          public SSLEngine newSSLEngine() {
            SSLEngine engine = tls.getContext().context().createSSLEngine();
            customize(engine);
            return engine;
          }

          @Override
          public SSLEngine newSSLEngine(String host, int port) {
            return newSSLEngine();
          }
        };
    factory.setSslContext(tls.getContext().context());
    factory.setNeedClientAuth(true);
    return factory;
  }
}
