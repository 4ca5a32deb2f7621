package org.zinnia.tierlog.server;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Keeps connections to the candidates that would receive this replica's next timeout vote in tier
 * 2. Without a full mesh, each would otherwise begin a view change with a handshake for every
 * member.
 */
final class CandidateConnector {
  /** A timeout vote goes to further candidates only if these do not all answer. */
  private static final int CANDIDATE_COUNT = 4;

  /** Members dial in turn, so that a candidate gets 100 handshakes a second. */
  private static final long TURN_MS = 10;

  private final EpochChain epochs;
  private final int self;
  private final LongSupplier currentRound;
  private final IntConsumer dialer;

  private int candidateIndex;

  CandidateConnector(EpochChain epochs, int self, LongSupplier currentRound, IntConsumer dialer) {
    this.epochs = epochs;
    this.self = self;
    this.currentRound = currentRound;
    this.dialer = dialer;
  }

  /** Dials periodically on {@code executor}, until that is shut down. */
  void startTimer(ScheduledExecutorService executor) {
    long periodMs = TURN_MS * Limits.MAX_MEMBERS;
    var _ =
        executor.scheduleWithFixedDelay(
            this::dialNextCandidate, periodMs + TURN_MS * self, periodMs, TimeUnit.MILLISECONDS);
  }

  void dialNextCandidate() {
    ValidatorSet validators = epochs.getLatestEpoch().getValidators();
    int index = candidateIndex % validators.getCandidateCount();
    int candidate = validators.getLeader(new View(currentRound.getAsLong() + 1, index));
    candidateIndex = (candidateIndex + 1) % CANDIDATE_COUNT;
    int nodeId = epochs.getLatestEpoch().getConfiguration().getNodeId(self);
    if (candidate != nodeId && validators.contains(nodeId)) {
      dialer.accept(candidate);
    }
  }
}
