package org.zinnia.tierlog.gateway.api;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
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

  private record Request(List<String> messages, CompletableFuture<Void> completion) {}

  private interface Write {
    void runWrite() throws IOException;
  }

  private final Sink sink;
  private final CallerFiles files;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("gateway-audit").daemon().factory());
  private volatile @Nullable PendingWrite pendingWrite;

  /** Each line goes to {@code sink}, and to a synced file in {@code directory}. */
  public AuditLog(Sink sink, Path directory) {
    this.sink = sink;
    this.files = new CallerFiles(directory);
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

  /** Blocks until all of {@code messages} are durable, or throws {@link ApiException}. */
  void writeLines(List<String> messages, long deadlineNs) {
    Optional<String> stall = findStall();
    if (stall.isPresent()) {
      throw new ApiException(Kind.UNAVAILABLE, stall.get());
    }
    Request request = new Request(messages, new CompletableFuture<>());
    requests.add(request);
    try {
      executor.execute(this::writeQueuedRequests);
      ApiException.awaitResult(request.completion(), deadlineNs);
    } catch (RejectedExecutionException _) {
      throw new ApiException(Kind.UNAVAILABLE, "the gateway is stopping");
    } finally {
      if (request.completion().cancel(false)) {
        requests.remove(request);
      }
    }
  }

  /** One sync covers all requests that have arrived during the previous one. */
  private void writeQueuedRequests() {
    List<Request> group = new ArrayList<>();
    requests.drainTo(group);
    if (group.isEmpty()) {
      return;
    }
    List<String> messages = group.stream().flatMap(queued -> queued.messages().stream()).toList();
    try {
      for (String message : messages) {
        retryWrite("its log is blocked", () -> sink.writeLine(message));
      }
      retryWrite("the disk of --data does not answer", () -> files.appendLines(messages));
      group.forEach(queued -> queued.completion().complete(null));
    } catch (RuntimeException e) {
      group.forEach(queued -> queued.completion().completeExceptionally(e));
    }
  }

  /** Retries without a limit, since a gateway that is not ready gets no request that would. */
  private void retryWrite(String stallCause, Write write) {
    long startNs = System.nanoTime();
    pendingWrite = new PendingWrite(startNs, stallCause);
    while (true) {
      try {
        write.runWrite();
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
