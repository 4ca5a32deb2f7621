package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.writer.CoalescedRead;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;

/** Keeps the process's view of the governance records current. It blocks. Thread-safe. */
final class FreshCheckpoints {
  private record Refresh(long startNs, Checkpoint checkpoint) {}

  private final CoalescedRead<Checkpoint> refreshes;
  private volatile @Nullable Refresh lastRefresh;

  FreshCheckpoints(CoalescedRead<Checkpoint> refreshes) {
    this.refreshes = refreshes;
  }

  /** Returns a checkpoint that was committed after this call. */
  Checkpoint fetchCheckpoint(long deadlineNs) {
    long startNs = System.nanoTime();
    Checkpoint checkpoint = awaitResult(refreshes.requestRead(), deadlineNs);
    lastRefresh = new Refresh(startNs, checkpoint);
    return checkpoint;
  }

  /** Returns a checkpoint that was committed at most {@code maxAge} before this call. */
  Checkpoint refreshIfOlderThan(Duration maxAge, long deadlineNs) {
    Refresh refresh = lastRefresh;
    return refresh == null || System.nanoTime() - refresh.startNs() > maxAge.toNanos()
        ? fetchCheckpoint(deadlineNs)
        : refresh.checkpoint();
  }
}
