package org.zinnia.tierlog.gateway.writer;

import java.lang.System.Logger;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/** Checks periodically that the log commits, and accepts the gateway's key. Thread-safe. */
public final class LogProbe implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(LogProbe.class.getName());
  static final Duration INTERVAL = Duration.ofSeconds(2);

  /** The time within which a log that has its quorums commits, under the default parameters. */
  static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);

  private final Supplier<CompletableFuture<Void>> refreshFloor;
  private final BooleanSupplier isKeyRevoked;
  private final Supplier<Duration> timeout;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("gateway-probe").factory());
  private CompletableFuture<Void> refresh = CompletableFuture.completedFuture(null);
  private volatile @Nullable String failure;

  public LogProbe(
      Supplier<CompletableFuture<Void>> refreshFloor,
      BooleanSupplier isKeyRevoked,
      Supplier<Duration> timeout) {
    this.timeout = timeout;
    this.refreshFloor = refreshFloor;
    this.isKeyRevoked = isKeyRevoked;
    var _ =
        thread.scheduleWithFixedDelay(
            this::probeLog, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** A proof waits for the next block and the two that commit it. The fourth is slack. */
  public static Duration computeTimeout(Parameters parameters) {
    return Duration.ofMillis(
        Math.max(
            MIN_TIMEOUT.toMillis(),
            4L * (parameters.blockIntervalMs() + parameters.roundTripMs())));
  }

  Duration getTimeout() {
    return timeout.get();
  }

  /** Returns why the last probe failed, or empty if it succeeded. */
  public Optional<String> getFailure() {
    return Optional.ofNullable(failure);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void probeLog() {
    if (refresh.isDone()) {
      refresh = refreshFloor.get();
    }
    String result = null;
    Duration currentTimeout = getTimeout();
    try {
      refresh.get(currentTimeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      result =
          "no replica has proven a commit within %d s: the log has no quorum, is unreachable or rejects the client key"
              .formatted(currentTimeout.toSeconds());
    } catch (InterruptedException _) {
      return;
    }
    if (isKeyRevoked.getAsBoolean()) {
      result = "the client key has been revoked";
    }
    if (result == null && failure != null) {
      LOGGER.log(Logger.Level.INFO, "the log commits again");
    } else if (result != null && !result.equals(failure)) {
      LOGGER.log(Logger.Level.WARNING, "not ready: " + result);
    }
    failure = result;
  }
}
