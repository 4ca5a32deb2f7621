package org.zinnia.tierlog.client;

import java.util.concurrent.CompletableFuture;

/**
 * Tells a {@link Batcher} where its streams continue, once another writer may have used them. The
 * event loop owns it.
 */
final class SequenceRefresher {
  /** A client that makes no other call also learns of a new retention period at this interval. */
  private static final long MAX_INTERVAL_MS = 600_000;

  private static final int REFRESHES_PER_PERIOD = 4;

  private final ClusterAccess cluster;
  private final LogReader reader;
  private final Batcher batcher;
  private boolean isRefreshing;

  SequenceRefresher(ClusterAccess cluster, LogReader reader, Batcher batcher) {
    this.cluster = cluster;
    this.reader = reader;
    this.batcher = batcher;
  }

  /** A conflict suggests that a stream resumed too low, and then its next identifiers are taken. */
  void refreshSequences() {
    if (!isRefreshing) {
      isRefreshing = true;
      // After a failure, the next conflict asks again.
      var _ = readSequences().whenComplete((_, _) -> isRefreshing = false);
    }
  }

  private CompletableFuture<Void> readSequences() {
    return reader.getNextSequences(batcher.listStreams()).thenAccept(batcher::raiseNextSequences);
  }

  /**
   * Keeps the client from assigning an identifier whose instruction is pruned. After a crash, the
   * retry of such a token could not tell that instruction from its own.
   */
  void scheduleRefresh() {
    if (batcher.listStreams().isEmpty()) {
      return;
    }
    Long retentionS = cluster.getEpochs().getLatestEpoch().getParameters().retentionS();
    cluster.scheduleTask(
        retentionS == null
            ? MAX_INTERVAL_MS
            : Math.min(MAX_INTERVAL_MS, retentionS * 1000 / REFRESHES_PER_PERIOD),
        () ->
            cluster.handleResult(
                reader.proveFreshness().thenCompose(_ -> readSequences()),
                _ -> scheduleRefresh(),
                _ -> scheduleRefresh()));
  }
}
