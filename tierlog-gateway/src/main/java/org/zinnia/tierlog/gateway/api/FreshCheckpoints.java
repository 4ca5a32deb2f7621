package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.writer.CoalescedRead;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;

/** Keeps the process's view of the governance records current. It blocks. Thread-safe. */
final class FreshCheckpoints {
  private final CoalescedRead<Checkpoint> refreshes;

  /** When a refresh that has succeeded was requested. */
  private volatile @Nullable Long refreshStartNs;

  FreshCheckpoints(CoalescedRead<Checkpoint> refreshes) {
    this.refreshes = refreshes;
  }

  /** Returns a checkpoint that was committed after this call. */
  Checkpoint fetchCheckpoint(long deadlineNs) {
    long startNs = System.nanoTime();
    Checkpoint checkpoint = awaitResult(refreshes.requestRead(), deadlineNs);
    refreshStartNs = startNs;
    return checkpoint;
  }

  void refreshIfOlderThan(Duration maxAge, long deadlineNs) {
    Long startNs = refreshStartNs;
    if (startNs == null || System.nanoTime() - startNs > maxAge.toNanos()) {
      fetchCheckpoint(deadlineNs);
    }
  }
}
