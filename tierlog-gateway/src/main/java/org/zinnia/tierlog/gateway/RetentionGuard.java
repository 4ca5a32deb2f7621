package org.zinnia.tierlog.gateway;

import java.lang.System.Logger;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Stops a gateway that has no checkpoint directory before the log is pruned, after which its one
 * disk would hold the only copy of the member's keys.
 */
final class RetentionGuard implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(RetentionGuard.class.getName());
  private static final String CAUSE =
      "the log has a retention period or has had one, so this gateway needs --checkpoints DIR on another disk than --data";

  private final Supplier<Optional<Duration>> retention;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  /** Since when, on {@link System#nanoTime}, the log has had a retention period. */
  private volatile OptionalLong unsafeSinceNs = OptionalLong.empty();

  /** Throws {@link IllegalArgumentException} if the log already has a retention period. */
  RetentionGuard(Supplier<Optional<Duration>> retention) {
    Checks.checkArgument(retention.get().isEmpty(), CAUSE);
    this.retention = retention;
    var _ = thread.scheduleWithFixedDelay(this::checkRetention, 1, 1, TimeUnit.SECONDS);
  }

  boolean isUnsafe() {
    return unsafeSinceNs.isPresent();
  }

  /** Fails with an {@link IllegalArgumentException} when the gateway must stop. */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** A first period prunes nothing for its whole length, so the operator gets half of it. */
  private void checkRetention() {
    Duration delay = retention.get().map(period -> period.dividedBy(2)).orElse(null);
    if (delay == null) {
      return;
    }
    if (unsafeSinceNs.isEmpty()) {
      unsafeSinceNs = OptionalLong.of(System.nanoTime());
      LOGGER.log(
          Logger.Level.ERROR, CAUSE + "; without it, it exits in " + delay.toSeconds() + " s");
    } else if (Duration.ofNanos(System.nanoTime() - unsafeSinceNs.getAsLong()).compareTo(delay)
        >= 0) {
      termination.completeExceptionally(new IllegalArgumentException(CAUSE));
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
