package org.zinnia.tierlog.server.monitoring;

import com.sun.net.httpserver.HttpExchange;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Address;

/**
 * Serves {@code /metrics}, {@code /livez}, {@code /servingz} and {@code /readyz}. It outlives each
 * replica of its process, so it answers while the store is being opened or repaired. Thread-safe.
 */
public final class MonitoringServer implements AutoCloseable {
  private static final String MAX_CONNECTIONS = "64";
  private static final String MAX_REQUEST_S = "10";

  /** Includes the handler's time, so it exceeds any {@link HealthChecks#computeCommitTimeoutMs}. */
  private static final String MAX_RESPONSE_S = "75";

  private final HTTPServer server;
  private final DurationHistograms histograms;
  private volatile @Nullable MonitoredReplica replica;

  /** Starts to listen. */
  public MonitoringServer(Address address, int member, Path dataDirectory) throws IOException {
    // The JDK's HTTP server takes its bounds only from system properties.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", MAX_CONNECTIONS);
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", MAX_REQUEST_S);
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", MAX_RESPONSE_S);
    PrometheusRegistry registry = new PrometheusRegistry();
    histograms = new DurationHistograms(registry);
    ReplicaMetrics.registerMetrics(registry, () -> replica, member, dataDirectory);
    try {
      server =
          HTTPServer.builder()
              .inetAddress(InetAddress.getByName(address.host()))
              .port(address.port())
              .registry(registry)
              .executorService(Executors.newVirtualThreadPerTaskExecutor())
              .registerHealthHandler(false)
              .defaultHandler(this::handleHealthRequest)
              .buildAndStart();
    } catch (IOException e) {
      throw new IOException("cannot listen for monitoring on " + address + ": " + e, e);
    }
  }

  /** Sets the running replica, or null while there is none. */
  public void setReplica(@Nullable MonitoredReplica replica) {
    this.replica = replica;
    if (replica != null) {
      replica.recordDurations(histograms);
    }
  }

  @Override
  public void close() {
    server.close();
  }

  private void handleHealthRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/livez" -> sendCheck(exchange, HealthChecks.checkLiveness(replica));
        case "/servingz" ->
            sendCheck(exchange, HealthChecks.checkService(replica, HealthChecks.getMonotonicMs()));
        case "/readyz" ->
            sendCheck(
                exchange,
                HealthChecks.confirmReadiness(
                    replica,
                    !Objects.equals(exchange.getRequestURI().getQuery(), "exclude=history")));
        default -> sendText(exchange, 404, "expected /metrics, /livez, /servingz or /readyz");
      }
    }
  }

  private static void sendCheck(HttpExchange exchange, Optional<String> failure)
      throws IOException {
    sendText(exchange, failure.isEmpty() ? 200 : 503, failure.orElse("ok"));
  }

  private static void sendText(HttpExchange exchange, int statusCode, String text)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(statusCode, -1);
      return;
    }
    byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(statusCode, body.length);
    exchange.getResponseBody().write(body);
  }
}
