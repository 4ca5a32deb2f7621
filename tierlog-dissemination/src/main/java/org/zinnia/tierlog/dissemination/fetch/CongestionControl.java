package org.zinnia.tierlog.dissemination.fetch;

/** What dissemination reports about its links, and how much redundant traffic it may send. */
public interface CongestionControl {
  /** Reports a batch that this replica now holds, and whether it is the proposer. */
  void onBatch(int lane, long height, boolean hasBundles, boolean isOwn);

  /** Reports a batch of {@code byteCount} that arrived although it was held. */
  void onDuplicateBatch(long byteCount);

  /** Reports for how long this replica's pushes wait on their way to its median receiver. */
  void onUploadQueueDelay(int delayMs);

  /** Returns whether bytes may be sent a second time. */
  boolean hasRepairCredit();

  /**
   * Charges {@code byteCount} to the repair budget if it has credit, and returns whether it had.
   */
  boolean tryChargeRepair(long byteCount);

  /** Returns whether this replica's pushes have recently waited for over a round trip. */
  boolean hasUploadQueue();

  /** Returns whether bytes are likely to be late because they are queued, and not lost. */
  boolean isOverloaded();

  boolean isLaneOverloaded(int lane);

  boolean isCpuSaturated();

  /** Returns how much longer than a timeout the own lane's large batches have recently needed. */
  long getTransferTimeoutExtensionMs();
}
