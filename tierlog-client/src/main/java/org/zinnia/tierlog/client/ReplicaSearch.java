package org.zinnia.tierlog.client;

import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.failover.ProbeRounds;
import org.zinnia.tierlog.client.failover.ReplicaRanking;

/** Runs {@link ProbeRounds} until a healthy replica answers. */
final class ReplicaSearch {
  private final ClusterAccess cluster;
  private final ProbeRounds rounds;
  private final CompletableFuture<Integer> result = new CompletableFuture<>();
  private boolean isEnded;

  ReplicaSearch(ClusterAccess cluster) {
    this.cluster = cluster;
    this.rounds =
        new ProbeRounds(
            cluster.getRanking(),
            cluster.getConfiguration().computeEffectiveParameters().resendTimeoutMs());
  }

  /** Returns the replica. The future never fails, and never completes within this call. */
  CompletableFuture<Integer> start() {
    long nowMs = ClusterAccess.getNowMs();
    ReplicaRanking ranking = cluster.getRanking();
    // Replicas that all pass the probe and then fail must not cause a busy loop.
    boolean isAllAvoided = ranking.isAvoided(ranking.rankReplicas(nowMs).getFirst(), nowMs);
    cluster.scheduleTask(isAllAvoided ? rounds.getIntervalMs() : 0, this::runRound);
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
    for (int replica : rounds.startRound(_ -> false, ClusterAccess.getNowMs())) {
      cluster.probeReplica(
          replica,
          _ -> {
            if (!isEnded) {
              isEnded = true;
              result.complete(replica);
            }
          });
    }
    cluster.scheduleTask(rounds.getIntervalMs(), this::runRound);
  }
}
