package org.zinnia.tierlog.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.zinnia.tierlog.protocol.Checks;

/**
 * An instruction that has its identifier, but stays in the process until {@link #send}. The caller
 * records the retry token first, so no crash can leave an instruction in the log that its records
 * do not name. Thread-safe.
 *
 * <p>Later instructions of its stream wait until it is sent or closed.
 */
public final class PreparedSubmission implements AutoCloseable {
  private final RetryToken retryToken;
  private final CompletableFuture<Receipt> receipt;
  private final Consumer<Boolean> onDecided;
  private boolean isDecided;

  /** {@code onDecided} is called once, with whether the instruction is to be sent. */
  PreparedSubmission(
      RetryToken retryToken, CompletableFuture<Receipt> receipt, Consumer<Boolean> onDecided) {
    this.retryToken = retryToken;
    this.receipt = receipt;
    this.onDecided = onDecided;
  }

  public RetryToken getRetryToken() {
    return retryToken;
  }

  /**
   * Keeps sending the instruction until it is saved. The future is as in {@link Submission}.
   *
   * @throws IllegalStateException if it has been sent or closed
   */
  public synchronized CompletableFuture<Receipt> send() {
    Checks.checkState(!isDecided, "submission %s has already been sent or closed", retryToken);
    isDecided = true;
    onDecided.accept(true);
    return receipt;
  }

  /** Unless it has been sent, gives its identifier to an empty instruction, to leave no gap. */
  @Override
  public synchronized void close() {
    if (!isDecided) {
      isDecided = true;
      onDecided.accept(false);
    }
  }
}
