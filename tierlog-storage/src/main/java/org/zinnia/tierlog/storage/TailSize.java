package org.zinnia.tierlog.storage;

/** How much of the log follows the last index checkpoint: what opening would have to replay. */
final class TailSize {
  private long totalBytes;
  private long byteCount;
  private long recordCount;
  private boolean isCheckpointRequested;

  /** Counts a record that ends at {@code nextPosition}, or at the end of its segment. */
  void addRecord(long position, long nextPosition) {
    long recordBytes =
        Math.max(0, Positions.getOffset(nextPosition) - Positions.getOffset(position));
    byteCount += recordBytes;
    totalBytes += recordBytes;
    recordCount++;
  }

  /** Returns the size of all counted records, across checkpoints. */
  long getTotalBytes() {
    return totalBytes;
  }

  void requestCheckpoint() {
    isCheckpointRequested = true;
  }

  boolean isCheckpointDue(StoreOptions options) {
    return isCheckpointRequested
        || byteCount >= options.checkpointIntervalBytes()
        || recordCount >= options.checkpointIntervalRecords();
  }

  void resetCounts() {
    byteCount = 0;
    recordCount = 0;
    isCheckpointRequested = false;
  }
}
