package org.zinnia.tierlog.mempool.flow;

import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;

/** Measures the load that the end of a stored log shows, which the cluster is known to carry. */
final class StoredLoad {
  /** Bounds the reads, whatever timestamps the leaders have chosen. */
  private static final int MAX_BLOCK_COUNT = 64;

  private StoredLoad() {}

  /**
   * Returns the mean {@link Cost} that was ordered per millisecond in the last {@code periodMs}.
   */
  static double measureCostPerMs(LogStore log, long periodMs) {
    long lastHeight = log.getCommittedHeight();
    long baseHeight = Math.max(log.getSpans().getLast().baseHeight(), lastHeight - MAX_BLOCK_COUNT);
    long cost = 0;
    long endMs = 0;
    try {
      for (long height = lastHeight; height > baseHeight; height--) {
        CommittedBlock block = log.readBlock(height);
        long timestampMs = block.getCheckpoint().timestampMs();
        endMs = Math.max(endMs, timestampMs);
        if (endMs - timestampMs >= periodMs) {
          break;
        }
        cost += block.runs().stream().mapToLong(run -> Cost.computeBundleCost(run.length())).sum();
      }
    } catch (HistoryUnavailableException _) {
      // The blocks above a damaged one give a lower bound.
    }
    return (double) cost / periodMs;
  }
}
