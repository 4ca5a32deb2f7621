package org.zinnia.tierlog.mempool.queue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.protocol.log.BundleHeader;

/**
 * Where each stream continues once a leader's branch is ordered. The sequencer drops duplicates and
 * bundles after a gap, so a leader proposes neither.
 */
final class BatchedSequences {
  private final StreamCounters counters;
  private final Map<StreamKey, BundleHeader> lastBundles = new HashMap<>();

  /** Bundles whose predecessors the log has ordered in blocks that this replica may still lack. */
  private final Map<StreamKey, BundleHeader> orderableBundles = new HashMap<>();

  BatchedSequences(StreamCounters counters) {
    this.counters = counters;
  }

  /** Starts again from the unordered {@code batches} that a new view inherits. */
  void resetBranch(List<HeldBatch> batches) {
    lastBundles.clear();
    batches.forEach(batch -> batch.bundles().forEach(slot -> addBundle(slot.header())));
  }

  void addBundle(BundleHeader header) {
    if (continuesStream(header)) {
      lastBundles.put(new StreamKey(header), header);
    }
  }

  /** Records that a correct replica has seen all predecessors of the bundle ordered. */
  void addOrderableBundle(BundleHeader header) {
    if (header.firstSequence() > getNextSequence(header)) {
      orderableBundles.put(new StreamKey(header), header);
    }
  }

  void removeOrdered() {
    orderableBundles
        .values()
        .removeIf(header -> header.firstSequence() <= counters.getNextSequence(header.stream()));
    lastBundles.values().removeIf(header -> counters.isOrdered(header) || isRevoked(header));
  }

  boolean continuesStream(BundleHeader header) {
    long nextSequence = getNextSequence(header);
    return header.firstSequence() <= nextSequence
        && nextSequence < header.getEndSequence()
        && counters.matchesGeneration(header);
  }

  /** Returns whether the bundle can never continue its stream on this branch. */
  boolean isObsolete(BundleHeader header) {
    return header.getEndSequence() <= getNextSequence(header) || isRevoked(header);
  }

  private boolean isRevoked(BundleHeader header) {
    return header.hasGeneration()
        && header.writerId() < counters.getNextSequence(header.stream().getGenerationStream());
  }

  private long getNextSequence(BundleHeader header) {
    StreamKey key = new StreamKey(header);
    BundleHeader last = lastBundles.get(key);
    BundleHeader orderable = orderableBundles.get(key);
    return Math.max(
        counters.getNextSequence(header.stream()),
        Math.max(
            last == null ? 0 : last.getEndSequence(),
            orderable == null ? 0 : orderable.firstSequence()));
  }
}
