package org.zinnia.tierlog.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * Leaves a replica whose answers are each within their timeout, but together too slow for a reader
 * that needs one for each block. One instance belongs to one such reader.
 */
public final class FeedLagMonitor {
  private final TierlogClient client;
  private long lastBlockTimeMs;

  /** By how much the reads have taken longer than 90% of the log time that they covered. */
  private long excessMs;

  public FeedLagMonitor(TierlogClient client) {
    this.client = client;
  }

  /**
   * Records that the reads for {@code block} have ended, and had started at {@code startNs} of
   * {@link System#nanoTime}. Blocks must be in log order.
   */
  public void recordRead(BlockBounds block, long startNs) {
    recordRead(block.timestampMs(), startNs);
  }

  void recordRead(long blockTimeMs, long startNs) {
    long durationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    var _ =
        client.runOnLoop(
            () -> {
              updateExcess(client.getReader(), blockTimeMs, durationMs);
              return CompletableFuture.completedFuture(true);
            });
  }

  private void updateExcess(LogReader reader, long blockTimeMs, long durationMs) {
    long delayMs = Math.min(durationMs, reader.computeOverdueMs(blockTimeMs));
    excessMs = Math.max(0, excessMs + delayMs - (blockTimeMs - lastBlockTimeMs) * 9 / 10);
    lastBlockTimeMs = blockTimeMs;
    if (reader.leaveIfSlow(excessMs)) {
      excessMs = 0;
    }
  }
}
