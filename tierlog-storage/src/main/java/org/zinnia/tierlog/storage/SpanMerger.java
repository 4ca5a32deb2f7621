package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;

/**
 * Merges the third span into the second once no history is missing, so that the number of spans
 * does not grow with each installed snapshot. It copies the index entries, by records of the log,
 * and the outcomes; no block moves. The second span stays, since after a new disk it is as long as
 * the whole backfill took.
 *
 * <p>The execution thread calls it. Its lock excludes a move of the horizon.
 */
final class SpanMerger {
  private static final int BLOCKS_PER_STEP = 16;

  private final Disk disk;
  private final SegmentStore store;
  private final LogIndex index;
  private final OutcomeStore outcomes;

  /** The files of merged spans are needed until an index checkpoint has reached this position. */
  private long checkpointPosition;

  private Runnable fileRelease = () -> {};

  SpanMerger(Disk disk, SegmentStore store, LogIndex index, OutcomeStore outcomes) {
    this.disk = disk;
    this.store = store;
    this.index = index;
    this.outcomes = outcomes;
    if (!index.getMergedHeights().isEmpty()) {
      requestCheckpoint();
    }
  }

  /** Does a bounded amount of work, and returns false if there is none for now. */
  boolean runStep() {
    if (index.getSpans().size() < 3 && index.getMergedHeights().isEmpty()) {
      return false;
    }
    synchronized (this) {
      try {
        return index.getMergedHeights().isEmpty() ? tryMerge() : tryDeleteFiles();
      } catch (HistoryUnavailableException _) {
        // The archive is down, or a block is damaged. A later step continues.
        return false;
      }
    }
  }

  private boolean tryMerge() {
    List<SpanIndex> spans = index.getSpans();
    if (spans.size() < 3
        || store.getMissingBlockCount() > 0
        || store.getSalvage().getTipLag() > 0
        || store.lacksOutcomes(0, Long.MAX_VALUE)) {
      return false;
    }
    SpanIndex lower = spans.get(1);
    SpanIndex upper = spans.get(2);
    long baseHeight = upper.getBase().height();
    SpanOutcomes lowerOutcomes = outcomes.getOutcomesAt(baseHeight);
    SpanOutcomes upperOutcomes = outcomes.getOutcomesAt(baseHeight + 1);
    if (lowerOutcomes.getSnapshotHeight() < baseHeight
        || lower.getEndHeight() > upper.getEndHeight()
        || !lower.getBase().hasState()) {
      return false;
    }
    if (upper.getEndHeight() - lower.getEndHeight() > BLOCKS_PER_STEP) {
      appendBlocks(lower, upper, /* isFinal= */ false);
      return true;
    }
    if (!lowerOutcomes.equals(upperOutcomes)) {
      if (lowerOutcomes.getNodes().getLeafCount() < upperOutcomes.getNodes().getLeafCount()) {
        return lowerOutcomes.tryCopyLeaf(upperOutcomes);
      }
      outcomes.mergeSpans(lowerOutcomes, upperOutcomes);
      fileRelease = upperOutcomes::releaseFiles;
    }
    appendBlocks(lower, upper, /* isFinal= */ true);
    if (!index.getSpans().contains(upper)) {
      Runnable outcomeRelease = fileRelease;
      fileRelease =
          () -> {
            outcomeRelease.run();
            upper.getFiles().forEach(file -> file.pruneBelow(file.getEntryCount()));
          };
      requestCheckpoint();
    }
    return true;
  }

  private void appendBlocks(SpanIndex lower, SpanIndex upper, boolean isFinal) {
    long firstHeight = lower.getEndHeight() + 1;
    store.appendMerge(
        new LogRecord.MergeEntry(
            upper.getBase().height(),
            firstHeight,
            LongStream.rangeClosed(firstHeight, upper.getEndHeight())
                .limit(BLOCKS_PER_STEP)
                .mapToObj(
                    height ->
                        IndexedBlock.create(
                            upper.readEntry(height).position(), store.readBlock(height)))
                .toList(),
            isFinal));
  }

  private void requestCheckpoint() {
    checkpointPosition = store.getAppendedPosition();
    store.requestCheckpoint();
  }

  private boolean tryDeleteFiles() {
    IndexCheckpoint checkpoint = IndexCheckpoint.read(disk);
    if (checkpoint == null || checkpoint.position() < checkpointPosition) {
      return false;
    }
    fileRelease.run();
    fileRelease = () -> {};
    // A concurrent read may have listed the span again.
    outcomes.removeMergedSpans();
    List<Long> heights = index.getMergedHeights();
    Predicate<String> isMerged = name -> PrunedFiles.isSpanFile(name, heights::contains);
    disk.listFiles().stream().filter(isMerged).forEach(disk::deleteFile);
    disk.syncDirectory();
    disk.releaseArchivedFiles(isMerged);
    index.clearMergedHeights();
    return true;
  }
}
