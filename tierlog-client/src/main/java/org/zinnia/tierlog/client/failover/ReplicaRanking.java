package org.zinnia.tierlog.client.failover;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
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

  /** Stalls affect a search until none has occurred for this time, which exceeds any attempt. */
  private static final long STALL_HISTORY_MS = 3 * 3_600_000;

  private static final int NEAR_REPLICAS_PER_FAR = 2;

  /** The classes of a search's candidates, best first. */
  enum Priority {
    NORMAL,
    STALLED_EARLIER,
    AVOIDED
  }

  private record Stall(long avoidedUntilMs, long avoidanceMs) {
    long getStartMs() {
      return avoidedUntilMs - avoidanceMs;
    }
  }

  private final int member;
  private final EpochChain epochs;
  private final Map<Integer, Long> avoidedUntilMs = new HashMap<>();
  private final Map<Integer, Stall> lastStalls = new HashMap<>();
  private List<Integer> preferences = List.of();

  /**
   * The start of the epoch of {@link #preferences}. A recovery plan can reuse an epoch's number.
   */
  private @Nullable Checkpoint preferencesStart;

  private long stallHistoryEndMs = Long.MIN_VALUE;

  public ReplicaRanking(int member, EpochChain epochs) {
    this.member = member;
    this.epochs = epochs;
  }

  /** Returns every replica, best first. Avoided ones come last, in the order in which that ends. */
  public List<Integer> rankReplicas(long nowMs) {
    return getPreferences().stream()
        .sorted(
            Comparator.comparingLong(
                replica -> Math.max(nowMs, avoidedUntilMs.getOrDefault(replica, nowMs))))
        .toList();
  }

  /**
   * Returns the order of a search. An attempt can outlast an avoidance, so replicas that have
   * stalled follow the others, least recent first. Otherwise a few could take all attempts.
   */
  List<Integer> rankCandidates(long nowMs) {
    if (nowMs > stallHistoryEndMs) {
      lastStalls.clear();
    }
    return rankReplicas(nowMs).stream()
        .sorted(
            Comparator.<Integer, Priority>comparing(replica -> getPriority(replica, nowMs))
                .thenComparingLong(
                    replica ->
                        getPriority(replica, nowMs) == Priority.STALLED_EARLIER
                            ? Objects.requireNonNull(lastStalls.get(replica)).getStartMs()
                            : 0))
        .toList();
  }

  Priority getPriority(int replica, long nowMs) {
    if (isAvoided(replica, nowMs)) {
      return Priority.AVOIDED;
    }
    return lastStalls.containsKey(replica) ? Priority.STALLED_EARLIER : Priority.NORMAL;
  }

  public boolean isAvoided(int replica, long nowMs) {
    return avoidedUntilMs.getOrDefault(replica, nowMs) > nowMs;
  }

  public void avoidUnavailable(int replica, long nowMs) {
    avoidedUntilMs.merge(replica, nowMs + UNAVAILABLE_AVOIDANCE_MS, Math::max);
  }

  public void avoidStalled(int replica, long nowMs) {
    avoidedUntilMs.merge(replica, recordStall(replica, nowMs).avoidedUntilMs(), Math::max);
  }

  public void avoidInvalid(int replica, long nowMs) {
    avoidedUntilMs.merge(replica, nowMs + INVALID_AVOIDANCE_MS, Math::max);
  }

  private Stall recordStall(int replica, long nowMs) {
    Stall last = lastStalls.get(replica);
    if (last != null && nowMs < last.avoidedUntilMs()) {
      // Concurrent calls report the same stall.
      return last;
    }
    long avoidanceMs =
        last == null || nowMs > last.avoidedUntilMs() + MAX_STALL_AVOIDANCE_MS
            ? MIN_STALL_AVOIDANCE_MS
            : Math.min(2 * last.avoidanceMs(), MAX_STALL_AVOIDANCE_MS);
    Stall stall = new Stall(nowMs + avoidanceMs, avoidanceMs);
    lastStalls.put(replica, stall);
    stallHistoryEndMs = nowMs + STALL_HISTORY_MS;
    return stall;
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
