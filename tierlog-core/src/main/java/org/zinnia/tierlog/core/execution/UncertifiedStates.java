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
  static final int MAX_SNAPSHOTS = 6;

  private static final int MAX_DIGESTS = 1024;

  private final NavigableMap<Long, Hash> digests = new TreeMap<>();
  private final NavigableMap<Long, ExecutionSnapshot> snapshots = new TreeMap<>();

  void addSnapshot(ExecutionSnapshot snapshot) {
    if (digests.size() < MAX_DIGESTS) {
      digests.put(snapshot.getHeight(), snapshot.summary().computeDigest());
      if (snapshots.size() < MAX_SNAPSHOTS) {
        snapshots.put(snapshot.getHeight(), snapshot);
      }
    }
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
