package org.zinnia.tierlog.client;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * Fails the reads of an event loop that a signer blocks, since their own timeouts run on that loop.
 * Thread-safe.
 */
final class SigningMonitor {
  private static final long NOT_SIGNING = Long.MAX_VALUE;

  private final EventExecutor loop;
  private volatile long signingStartMs = NOT_SIGNING;

  SigningMonitor(EventExecutor loop) {
    this.loop = loop;
  }

  /** Returns {@code key} with its calls on the event loop monitored. */
  Signer wrapSigner(Signer key) {
    return new Signer() {
      @Override
      public Bytes getPublicKey() {
        return key.getPublicKey();
      }

      @Override
      public Bytes sign(Bytes message) {
        if (!loop.inEventLoop()) {
          return key.sign(message);
        }
        signingStartMs = ClusterAccess.getNowMs();
        try {
          return key.sign(message);
        } finally {
          signingStartMs = NOT_SIGNING;
        }
      }
    };
  }

  /** Fails {@code read} once both it and a single signature have lasted {@code timeoutMs}. */
  void monitorRead(CompletableFuture<?> read, long timeoutMs) {
    scheduleCheck(read, timeoutMs, timeoutMs);
  }

  private void scheduleCheck(CompletableFuture<?> read, long timeoutMs, long delayMs) {
    CompletableFuture<Boolean> timer =
        new CompletableFuture<Boolean>().completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS);
    var _ = read.whenComplete((_, _) -> timer.complete(false));
    var _ =
        timer.thenAccept(
            hasExpired -> {
              if (hasExpired && !loop.isTerminated()) {
                checkRead(read, timeoutMs);
              }
            });
  }

  private void checkRead(CompletableFuture<?> read, long timeoutMs) {
    long nowMs = ClusterAccess.getNowMs();
    long signingMs = nowMs - Math.min(signingStartMs, nowMs);
    if (signingMs < timeoutMs) {
      scheduleCheck(read, timeoutMs, timeoutMs - signingMs);
      return;
    }
    TierlogException error =
        new TierlogException(
            "the HSM has not signed with the client key within %d ms".formatted(timeoutMs));
    // The caller's callbacks must not block the JVM's timer thread.
    Thread.startVirtualThread(() -> read.completeExceptionally(new CompletionException(error)));
  }
}
