package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.SnapshotDraft;
import org.zinnia.tierlog.core.port.StoredState;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The execution snapshots of all spans. An intact one is kept even if the log no longer reaches it:
 * above a lost block it is the only source of the ledger.
 */
record SnapshotStore(Hash clusterId, LogIndex index, CommittedLog log, OutcomeStore outcomes) {
  /**
   * Deletes damaged snapshots, and reports them to {@code findings}. Returns the greatest height
   * that a snapshot shows to be committed.
   *
   * @throws IllegalArgumentException if a snapshot belongs to another cluster
   */
  long checkSnapshots(Consumer<String> findings) {
    long committedHeight = 0;
    for (SpanOutcomes span : outcomes.listOutcomes()) {
      SnapshotHeader.ResumePoint point = span.getResumePoint();
      if (point != null) {
        Checks.checkArgument(
            point.clusterId().equals(clusterId),
            "the snapshot at height %d belongs to cluster %s, expected %s",
            span.getSnapshotHeight(),
            point.clusterId(),
            clusterId);
        committedHeight = Math.max(committedHeight, span.getSnapshotHeight());
      } else if (span.hasDamagedSnapshot()) {
        span.discardSnapshot();
        findings.accept(
            "discarded an unusable snapshot: execution restarts from height "
                + span.getSnapshotHeight());
      }
    }
    return committedHeight;
  }

  /** The log must be durable up to {@code height}. */
  SnapshotDraft prepareSnapshot(
      long height, Supplier<List<Bytes>> serializer, Runnable publicationListener) {
    outcomes.checkRecorded(height, index.readLeafCount(height));
    CommittedBlock block = findBlock(height);
    SnapshotHeader.ResumePoint point =
        block == null
            ? null
            : new SnapshotHeader.ResumePoint(
                clusterId,
                block.proposal(),
                index.getBoundaries().stream()
                    .filter(boundary -> boundary.checkpoint().height() <= height)
                    .toList(),
                index.readAccumulator(height));
    outcomes.sync();
    SpanOutcomes span = outcomes.getOutcomesAt(height);
    SnapshotHeader header = span.prepareSnapshot(height, point);
    return new SnapshotDraft() {
      @Override
      public void writeChunks() {
        span.writeSnapshotDraft(header, serializer.get());
      }

      @Override
      public void publish() {
        span.publishSnapshot(header);
        publicationListener.run();
      }
    };
  }

  /**
   * Returns null if the block is damaged or its archive is down, which must not cost the snapshot.
   */
  private @Nullable CommittedBlock findBlock(long height) {
    try {
      return height == 0 ? null : log.findBlock(height);
    } catch (HistoryUnavailableException _) {
      return null;
    }
  }

  /** See {@link ExecutionStore#readSnapshot}. */
  List<Bytes> readSnapshot(long baseHeight) {
    return getSnapshotHeight(baseHeight) > index.getHeight()
        ? List.of()
        : outcomes.getOutcomesAt(baseHeight + 1).readSnapshot();
  }

  long getSnapshotHeight(long baseHeight) {
    return outcomes.getOutcomesAt(baseHeight + 1).getSnapshotHeight();
  }

  /** See {@link Salvage#findStoredState}. */
  @Nullable StoredState findStoredState() {
    List<SpanOutcomes> spans = new ArrayList<>(outcomes.listOutcomes());
    spans.sort(Comparator.comparingLong(SpanOutcomes::getSnapshotHeight).reversed());
    for (SpanOutcomes span : spans) {
      SnapshotHeader.ResumePoint point = span.getResumePoint();
      if (point != null && point.block().getHeight() > index.getHeight()) {
        List<Bytes> chunks = span.readSnapshot();
        if (!chunks.isEmpty()) {
          return new StoredState(
              point.block(),
              point.boundaries().stream().skip(index.getBoundaries().size()).toList(),
              point.logAccumulator(),
              chunks);
        }
      }
    }
    return null;
  }
}
