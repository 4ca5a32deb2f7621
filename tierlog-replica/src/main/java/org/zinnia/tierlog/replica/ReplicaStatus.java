package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.mempool.entry.LoadState;
import org.zinnia.tierlog.mempool.entry.LogCondition;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A replica's own view of the cluster, for operators.
 *
 * @param nextEpochSeed as announced by tier 2's leader, and unverified
 * @param isLaneActive whether it has recovered in its committee's lane, or that lane is suspended
 * @param diskFault what hangs, if its data disk keeps it from voting and from serving clients
 * @param isDiskSlow whether its syncs take so long that no other replica should be stopped
 * @param executionFault why its execution keeps it from voting in tier 2, if it does
 * @param clockFault why its clock keeps it from voting in tier 2, if it does
 * @param laneLeaders by lane; for other committees' lanes it follows the relayed batches
 * @param stalledLanes lanes that were given bundles, and whose ordered tip has not moved since
 * @param checkpoint the last committed one
 * @param caughtUpAtMs its host's monotonic time when it last committed a block without lagging, or
 *     {@link Long#MIN_VALUE} until it has done so and has timed a sync
 * @param missingBlockCount how many blocks lack their commit record, a batch, their outcomes or
 *     events
 * @param installedSnapshotCount how many snapshots of peers it has installed since its start
 * @param possibleSources the members that may have some of what is missing
 * @param feed null for a voter
 */
public record ReplicaStatus(
    long epoch,
    Hash epochSeed,
    @Nullable Hash nextEpochSeed,
    int lane,
    ReplicaLifecycle lifecycle,
    boolean isLaneActive,
    @Nullable String diskFault,
    boolean isDiskSlow,
    @Nullable String executionFault,
    @Nullable String clockFault,
    View topLayerView,
    int topLayerLeader,
    List<Integer> laneLeaders,
    List<Long> laneOrderedBytes,
    List<Integer> suspendedLanes,
    List<Integer> stalledLanes,
    LogCondition logCondition,
    boolean isRecentlyDeposed,
    LoadState load,
    Checkpoint checkpoint,
    long caughtUpAtMs,
    long executedHeight,
    long missingBlockCount,
    long installedSnapshotCount,
    List<Integer> possibleSources,
    @Nullable Feed feed) {

  /**
   * How a replica without a vote follows the log.
   *
   * @param nodeId its own id, which for a standby is not its member's
   * @param source the id of the node that feeds it
   * @param lagBlockCount how many committed blocks it knows to be missing from its log
   */
  public record Feed(int nodeId, int source, long lagBlockCount) {}

  /**
   * Returns whether the replica votes, or keeps up with the log as an observer, and so may serve
   * reads.
   */
  public boolean isServing() {
    return isActive() || (lifecycle == ReplicaLifecycle.LEARNER && isObserver());
  }

  /** Returns whether it is an observer or a standby. */
  public boolean isObserver() {
    return feed != null && NodeIds.isObserver(feed.nodeId());
  }

  /**
   * Returns whether the replica has recovered in tier 2, so that it votes and may serve clients.
   */
  public boolean isActive() {
    return lifecycle == ReplicaLifecycle.VOTER;
  }

  /** Returns whether the replica counts towards the quorum of tier 2. */
  public boolean isVoting() {
    return isActive() && findFault().isEmpty();
  }

  /** Returns a fault of the host that keeps the replica from voting. */
  public Optional<String> findFault() {
    return Stream.of(diskFault, executionFault, clockFault).filter(Objects::nonNull).findFirst();
  }
}
