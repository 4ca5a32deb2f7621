package org.zinnia.tierlog.client.failover;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.PeerSelector;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Shuffle;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * The order in which one client tries replicas. A failure moves a replica to the end for a while.
 */
public final class ReplicaRanking {
  private static final long UNAVAILABLE_AVOIDANCE_MS = 500;
  private static final long INVALID_AVOIDANCE_MS = 600_000;

  /**
   * A first stall is usually the whole log's. A replica that stalls repeatedly is avoided for
   * longer.
   */
  private static final long MIN_STALL_AVOIDANCE_MS = 4_000;

  private static final long MAX_STALL_AVOIDANCE_MS = 64_000;

  /** A stall affects searches for this time, which exceeds any attempt. */
  private static final long STALL_HISTORY_MS = 3 * 3_600_000;

  private static final int NEAR_REPLICAS_PER_FAR = 2;

  /** The classes of a search's candidates, best first. */
  enum Priority {
    NORMAL,
    STALLED_EARLIER,
    AVOIDED
  }

  private final int member;
  private final EpochChain epochs;
  private final PeerSelector selector =
      new PeerSelector(
          new PeerSelector.Settings(
              /* initialLatencyMs= */ 0,
              MIN_STALL_AVOIDANCE_MS,
              MAX_STALL_AVOIDANCE_MS,
              STALL_HISTORY_MS,
              /* retryRatio= */ 0,
              /* maxRetryBudget= */ 0));
  private List<Integer> preferences = List.of();

  /**
   * The start of the epoch of {@link #preferences}. A recovery plan can reuse an epoch's number.
   */
  private @Nullable Checkpoint preferencesStart;

  public ReplicaRanking(int member, EpochChain epochs) {
    this.member = member;
    this.epochs = epochs;
  }

  /** Returns every replica, best first. Avoided ones come last, in the order in which that ends. */
  public List<Integer> rankReplicas(long nowMs) {
    return Stream.concat(
            getPreferences().stream().filter(replica -> !isAvoided(replica, nowMs)),
            rankCandidates(nowMs).stream().filter(replica -> isAvoided(replica, nowMs)))
        .toList();
  }

  /** Returns the order of a search, in which replicas that have stalled follow the others. */
  List<Integer> rankCandidates(long nowMs) {
    return selector.rankPeers(getPreferences(), nowMs);
  }

  Priority getPriority(int replica, long nowMs) {
    if (isAvoided(replica, nowMs)) {
      return Priority.AVOIDED;
    }
    return selector.hasFailed(replica, nowMs) ? Priority.STALLED_EARLIER : Priority.NORMAL;
  }

  public boolean isAvoided(int replica, long nowMs) {
    return selector.isInBackoff(replica, nowMs);
  }

  public void avoidUnavailable(int replica, long nowMs) {
    selector.suspendPeer(replica, nowMs + UNAVAILABLE_AVOIDANCE_MS);
  }

  public void avoidStalled(int replica, long nowMs) {
    selector.recordFailure(replica, nowMs);
  }

  public void avoidInvalid(int replica, long nowMs) {
    selector.suspendPeer(replica, nowMs + INVALID_AVOIDANCE_MS);
  }

  private List<Integer> getPreferences() {
    Epoch epoch = epochs.getLatestEpoch();
    if (!epoch.getStartCheckpoint().equals(preferencesStart)) {
      preferencesStart = epoch.getStartCheckpoint();
      preferences = computePreferences(epoch);
    }
    return preferences;
  }

  /**
   * Prefers the member's own replica, then other committees, since a committee may fail as a whole.
   * So may a region, so every third candidate is from another one. The order is otherwise a shuffle
   * that differs for each member, so that the clients of failed replicas spread.
   */
  private List<Integer> computePreferences(Epoch epoch) {
    if (NodeIds.isObserver(member)) {
      // An observer's key reads only from that observer.
      return List.of(member);
    }

    // A recovery plan may have discarded the record that added the member.
    String region = member < epoch.getMembers().size() ? epoch.getMember(member).region() : "";
    List<Integer> shuffled =
        Shuffle.shuffleMembers(
            epoch.getValidators().getMembers(),
            epoch.getSeed(),
            out -> out.writeString("failover").writeInt(member));
    Map<Boolean, Deque<Integer>> byNearness =
        shuffled.stream()
            .filter(replica -> replica != member)
            .sorted(
                Comparator.comparing(replica -> epoch.getLane(replica) == epoch.getLane(member)))
            .collect(
                Collectors.partitioningBy(
                    replica -> epoch.getMember(replica).region().equals(region),
                    Collectors.toCollection(ArrayDeque::new)));
    Deque<Integer> near = Objects.requireNonNull(byNearness.get(true));
    Deque<Integer> far = Objects.requireNonNull(byNearness.get(false));
    List<Integer> ranked = new ArrayList<>(shuffled.contains(member) ? List.of(member) : List.of());
    for (int position = 1; ranked.size() < shuffled.size(); position++) {
      boolean prefersFar = position % (NEAR_REPLICAS_PER_FAR + 1) == 0;
      ranked.add((near.isEmpty() || (prefersFar && !far.isEmpty()) ? far : near).removeFirst());
    }
    return ranked;
  }
}
