package org.zinnia.tierlog.storage;

/** How much of the log follows the last index checkpoint: what opening would have to replay. */
final class TailSize {
  private long byteCount;
  private long recordCount;
  private boolean isCheckpointRequested;

  /** Counts a record that ends at {@code nextPosition}, or at the end of its segment. */
  void addRecord(long position, long nextPosition) {
    byteCount += Math.max(0, Positions.getOffset(nextPosition) - Positions.getOffset(position));
    recordCount++;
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
