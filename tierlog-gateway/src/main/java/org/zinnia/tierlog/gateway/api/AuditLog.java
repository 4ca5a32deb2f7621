package org.zinnia.tierlog.gateway.api;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.api.ApiException.Kind;

/**
 * Writes the lines without which no payment may be submitted. It uses a thread of its own, because
 * a blocked write cannot be interrupted. Thread-safe.
 */
public final class AuditLog implements AutoCloseable {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** The destination of the lines. */
  public interface Sink {
    /** Returns only once {@code message} has left this process. */
    void writeLine(String message) throws IOException;
  }

  private record PendingWrite(long startNs, String cause) {}

  private final Sink sink;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("gateway-audit").daemon().factory());
  private volatile @Nullable PendingWrite pendingWrite;

  public AuditLog(Sink sink) {
    this.sink = sink;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** Returns why new payments are refused, or empty if they are not. */
  Optional<String> findStall() {
    return Optional.ofNullable(pendingWrite)
        .filter(write -> System.nanoTime() - write.startNs() > STALL_TIMEOUT.toNanos())
        .map(write -> "the gateway cannot log who pays: " + write.cause());
  }

  /** Blocks until all of {@code messages} are written, or throws {@link ApiException}. */
  void writeLines(List<String> messages, long deadlineNs) {
    Optional<String> stall = findStall();
    if (stall.isPresent()) {
      throw new ApiException(Kind.UNAVAILABLE, stall.get());
    }
    CompletableFuture<Void> completion;
    try {
      completion = CompletableFuture.runAsync(() -> messages.forEach(this::writeLine), executor);
    } catch (RejectedExecutionException _) {
      throw new ApiException(Kind.UNAVAILABLE, "the gateway is stopping");
    }
    try {
      ApiException.awaitResult(completion, deadlineNs);
    } finally {
      completion.cancel(false);
    }
  }

  /** Retries without a limit, since a gateway that is not ready gets no request that would. */
  private void writeLine(String message) {
    long startNs = System.nanoTime();
    pendingWrite = new PendingWrite(startNs, "its log is blocked");
    while (true) {
      try {
        sink.writeLine(message);
        pendingWrite = null;
        return;
      } catch (IOException e) {
        pendingWrite = new PendingWrite(startNs, String.valueOf(e.getMessage()));
      }
      try {
        Thread.sleep(RETRY_DELAY);
      } catch (InterruptedException _) {
        throw new ApiException(Kind.UNAVAILABLE, "the gateway is stopping");
      }
    }
  }
}
