package org.zinnia.tierlog.client;

/** Sets the horizons of the replicas of a {@link FakeCluster}. */
public final class FakeHorizons {
  private FakeHorizons() {}

  /** Makes the replicas of the first {@code memberCount} members prune all that is ordered. */
  public static void pruneReplicas(FakeCluster cluster, int memberCount) {
    FakeLog.Snapshot base = cluster.expireHistory();
    for (int member = 0; member < memberCount; member++) {
      cluster.getReplica(member).horizon = base;
    }
  }

  public static void pruneAllReplicas(FakeCluster cluster) {
    pruneReplicas(cluster, FakeCluster.MEMBER_COUNT);
  }
}
