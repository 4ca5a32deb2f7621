package org.zinnia.tierlog.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The replica that reads go to. It is the preferred replica until that fails, and then the result
 * of a search. The route returns to the preferred replica once that passes a probe.
 */
final class ReplicaRoute {
  private static final int NONE = -1;
  private static final long RETURN_PROBE_INTERVAL_MS = 500;

  private final ClusterAccess cluster;
  private int preferred = NONE;
  private int current = NONE;
  private @Nullable ReplicaSearch search;
  private CompletableFuture<Integer> selection = new CompletableFuture<>();
  private long nextReturnProbeMs = Long.MIN_VALUE;

  ReplicaRoute(ClusterAccess cluster, int preferred) {
    this.cluster = cluster;
    setPreferred(preferred);
  }

  void setPreferred(int replica) {
    preferred = replica;
    if (search == null && !cluster.getRanking().isAvoided(replica, ClusterAccess.getNowMs())) {
      current = replica;
    }
  }

  /** Returns the replica in use, or the preferred one during a search. */
  int getReplica() {
    return current == NONE ? preferred : current;
  }

  /** Returns the replica to use now. The future never fails: a search lasts until one is found. */
  CompletableFuture<Integer> selectReplica() {
    if (current != NONE) {
      probePreferred();
      return CompletableFuture.completedFuture(current);
    }
    if (search == null) {
      selection = new CompletableFuture<>();
      search = new ReplicaSearch(cluster);
      cluster.handleResult(search.start(), this::useReplica, selection::completeExceptionally);
    }
    return selection;
  }

  void reportFailure(int replica, ReplicaFailure failure) {
    cluster.recordFailure(replica, failure);
    if (current == replica) {
      current = NONE;
    }
  }

  void cancelSearch() {
    if (search != null) {
      search.cancel();
      search = null;
    }
  }

  private void probePreferred() {
    long nowMs = ClusterAccess.getNowMs();
    int replica = preferred;
    if (current == replica
        || nowMs < nextReturnProbeMs
        || cluster.getRanking().isAvoided(replica, nowMs)) {
      return;
    }
    nextReturnProbeMs = nowMs + RETURN_PROBE_INTERVAL_MS;
    cluster.probeReplica(
        replica,
        _ -> {
          if (preferred == replica
              && !cluster.getRanking().isAvoided(replica, ClusterAccess.getNowMs())) {
            useReplica(replica);
          }
        });
  }

  /** Moves the route to a replica that is known to work, and ends a search. */
  void useReplica(int replica) {
    current = replica;
    cancelSearch();
    selection.complete(replica);
  }
}
