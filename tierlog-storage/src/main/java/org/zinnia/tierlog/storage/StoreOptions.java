package org.zinnia.tierlog.storage;

import org.zinnia.tierlog.protocol.Checks;

/**
 * Sizes and intervals of a store. They are upper bounds, not reservations, and may differ between
 * openings of one directory.
 *
 * @param segmentBytes the size at which a segment is sealed; its last record may exceed it
 * @param maxQueuedBytes the size of unwritten records above which the appender writes them itself
 * @param indexBufferBytes the size of unwritten entries above which an index file is written
 * @param checkpointIntervalBytes the log growth that starts an index checkpoint
 * @param checkpointIntervalRecords the number of records that starts one, if that comes first
 * @param cachedBlockCount how many of the latest committed blocks stay decoded in memory
 */
public record StoreOptions(
    int segmentBytes,
    int maxQueuedBytes,
    int indexBufferBytes,
    long checkpointIntervalBytes,
    int checkpointIntervalRecords,
    int cachedBlockCount) {
  public static final StoreOptions DEFAULT =
      new StoreOptions(1 << 30, 64 << 20, 64 << 10, 256 << 20, 8192, 16);

  /** Reaches every boundary within a few blocks, for simulations and tests. */
  public static final StoreOptions TINY = new StoreOptions(16 << 10, 2 << 10, 256, 32 << 10, 64, 2);

  public StoreOptions {
    Checks.checkRange("segmentBytes", segmentBytes, 1, 1 << 30);
    Checks.checkRange("maxQueuedBytes", maxQueuedBytes, 0, 1 << 30);
    Checks.checkRange("indexBufferBytes", indexBufferBytes, 0, 1 << 30);
    Checks.checkRange("checkpointIntervalBytes", checkpointIntervalBytes, 1, Long.MAX_VALUE);
    Checks.checkRange("checkpointIntervalRecords", checkpointIntervalRecords, 1, Integer.MAX_VALUE);
    Checks.checkRange("cachedBlockCount", cachedBlockCount, 1, 1 << 16);
  }

  public StoreOptions withSegmentBytes(int newSegmentBytes) {
    return new StoreOptions(
        newSegmentBytes,
        maxQueuedBytes,
        indexBufferBytes,
        checkpointIntervalBytes,
        checkpointIntervalRecords,
        cachedBlockCount);
  }
}
