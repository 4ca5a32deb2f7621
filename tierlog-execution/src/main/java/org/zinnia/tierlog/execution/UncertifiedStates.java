package org.zinnia.tierlog.execution;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The executed states that a later checkpoint may still certify.
 *
 * <p>A full table refuses the newest entry and keeps the oldest. Certification reaches the oldest
 * first, so some state is certified however far it lags; evicting the oldest could evict each one
 * just too early. A digest covers the whole history, so a divergence that one check skips fails the
 * next.
 */
final class UncertifiedStates {
  /** A snapshot retains every row that changed after it, at worst a copy of all balances. */
  private static final int MIN_SNAPSHOTS = 6;

  /**
   * The leader chooses which state is certified, so more than {@link #MIN_SNAPSHOTS} are kept while
   * they differ by at most this much.
   */
  private static final long MAX_RETAINED_BYTES = 768L << 20;

  /**
   * From {@link ProtocolVersion#ROW_TREES} on, the rows are outside the heap, and the lag limit
   * spans more states.
   */
  private static final long MAX_RETAINED_TREE_BYTES = 2 * MAX_RETAINED_BYTES;

  private static final int MAX_DIGESTS = 1024;

  /** A correct leader names about every state, so it does not skip a full table twice in a row. */
  private static final int MAX_SKIPPED_SNAPSHOTS = 2 * MIN_SNAPSHOTS;

  private final NavigableMap<Long, Hash> digests = new TreeMap<>();
  private final NavigableMap<Long, ExecutionSnapshot> snapshots = new TreeMap<>();

  /** The heights of the latest snapshots that were removed since one was last served. */
  private final Deque<Long> skippedHeights = new ArrayDeque<>();

  private long servedHeight;
  private volatile long firstSkippedHeight;

  /** See {@link StateTransfer#getFirstSkippedHeight}. Any thread may call it. */
  long getFirstSkippedHeight() {
    return firstSkippedHeight;
  }

  void onServed(long height) {
    servedHeight = height;
    skippedHeights.clear();
    firstSkippedHeight = 0;
  }

  void addSnapshot(ExecutionSnapshot snapshot, int protocolVersion) {
    long maxBytes =
        protocolVersion < ProtocolVersion.ROW_TREES ? MAX_RETAINED_BYTES : MAX_RETAINED_TREE_BYTES;
    if (digests.size() < MAX_DIGESTS) {
      digests.put(snapshot.getHeight(), snapshot.summary().computeDigest());
      if (snapshots.size() < MIN_SNAPSHOTS
          || computeRetainedBytes() + snapshot.application().getChangedBytes() <= maxBytes) {
        snapshot.retain();
        snapshots.put(snapshot.getHeight(), snapshot);
      }
    }
  }

  private long computeRetainedBytes() {
    return snapshots.values().stream()
        .skip(1)
        .mapToLong(snapshot -> snapshot.application().getChangedBytes())
        .sum();
  }

  /**
   * Drops the states below the one that a committed checkpoint names, and returns that one if it is
   * here.
   *
   * @throws IllegalStateException if this replica computed another digest for that height
   */
  @Nullable ExecutionSnapshot applyCheckpoint(Checkpoint checkpoint) {
    long height = checkpoint.executedHeight();
    Hash digest = digests.get(height);
    Checks.checkState(
        digest == null || digest.equals(checkpoint.stateDigest()),
        "execution diverged: block %d certifies state digest %s at height %d, but this replica computed %s",
        checkpoint.height(),
        checkpoint.stateDigest(),
        height,
        String.valueOf(digest));
    digests.headMap(height).clear();
    snapshots.headMap(height).keySet().forEach(this::recordSkip);
    snapshots.headMap(height).values().forEach(ExecutionSnapshot::release);
    snapshots.headMap(height).clear();
    if (skippedHeights.size() == MAX_SKIPPED_SNAPSHOTS && !snapshots.containsKey(height)) {
      firstSkippedHeight = skippedHeights.getFirst();
    }
    return snapshots.get(height);
  }

  private void recordSkip(long height) {
    if (height > servedHeight) {
      skippedHeights.add(height);
    }
    if (skippedHeights.size() > MAX_SKIPPED_SNAPSHOTS) {
      skippedHeights.removeFirst();
    }
  }
}
