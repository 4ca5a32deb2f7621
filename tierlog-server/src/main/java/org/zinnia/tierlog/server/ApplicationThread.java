package org.zinnia.tierlog.server;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.execution.ApplicationFailedException;
import org.zinnia.tierlog.execution.BlockRunner;
import org.zinnia.tierlog.execution.ExecutionFailure;

/**
 * Runs an application's code on a thread that can be abandoned, since Java cannot end a loop. A
 * slow block is only reported: if it ever returns, its result is that of every other replica.
 */
final class ApplicationThread implements BlockRunner, AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final System.Logger LOGGER = System.getLogger(ReplicaServer.class.getName());

  private final Lifecycle lifecycle;
  private ExecutorService executor = Executors.newSingleThreadExecutor(this::createThread);
  private volatile @Nullable Thread thread;
  private volatile @Nullable String fault;

  ApplicationThread(Lifecycle lifecycle) {
    this.lifecycle = lifecycle;
  }

  /** Returns a message while a block has exceeded {@link #TIMEOUT}. Any thread may call it. */
  Optional<String> findFault() {
    return Optional.ofNullable(fault);
  }

  private Thread createThread(Runnable task) {
    Thread created = Thread.ofPlatform().name("application").daemon().unstarted(task);
    thread = created;
    return created;
  }

  @Override
  public void runBlock(long height, Runnable task, BooleanSupplier isObsolete) {
    Future<?> result = executor.submit(task);
    try {
      // Counting polls leaves out a pause of the whole process.
      for (long pollCount = 1; !waitForResult(result); pollCount++) {
        if (!lifecycle.isRunning() || isObsolete.getAsBoolean()) {
          executor.shutdown();
          executor = Executors.newSingleThreadExecutor(this::createThread);
          if (fault != null && lifecycle.isRunning()) {
            LOGGER.log(
                System.Logger.Level.WARNING,
                "abandoned the application's thread at height "
                    + height
                    + "; it may use a core until the replica restarts");
          }
          throw new ApplicationFailedException("the block was abandoned", null);
        }
        if (pollCount == TIMEOUT.dividedBy(POLL_INTERVAL)) {
          reportTimeout(height);
        }
      }
    } finally {
      fault = null;
    }
  }

  private void reportTimeout(long height) {
    ApplicationFailedException timeout =
        new ApplicationFailedException(
            "the application has not returned within " + TIMEOUT.toSeconds() + " s", null);
    timeout.setStackTrace(Objects.requireNonNull(thread).getStackTrace());
    fault = new ExecutionFailure(height, timeout).formatMessage();
    LOGGER.log(System.Logger.Level.ERROR, fault, timeout);
  }

  private static boolean waitForResult(Future<?> result) {
    try {
      result.get(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      // Only an application can throw an undeclared checked exception.
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new ApplicationFailedException(String.valueOf(e.getCause()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the execution thread was interrupted", e);
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
