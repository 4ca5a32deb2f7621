package org.zinnia.tierlog.gateway.api;

import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.access.ServerTls;
import org.zinnia.tierlog.gateway.payment.SubmitResult;

/**
 * What the gateway reports to its operators: metrics, and a log of failed requests. Thread-safe.
 */
public final class GatewayMetrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final Logger LOGGER = System.getLogger(GatewayMetrics.class.getName());
  private static final double MAX_LOGGED_FAILURES_PER_S = 5;

  private final RateLimiter logLimiter = RateLimiter.create(MAX_LOGGED_FAILURES_PER_S);
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram requestSeconds =
      Histogram.builder()
          .name("tierlog_gateway_request_seconds")
          .help("Duration of requests, by HTTP status or gRPC code.")
          .labelNames("operation", "status")
          .classicOnly()
          .withoutExemplars()
          .register(registry);
  private final Counter payments =
      Counter.builder()
          .name("tierlog_gateway_payments_total")
          .help("Payments answered to this gateway's callers.")
          .labelNames("status")
          .withoutExemplars()
          .register(registry);

  GatewayMetrics(Supplier<Optional<GatewayService>> service) {
    registerFlag(
        "tierlog_gateway_ready",
        "1 if /v1/status answers 200.",
        () -> service.get().filter(open -> open.findUnreadyReason().isEmpty()).isPresent());
    registerFlag(
        "tierlog_gateway_writer",
        "1 on the member's writer, 0 on a standby.",
        () -> service.get().filter(GatewayService::isWriter).isPresent());
  }

  /** Adds the metrics of the TLS and roles files. */
  public void registerAccess(AccessControl access) {
    registerFlag(
        "tierlog_gateway_reload_failed",
        "1 while a TLS or roles file is unusable.",
        access::hasReloadFailed);
    access.getTls().ifPresent(this::registerExpiries);
  }

  public void registerCheckpoints(BooleanSupplier hasFailed) {
    registerFlag(
        "tierlog_gateway_checkpoint_failed",
        "1 if the last checkpoint of the key table has failed or is overdue, or --checkpoints is missing.",
        hasFailed);
  }

  public void registerKeys(BooleanSupplier hasGap, BooleanSupplier isIncomplete) {
    registerFlag(
        "tierlog_gateway_table_incomplete",
        "1 while the key table cannot follow the log, because it lacks a record.",
        isIncomplete);
    registerFlag(
        "tierlog_gateway_key_gap",
        "1 while the key table lacks the keys of pruned records.",
        hasGap);
  }

  /** Records a request that began at {@code startNs} on {@link System#nanoTime}. */
  public void recordRequest(String operation, String status, long startNs) {
    requestSeconds.labelValues(operation, status).observe((System.nanoTime() - startNs) / 1e9);
  }

  /** Logs a request that failed through no fault of its caller. */
  void recordFailure(ApiException failure) {
    boolean isCallerError =
        failure.getKind() == ApiException.Kind.INVALID
            || failure.getKind() == ApiException.Kind.NOT_FOUND;
    if (!isCallerError && logLimiter.tryAcquire()) {
      LOGGER.log(Logger.Level.WARNING, "a request failed: " + failure.getMessage());
    }
  }

  void recordResults(List<SubmitResult> results) {
    for (SubmitResult.Status status : SubmitResult.Status.values()) {
      payments
          .labelValues(status.name().toLowerCase(Locale.ROOT))
          .inc(results.stream().filter(result -> result.status() == status).count());
    }
  }

  public byte[] formatText() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private void registerExpiries(ServerTls tls) {
    GaugeWithCallback.builder()
        .name("tierlog_gateway_tls_expiry_timestamp_seconds")
        .help("Unix time at which the loaded TLS file becomes unusable.")
        .labelNames("file")
        .callback(
            callback -> {
              callback.call((double) tls.getCertificateExpiry().getEpochSecond(), "certificate");
              callback.call((double) tls.getAuthorityExpiry().getEpochSecond(), "client_ca");
            })
        .register(registry);
  }

  private void registerFlag(String name, String help, BooleanSupplier flag) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(callback -> callback.call(flag.getAsBoolean() ? 1 : 0))
        .register(registry);
  }
}
