package org.zinnia.tierlog.server;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.zinnia.tierlog.storage.TieredDisk;

/**
 * Makes an archive that hangs one that fails. While a read is overdue, all others fail at once, so
 * a hung mount holds no thread of the replica for longer than one timeout. Thread-safe.
 */
final class TimedArchiveReads implements TieredDisk.ReadRunner {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("archive-read").daemon().factory());

  private final Duration timeout;
  private final AtomicInteger overdueCount = new AtomicInteger();

  TimedArchiveReads(Duration timeout) {
    this.timeout = timeout;
  }

  @Override
  public <T> T runRead(Supplier<T> read) {
    if (overdueCount.get() == 0) {
      CompletableFuture<T> result = CompletableFuture.supplyAsync(read, THREADS);
      try {
        return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(result, timeout));
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      } catch (TimeoutException _) {
        overdueCount.incrementAndGet();
        var _ = result.whenComplete((_, _) -> overdueCount.decrementAndGet());
      }
    }
    String message = "a read has taken more than " + timeout.toMillis() + " ms";
    throw new UncheckedIOException(message, new IOException(message));
  }
}
