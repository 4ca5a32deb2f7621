package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * Limits the wait for a hardware security module. A client signs on the event loop that also runs
 * its timeouts, so none of those could end that wait. After one timeout, every call fails at once.
 */
final class TimedSigner implements Signer {
  private final Signer signer;
  private final Duration timeout;
  private @Nullable UncheckedIOException failure;

  TimedSigner(Signer signer, Duration timeout) {
    this.signer = signer;
    this.timeout = timeout;
  }

  @Override
  public Bytes getPublicKey() {
    return signer.getPublicKey();
  }

  @Override
  public synchronized Bytes sign(Bytes message) {
    if (failure == null) {
      try {
        // Another thread, because a call of the vendor's library cannot be interrupted.
        return CompletableFuture.supplyAsync(
                () -> signer.sign(message), task -> Thread.ofPlatform().daemon().start(task))
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof TimeoutException)) {
          throw e;
        }
        failure =
            new UncheckedIOException(
                new IOException(
                    "the HSM has not signed with the client key within %d ms"
                        .formatted(timeout.toMillis())));
      }
    }
    throw failure;
  }
}
