package org.zinnia.tierlog.core.execution;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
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
  /** A snapshot retains every page that changed after it, at worst a copy of all balances. */
  private static final int MIN_SNAPSHOTS = 6;

  /**
   * The leader chooses which state is certified, so more than {@link #MIN_SNAPSHOTS} are kept while
   * they differ by at most this much.
   */
  private static final long MAX_RETAINED_BYTES = 768L << 20;

  private static final int MAX_DIGESTS = 1024;

  private final NavigableMap<Long, Hash> digests = new TreeMap<>();
  private final NavigableMap<Long, ExecutionSnapshot> snapshots = new TreeMap<>();

  void addSnapshot(ExecutionSnapshot snapshot) {
    if (digests.size() < MAX_DIGESTS) {
      digests.put(snapshot.getHeight(), snapshot.summary().computeDigest());
      if (snapshots.size() < MIN_SNAPSHOTS
          || computeRetainedBytes() + snapshot.application().getChangedBytes()
              <= MAX_RETAINED_BYTES) {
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
    snapshots.headMap(height).clear();
    return snapshots.get(height);
  }
}
