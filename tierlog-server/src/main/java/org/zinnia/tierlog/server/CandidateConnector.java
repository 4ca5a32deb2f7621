package org.zinnia.tierlog.server;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Keeps connections to the next leaders of tier 2 and of every lane. Without a full mesh, each
 * would otherwise begin its view with a handshake for every member.
 */
final class CandidateConnector {
  /** A timeout vote goes to further candidates only if these do not all answer. */
  private static final int CANDIDATE_COUNT = 4;

  /** Members dial in turn, so that a candidate is dialled by 50 of them a second at most. */
  private static final long TURN_MS = 20;

  /** The first period passes without a dial, so that none competes with the start. */
  private static final long MIN_PERIOD_MS = 10_000;

  private final EpochChain epochs;
  private final int self;
  private final Supplier<ReplicaStatus> currentStatus;
  private final BiConsumer<Integer, TrafficClass> dialer;
  private int candidateIndex;

  CandidateConnector(
      EpochChain epochs,
      int self,
      Supplier<ReplicaStatus> currentStatus,
      BiConsumer<Integer, TrafficClass> dialer) {
    this.epochs = epochs;
    this.self = self;
    this.currentStatus = currentStatus;
    this.dialer = dialer;
  }

  /** Dials periodically on {@code executor}, until that is shut down. */
  void startTimer(ScheduledExecutorService executor) {
    long periodMs = Math.max(MIN_PERIOD_MS, TURN_MS * epochs.getLatestEpoch().getMembers().size());
    var _ =
        executor.scheduleWithFixedDelay(
            this::dialCandidates, periodMs + TURN_MS * self, periodMs, TimeUnit.MILLISECONDS);
  }

  private void dialCandidates() {
    Epoch epoch = epochs.getLatestEpoch();
    ValidatorSet validators = epoch.getValidators();
    ReplicaStatus status = currentStatus.get();
    if (!validators.contains(getNodeId()) || status.epoch() != epoch.getNumber()) {
      return;
    }
    int index = candidateIndex % validators.getCandidateCount();
    candidateIndex = (candidateIndex + 1) % CANDIDATE_COUNT;
    dialMember(
        validators.getLeader(new View(status.topLayerView().round() + 1, index)),
        TrafficClass.CONTROL);
    // Replicas that share cores also share one machine's memory for all these connections.
    if (Parameters.isPackedInterval(epoch.getParameters().blockIntervalMs())) {
      return;
    }
    for (int lane = 0; lane < status.laneLeaders().size(); lane++) {
      int successor = epoch.getCommittees().get(lane).getSuccessor(status.laneLeaders().get(lane));
      dialMember(successor, TrafficClass.CONTROL);
      dialMember(successor, TrafficClass.BULK);
    }
  }

  private int getNodeId() {
    return epochs.getLatestEpoch().getConfiguration().getNodeId(self);
  }

  private void dialMember(int member, TrafficClass trafficClass) {
    if (member != getNodeId()) {
      dialer.accept(member, trafficClass);
    }
  }
}
