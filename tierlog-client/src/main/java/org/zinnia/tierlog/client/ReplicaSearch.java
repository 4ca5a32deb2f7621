package org.zinnia.tierlog.client;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;

/**
 * Probes several replicas at once and takes the first healthy one to answer, so a dead or paused
 * candidate costs no timeout. It probes all replicas in rounds, best first, and then starts over.
 */
final class ReplicaSearch {
  private static final int PROBES_PER_ROUND = 3;
  private static final long MIN_ROUND_INTERVAL_MS = 200;
  private static final long MAX_ROUND_INTERVAL_MS = 800;

  private final ClusterAccess cluster;
  private final IntPredicate isExcluded;
  private final Predicate<GetStatusResponse> isUseful;
  private final CompletableFuture<Integer> result = new CompletableFuture<>();
  private final BitSet probed = new BitSet();
  private long intervalMs = MIN_ROUND_INTERVAL_MS;
  private long earliestRoundMs = Long.MIN_VALUE;
  private boolean isEnded;

  /** Once a status fails {@code isUseful}, rounds are a resend timeout apart. */
  ReplicaSearch(
      ClusterAccess cluster, IntPredicate isExcluded, Predicate<GetStatusResponse> isUseful) {
    this.isUseful = isUseful;
    this.cluster = cluster;
    this.isExcluded = isExcluded;
  }

  /** Returns the replica. The future never fails, and never completes within this call. */
  CompletableFuture<Integer> start() {
    long nowMs = ClusterAccess.getNowMs();
    ReplicaRanking ranking = cluster.getRanking();
    // Replicas that all pass the probe and then fail must not cause a busy loop.
    boolean isAllAvoided = ranking.isAvoided(ranking.rankReplicas(nowMs).getFirst(), nowMs);
    cluster.scheduleTask(isAllAvoided ? intervalMs : 0, this::runRound);
    return result;
  }

  /** Stops probing, and leaves the future incomplete. */
  void cancel() {
    isEnded = true;
  }

  private void runRound() {
    if (isEnded) {
      return;
    }
    long nowMs = ClusterAccess.getNowMs();
    if (nowMs < earliestRoundMs) {
      cluster.scheduleTask(earliestRoundMs - nowMs, this::runRound);
      return;
    }
    for (int replica : selectCandidates()) {
      probed.set(replica);
      cluster.probeReplica(
          replica,
          status -> {
            if (!isUseful.test(status)) {
              earliestRoundMs = nowMs + cluster.getConfiguration().parameters().resendTimeoutMs();
            } else if (!isEnded) {
              isEnded = true;
              result.complete(replica);
            }
          });
    }
    cluster.scheduleTask(intervalMs, this::runRound);
    intervalMs = Math.min(2 * intervalMs, MAX_ROUND_INTERVAL_MS);
  }

  /** An avoided replica does not share a round with a better one, since it might answer first. */
  private List<Integer> selectCandidates() {
    long nowMs = ClusterAccess.getNowMs();
    ReplicaRanking ranking = cluster.getRanking();
    List<Integer> ranked =
        ranking.rankReplicas(nowMs).stream().filter(replica -> !isExcluded.test(replica)).toList();
    if (ranked.stream().allMatch(probed::get)) {
      probed.clear();
    }
    List<Integer> remaining = ranked.stream().filter(replica -> !probed.get(replica)).toList();
    boolean isAvoided = ranking.isAvoided(remaining.getFirst(), nowMs);
    return remaining.stream()
        .takeWhile(replica -> ranking.isAvoided(replica, nowMs) == isAvoided)
        .limit(PROBES_PER_ROUND)
        .toList();
  }
}
