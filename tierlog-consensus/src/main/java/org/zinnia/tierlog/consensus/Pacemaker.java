package org.zinnia.tierlog.consensus;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** Keeps the round, delivers this validator's timeout vote, and collects those of the others. */
final class Pacemaker {
  private final LeaderLimits limits;
  private final EngineConfig config;
  private final SafetyRules safety;
  private final Peers peers;
  private final StepClock clock;
  private final Runnable onNewRound;

  private long round;
  private long roundStartMs;

  private @Nullable Bytes timeoutVoteSignature;
  private @Nullable CandidateSweep timeoutVoteSweep;
  private @Nullable CandidateSweep roundStartSweep;
  private @Nullable TimeoutVotePool timeoutVotes;
  private long lastTimeoutMs;

  Pacemaker(LeaderLimits limits, SafetyRules safety, Peers peers, Runnable onNewRound) {
    this.limits = limits;
    this.config = limits.config();
    this.safety = safety;
    this.peers = peers;
    this.clock = limits.clock();
    this.onNewRound = onNewRound;
    TimeoutCertificate stored = safety.getState().timeoutVotes();
    round = Math.max(safety.getState().view().round(), stored == null ? 0 : stored.getNextRound());
    roundStartMs = clock.getNowMs();
  }

  long getRound() {
    return round;
  }

  long getRoundStartMs() {
    return roundStartMs;
  }

  /** Moves to a round that a certificate authorises, unless this validator is already there. */
  void enterRound(long nextRound) {
    if (nextRound > round) {
      round = nextRound;
      roundStartMs = clock.getNowMs();
      timeoutVoteSignature = null;
      timeoutVoteSweep = null;
      roundStartSweep = null;
      timeoutVotes = null;
      onNewRound.run();
    }
  }

  /** Forgets old timeout votes, so that unrelated false alarms do not add up to a quorum. */
  void onProgress() {
    long stableSinceMs =
        clock.getNowMs() - (long) ViewTimer.STABLE_TIMEOUT_COUNT * limits.getCommitTimeoutMs();
    if (lastTimeoutMs <= stableSinceMs) {
      timeoutVoteSweep = null;
    }
    if (timeoutVotes != null) {
      // A vote that still holds is repeated in every timeout.
      timeoutVotes.removeVotesBefore(
          clock.getNowMs() - limits.getCommitTimeoutMs() - limits.getRoundTripMs() / 2);
    }
  }

  void onAnswer(int member) {
    if (timeoutVoteSweep != null) {
      timeoutVoteSweep.onAnswer(member);
    }
    if (roundStartSweep != null) {
      roundStartSweep.onAnswer(member);
    }
  }

  /** Keeps a timeout vote if it is about the current round. */
  void onTimeoutVote(int sender, EngineMessage.TimeoutVote vote) {
    if (vote.round() == round) {
      if (timeoutVotes == null) {
        timeoutVotes = new TimeoutVotePool(config.validators(), peers, round);
      }
      timeoutVotes.addVote(sender, vote.signature(), clock.getNowMs());
    }
  }

  /**
   * Returns a certificate that ends the current round, or null if there are too few votes. A
   * majority suffices if {@code commit} is of that round.
   */
  @Nullable TimeoutCertificate assembleCertificate(@Nullable QuorumCertificate commit) {
    if (timeoutVotes == null) {
      return null;
    }
    int quorum = config.validators().getQuorum();
    boolean hasCommit = commit != null && commit.getView().round() == round;
    AggregateSignature sum =
        timeoutVotes.aggregateVotes(hasCommit ? peers.getEarlyTimeoutThreshold() : quorum);
    if (sum == null) {
      return null;
    }
    TimeoutStatement statement = timeoutVotes.getStatement();
    // The last possible round cannot end, and its votes must not be verified in each poll.
    timeoutVotes = null;
    return new TimeoutCertificate(
        statement, sum, sum.signers().cardinality() < quorum ? commit : null);
  }

  /**
   * Seeks a leader for a round without one, and sends the timeout vote while that is due. Returns
   * whether that vote is the round's first, or the first after a stable period.
   */
  boolean poll(boolean isTimeoutVoteDue, int lagMs, Supplier<Progress> progress) {
    if (safety.getState().view().round() < round) {
      if (roundStartSweep == null) {
        roundStartSweep = new CandidateSweep(config, peers, clock, round);
      }
      roundStartSweep.poll(() -> new EngineMessage.RoundStart(progress.get()));
    }
    boolean isNewVote = isTimeoutVoteDue && timeoutVoteSweep == null;
    if (isTimeoutVoteDue) {
      lastTimeoutMs = clock.getNowMs();
      if (timeoutVoteSweep == null) {
        timeoutVoteSweep = new CandidateSweep(config, peers, clock, round + 1);
      }
      timeoutVoteSweep.poll(
          () ->
              new EngineMessage.TimeoutVote(
                  round, getTimeoutVoteSignature(), lagMs, progress.get()));
    }
    return isNewVote;
  }

  private Bytes getTimeoutVoteSignature() {
    if (timeoutVoteSignature == null) {
      timeoutVoteSignature = safety.signTimeoutVote(round);
    }
    return timeoutVoteSignature;
  }
}
