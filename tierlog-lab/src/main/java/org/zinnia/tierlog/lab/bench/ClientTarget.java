package org.zinnia.tierlog.lab.bench;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BufferFullException;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Submits through the SDK, which batches, signs, resends, fails over and verifies each receipt. */
record ClientTarget(Map<Integer, TierlogClient> clientsByMember) implements LoadTarget {
  @Override
  public @Nullable Accepted submitInstruction(int member, Bytes payload) {
    return getClient(member)
        .trySubmit(payload.markForLedger())
        .map(
            submission ->
                new Accepted(
                    submission.retryToken(), submission.receipt().thenApply(Receipt::getIndex)))
        .orElse(null);
  }

  @Override
  public @Nullable Accepted retryInstruction(RetryToken token, Bytes payload) {
    CompletableFuture<Receipt> receipt = getClient(token.id().member()).retry(token, payload);
    return receipt.isCompletedExceptionally()
            && receipt.exceptionNow() instanceof BufferFullException
        ? null
        : new Accepted(token, receipt.thenApply(Receipt::getIndex));
  }

  CompletableFuture<?> readOutcomes(int member, List<Long> indexes) {
    return getClient(member).getOutcomeCodes(indexes);
  }

  TierlogClient getClient(int member) {
    return Objects.requireNonNull(clientsByMember.get(member));
  }
}
