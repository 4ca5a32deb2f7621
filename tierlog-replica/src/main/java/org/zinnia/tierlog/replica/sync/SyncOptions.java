package org.zinnia.tierlog.replica.sync;

import java.util.List;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Thresholds and rates of catch-up. They are local to a replica, and safety depends on none.
 *
 * @param snapshotLagBlocks how far behind a replica must be to load a snapshot instead of replaying
 * @param stateRangeBytes how much of a snapshot one request asks for
 * @param backfillBytesPerSecond the limit on what backfill stores
 * @param peerBytesPerSecond the limit on the old history that this replica serves to one peer, and
 *     separately on the recent batches and blocks
 * @param totalBytesPerSecond those two limits for all peers together
 * @param sources the nodes that feed this one while it is an observer, best first, or none for the
 *     default
 */
public record SyncOptions(
    int snapshotLagBlocks,
    int stateRangeBytes,
    int backfillBytesPerSecond,
    int peerBytesPerSecond,
    int totalBytesPerSecond,
    List<Integer> sources) {

  /** Replaying this much log time at full load takes about as long as a large snapshot. */
  private static final int SNAPSHOT_LAG_MS = 30_000;

  public SyncOptions {
    Checks.checkRange("snapshotLagBlocks", snapshotLagBlocks, 1, Integer.MAX_VALUE);
    Checks.checkRange("stateRangeBytes", stateRangeBytes, 1, SyncMessage.StateRequest.MAX_LENGTH);
    Checks.checkRange("backfillBytesPerSecond", backfillBytesPerSecond, 1, Integer.MAX_VALUE);
    Checks.checkRange("peerBytesPerSecond", peerBytesPerSecond, 1, Integer.MAX_VALUE);
    Checks.checkRange("totalBytesPerSecond", totalBytesPerSecond, 1, Integer.MAX_VALUE);
  }

  /**
   * Returns the production values. A leader without a queue needs two fifths of the block interval.
   */
  public static SyncOptions derive(Parameters parameters) {
    return new SyncOptions(
        computeLagBlocks(parameters.blockIntervalMs() * 2 / 5),
        SyncMessage.StateRequest.MAX_LENGTH,
        128 << 20,
        64 << 20,
        128 << 20,
        List.of());
  }

  /** Returns for how long a source keeps offering the state that it has pinned. */
  long computePinMs(Parameters parameters) {
    int intervalMs = parameters.blockIntervalMs();
    return (long) Math.min(snapshotLagBlocks, computeLagBlocks(intervalMs)) * intervalMs / 2;
  }

  private static int computeLagBlocks(int blockIntervalMs) {
    return Math.max(64, SNAPSHOT_LAG_MS / Math.max(1, blockIntervalMs));
  }

  /** Returns options under which a short simulation loads snapshots in several ranges. */
  public SyncOptions withSnapshots(int lagBlocks, int rangeBytes, int backfillRate) {
    return new SyncOptions(
        lagBlocks, rangeBytes, backfillRate, peerBytesPerSecond, totalBytesPerSecond, sources);
  }

  public SyncOptions withSources(List<Integer> nodes) {
    return new SyncOptions(
        snapshotLagBlocks,
        stateRangeBytes,
        backfillBytesPerSecond,
        peerBytesPerSecond,
        totalBytesPerSecond,
        List.copyOf(nodes));
  }

  /**
   * Returns the nodes that {@code self} asks before any voter. By default a bank feeds its own
   * observers, from its standby if it has one.
   */
  public List<Integer> listPreferredSources(Configuration configuration, int self) {
    if (!NodeIds.isObserver(self)) {
      return List.of();
    }
    int owner = NodeIds.getOwner(self);
    List<Integer> nodes =
        sources.isEmpty() && owner != self ? List.of(NodeIds.getStandbyId(owner), owner) : sources;
    return nodes.stream().filter(node -> node != self && configuration.hasNode(node)).toList();
  }

  /**
   * Does the same for the end of the log. A site that still follows after its promotion asks the
   * demoted one, since only the earlier voters may have the boundary's block.
   */
  public List<Integer> listFeedSources(Configuration configuration, int self) {
    return !NodeIds.isObserver(self) && configuration.hasNode(NodeIds.getStandbyId(self))
        ? List.of(NodeIds.getStandbyId(self))
        : listPreferredSources(configuration, self);
  }
}
