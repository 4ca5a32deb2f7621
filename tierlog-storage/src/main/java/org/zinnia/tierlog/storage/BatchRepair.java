package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.DamagedBatch;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.storage.LogRecord.BatchEntry;

/**
 * Handles damage in the batches of old blocks, which are nearly all of a store's bytes, without
 * reopening the store. The block names the batch by hash and its encoding is canonical, so a peer's
 * copy is written over the same range. A block is old once execution has a snapshot at or above it:
 * only clients and peers read it again, and they can ask elsewhere meanwhile. Thread-safe.
 */
final class BatchRepair {
  /** A batch that waited longer than this to be ordered is treated like any other record. */
  private static final int MAX_SCANNED_BLOCKS = 256;

  private static final System.Logger LOGGER = System.getLogger(BatchRepair.class.getName());

  private final Disk disk;
  private final long secret;
  private final DerivedState state;
  private final CommittedLog log;
  private final ExecutionStore outcomes;

  /** One at a time. The scrub, or a later read, finds any other again. */
  private final AtomicReference<@Nullable DamagedBatch> damagedBatch = new AtomicReference<>();

  BatchRepair(
      Disk disk, long secret, DerivedState state, CommittedLog log, ExecutionStore outcomes) {
    this.disk = disk;
    this.secret = secret;
    this.state = state;
    this.log = log;
    this.outcomes = outcomes;
  }

  BatchRecord readBatch(long position) {
    if (log.findRecord(position) instanceof BatchEntry(BatchRecord batch)) {
      return batch;
    }
    throw reportDamage(position);
  }

  /** Returns a check of the records below {@code syncedPosition}, which skips known holes. */
  Scrub.Part createScrubPart(long syncedPosition) {
    return new Scrub.Part(
        syncedPosition,
        position -> {
          SegmentReader.Result result = new SegmentReader(disk).readRecord(position);
          long next =
              result == null
                  ? state.queryDamage(damage -> damage.skipHole(position))
                  : result.nextPosition();
          if (next == position) {
            throw reportDamage(position);
          }
          return next;
        });
  }

  @Nullable DamagedBatch getDamagedBatch() {
    return damagedBatch.get();
  }

  /** A crash leaves the record damaged or repaired. Its frame claims no synced position. */
  synchronized void repairBatch(BatchRecord copy) {
    DamagedBatch damaged = damagedBatch.get();
    if (damaged == null || !damaged.batch().ref().equals(copy.proposal().getRef())) {
      return;
    }
    long position = damaged.batch().position();
    try (DiskFile file = disk.openFile(Positions.getFileName(position))) {
      file.write(
          Positions.getOffset(position),
          Frame.encode(
              position,
              new RecordStamp(secret, 0, RecordStamp.UNKNOWN_VERSION),
              RecordCodec.encodeRecord(new BatchEntry(copy))));
      file.sync();
    }
    damagedBatch.set(null);
    LOGGER.log(
        System.Logger.Level.WARNING,
        DamageReporter.describeDamage(
                Positions.getFileName(position), Positions.getOffset(position))
            + ": replaced that batch of block "
            + damaged.height()
            + " with a peer's copy");
  }

  private RuntimeException reportDamage(long position) {
    for (SpanIndex span : state.getIndex().getSpans()) {
      DamagedBatch damaged = findOldBatch(span, position);
      if (damaged != null) {
        damagedBatch.compareAndSet(null, damaged);
        return new HistoryUnavailableException("a damaged batch of block " + damaged.height());
      }
    }
    return log.reportDamage(position);
  }

  private @Nullable DamagedBatch findOldBatch(SpanIndex span, long position) {
    long firstHeight = span.findFirstHeight(entry -> entry.position() > position);
    long lastHeight =
        Math.min(
            firstHeight + MAX_SCANNED_BLOCKS, outcomes.getSnapshotHeight(span.getBase().height()));
    for (long height = firstHeight; height <= lastHeight; height++) {
      List<StoredBatch> batches = log.readBlock(height).batches().reversed();
      for (int afterCount = 0; afterCount < batches.size(); afterCount++) {
        if (batches.get(afterCount).position() == position) {
          return new DamagedBatch(height, afterCount, batches.get(afterCount));
        }
      }
    }
    return null;
  }
}
