package org.zinnia.tierlog.cli;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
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
        return callHsm(() -> signer.sign(message), timeout);
      } catch (IOException e) {
        failure = new UncheckedIOException(e);
      }
    }
    throw failure;
  }

  /** Runs {@code opener}, which logs in to the HSM and signs, under the same timeout. */
  static TimedSigner openSigner(Callable<Signer> opener, Duration timeout) throws IOException {
    return new TimedSigner(callHsm(opener, timeout), timeout);
  }

  /** Uses another thread, because a call of the vendor's library cannot be interrupted. */
  private static <T> T callHsm(Callable<T> call, Duration timeout) throws IOException {
    FutureTask<T> task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().start(task);
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task, timeout));
    } catch (TimeoutException _) {
      throw new IOException(
          "the HSM has not signed with the client key within %d ms".formatted(timeout.toMillis()));
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    }
  }
}
