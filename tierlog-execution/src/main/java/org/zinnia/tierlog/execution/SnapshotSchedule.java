package org.zinnia.tierlog.execution;

import java.util.function.LongSupplier;

/**
 * Decides when to store a snapshot. Uniform traffic changes nearly every leaf within seconds, so
 * the log is the smallest increment of a snapshot. A large state is therefore written whole, once
 * replaying the log would cost about as much. See journal/row-trees.md.
 */
final class SnapshotSchedule {
  /**
   * With {@link #INTERVAL_BLOCKS}, it bounds what a restart of a small state replays to seconds.
   */
  static final long INTERVAL_BYTES = 256L << 20;

  static final int INTERVAL_BLOCKS = 512;

  /** Replaying a block costs as much as this many bytes of instructions, even if it is empty. */
  private static final long BLOCK_COST_BYTES = 64 << 10;

  /** Copying and hashing this many bytes of the state costs as much as one byte of instructions. */
  private static final int CHANGED_BYTES_PER_COST_BYTE = 4;

  private static final int COST_BYTES_PER_STATE_BYTE = 2;

  private long logBytes;
  private long changedBytes;

  void addLogBytes(long byteCount) {
    logBytes += byteCount;
  }

  void addChangedBytes(long byteCount) {
    changedBytes += byteCount;
  }

  /** {@code blockCount} is the distance from the stored snapshot. */
  boolean isDue(long blockCount, LongSupplier stateBytes) {
    return (blockCount >= INTERVAL_BLOCKS || logBytes >= INTERVAL_BYTES)
        && logBytes + changedBytes / CHANGED_BYTES_PER_COST_BYTE + blockCount * BLOCK_COST_BYTES
            >= COST_BYTES_PER_STATE_BYTE * stateBytes.getAsLong();
  }

  void restart() {
    logBytes = 0;
    changedBytes = 0;
  }
}
