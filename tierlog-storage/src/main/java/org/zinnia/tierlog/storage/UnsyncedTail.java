package org.zinnia.tierlog.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Follows the records that are not durable yet, and decides whether {@link SafetyFiles} may make
 * the safety state durable ahead of them. The store's append lock guards it.
 */
final class UnsyncedTail {
  private static final int MAX_COPIED_BLOCKS = 16;

  private final Deque<SafetyFiles.QueuedBlock> blocks = new ArrayDeque<>();
  private SafetyState safety;
  private long syncedPosition;

  /** The last record that no later safety state may overtake. */
  private long barrierPosition = -1;

  UnsyncedTail(long syncedPosition, SafetyState safety) {
    this.syncedPosition = syncedPosition;
    this.safety = safety;
  }

  void onAppended(long position, LogRecord record) {
    boolean isBarrier = record instanceof LogRecord.SnapshotEntry;
    if (record instanceof LogRecord.BlockEntry(Proposal proposal)) {
      isBarrier = blocks.size() == MAX_COPIED_BLOCKS;
      if (!isBarrier) {
        blocks.add(new SafetyFiles.QueuedBlock(position, proposal));
      }
    } else if (record instanceof LogRecord.SafetyEntry(SafetyState next)) {
      // A new epoch needs its boundary, and a cleared marker needs the commit of the nonce.
      isBarrier = !next.differsOnlyInVotes(safety);
      safety = next;
    }
    if (isBarrier) {
      barrierPosition = position;
    }
  }

  void onSynced(long position) {
    syncedPosition = position;
    blocks.removeIf(block -> block.position() < position);
  }

  long getSyncedPosition() {
    return syncedPosition;
  }

  /** Returns null if the log itself must be synced. */
  SafetyFiles.@Nullable Content createCopy() {
    return barrierPosition < syncedPosition
        ? new SafetyFiles.Content(syncedPosition, safety, List.copyOf(blocks))
        : null;
  }
}
