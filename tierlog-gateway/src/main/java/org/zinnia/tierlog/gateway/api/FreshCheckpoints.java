package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;

/** Shares proofs of freshness among concurrent requests. It blocks. Thread-safe. */
final class FreshCheckpoints {
  private record Refresh(long startNs, CompletableFuture<Checkpoint> checkpoint) {}

  private final TierlogClient client;
  private @Nullable Refresh latest;

  FreshCheckpoints(TierlogClient client) {
    this.client = client;
  }

  /**
   * Returns a checkpoint that was committed after {@code minTimeNs} on {@link System#nanoTime}. The
   * process then knows every governance record before it.
   */
  Checkpoint fetchCheckpoint(long minTimeNs, long deadlineNs) {
    while (true) {
      Refresh refresh = findOrStartRefresh(minTimeNs);
      if (refresh.startNs() - minTimeNs >= 0) {
        return awaitResult(refresh.checkpoint(), deadlineNs);
      }
      awaitResult(refresh.checkpoint().handle((_, _) -> true), deadlineNs);
    }
  }

  private synchronized Refresh findOrStartRefresh(long minTimeNs) {
    if (latest == null
        || latest.checkpoint().isCompletedExceptionally()
        || (latest.checkpoint().isDone() && latest.startNs() - minTimeNs < 0)) {
      latest = new Refresh(System.nanoTime(), client.refreshFloor());
    }
    return latest;
  }
}
