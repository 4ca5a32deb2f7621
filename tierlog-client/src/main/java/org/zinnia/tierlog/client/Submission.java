package org.zinnia.tierlog.client;

import java.util.concurrent.CompletableFuture;

/**
 * An instruction that a client has accepted. With {@code retryToken}, a caller can {@link
 * TierlogClient#retry retry} it without the risk of ordering it twice.
 *
 * @param receipt has no timeout. It fails only with a {@link ConflictException}, a {@link
 *     RevokedException} or a {@link PrunedHistoryException}, or when the client closes.
 */
public record Submission(RetryToken retryToken, CompletableFuture<Receipt> receipt) {
  public InstructionId id() {
    return retryToken.id();
  }
}
