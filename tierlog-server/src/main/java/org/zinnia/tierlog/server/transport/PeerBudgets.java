package org.zinnia.tierlog.server.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.runtime.CpuBudget;

/** The {@link CpuBudget} of each peer, which both its traffic classes share. Thread-safe. */
final class PeerBudgets {
  /**
   * The own lane's votes wait for the committee's messages, so those go ahead of relayed batches.
   */
  private static final double OWN_COMMITTEE_WEIGHT = 4;

  /** A member's standby and observers together weigh as much as its replica. */
  private static final double OBSERVER_WEIGHT = 1.0 / (1 + NodeIds.MAX_OBSERVERS_PER_MEMBER);

  /**
   * Four times what receiving the log costs at 500,000 instructions/s. A peer supplies one lane.
   */
  private static final double CORES_FOR_ALL_LANES = 6;

  private static final double MIN_CORES = 0.25;

  /** A peer can cause about 2 ms of work with an invalid certificate. */
  private static final long MISBEHAVIOR_PENALTY_NS = 50_000_000;

  private final EpochChain epochs;
  private final int self;
  private final Map<Integer, CpuBudget> budgets = new ConcurrentHashMap<>();

  PeerBudgets(EpochChain epochs, int self) {
    this.epochs = epochs;
    this.self = self;
  }

  CpuBudget getBudget(int peer) {
    return budgets.computeIfAbsent(peer, this::createBudget);
  }

  void chargeMisbehavior(int peer) {
    getBudget(peer).chargeCpu(MISBEHAVIOR_PENALTY_NS, System.nanoTime());
  }

  private CpuBudget createBudget(int peer) {
    double maxCores =
        Math.max(MIN_CORES, CORES_FOR_ALL_LANES / epochs.getLatestEpoch().getLaneCount());
    return new CpuBudget(maxCores, () -> getWeight(peer), System.nanoTime());
  }

  private double getWeight(int peer) {
    if (NodeIds.isObserver(peer)) {
      return OBSERVER_WEIGHT;
    }
    Epoch epoch = epochs.getLatestEpoch();
    boolean isOwnCommittee =
        epoch.getValidators().contains(peer)
            && epoch.getCommittees().get(epoch.getLane(peer)).contains(NodeIds.getVoterId(self));
    return isOwnCommittee ? OWN_COMMITTEE_WEIGHT : 1;
  }
}
