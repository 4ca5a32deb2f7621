package org.zinnia.tierlog.consensus;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** Keeps the round, delivers this validator's timeout vote, and collects those of the others. */
final class Pacemaker {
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
  private @Nullable SignatureCollector timeoutVotes;
  private long timeoutVotesStartMs;
  private long lastTimeoutMs;

  Pacemaker(
      EngineConfig config, SafetyRules safety, Peers peers, StepClock clock, Runnable onNewRound) {
    this.config = config;
    this.safety = safety;
    this.peers = peers;
    this.clock = clock;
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
        clock.getNowMs() - (long) ViewTimer.STABLE_TIMEOUT_COUNT * config.baseTimeoutMs();
    if (lastTimeoutMs <= stableSinceMs) {
      timeoutVoteSweep = null;
    }
    if (timeoutVotesStartMs <= stableSinceMs) {
      timeoutVotes = null;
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

  /**
   * Collects a timeout vote about the current round, and returns the certificate that it completes.
   */
  @Nullable TimeoutCertificate onTimeoutVote(int sender, EngineMessage.TimeoutVote timeoutVote) {
    if (timeoutVote.round() != round) {
      return null;
    }
    TimeoutStatement statement = new TimeoutStatement(config.validators().getEngine(), round);
    if (timeoutVotes == null) {
      timeoutVotes = new SignatureCollector(config.validators(), peers, statement);
      timeoutVotesStartMs = clock.getNowMs();
    }
    AggregateSignature signature = timeoutVotes.addShare(sender, timeoutVote.signature());
    return signature == null ? null : new TimeoutCertificate(statement, signature);
  }

  /**
   * Seeks a leader for a round without one, and sends the timeout vote while that is due. Returns
   * whether that vote is the round's first, or the first after a stable period.
   */
  boolean poll(boolean isTimeoutVoteDue, Supplier<Progress> progress) {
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
          () -> new EngineMessage.TimeoutVote(round, getTimeoutVoteSignature(), progress.get()));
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
