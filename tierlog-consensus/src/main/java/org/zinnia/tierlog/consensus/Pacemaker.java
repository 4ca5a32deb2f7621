package org.zinnia.tierlog.consensus;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/**
 * Keeps the round, sends a timeout vote when the leader is late, and collects others' timeout
 * votes.
 *
 * <p>One rule covers a dead, a slow and a censoring leader: it is late when it has shown no
 * progress for a timeout, when its commits are repeatedly slow, or when the host has work that is
 * overdue. A slow network looks the same, so each new leader has a grace period, which grows while
 * leaders keep failing.
 */
final class Pacemaker {
  /** The grace period stays at its base for as many failed rounds as fit in this time. */
  private static final int BASE_TIMEOUT_PERIOD_MS = 5000;

  private static final int MIN_BASE_TIMEOUT_ROUNDS = 3;
  private static final int MAX_GRACE_FACTOR = 8;

  /**
   * After this many base timeouts of progress, earlier failures and timeout votes are forgotten.
   */
  private static final int STABLE_TIMEOUTS = 4;

  /** Connections reopen one by one after an outage, so its first leader gets this much grace. */
  private static final int OUTAGE_GRACE_FACTOR = 2;

  private static final long NEVER = Long.MAX_VALUE;

  private final EngineConfig config;
  private final SafetyRules safety;
  private final Peers peers;
  private final StepClock clock;
  private final Deadline progressTimer;
  private final Deadline roundGrace;

  /** Until it expires, validators that started together may not have had the time to commit. */
  private final Deadline startGrace;

  private long round;
  private long roundStartMs;
  private long firstFailedRound;
  private long timelySinceMs;
  private long lastProgressMs;
  private long lateSinceMs = NEVER;

  private @Nullable Bytes timeoutVoteSignature;
  private @Nullable CandidateSweep timeoutVoteSweep;
  private @Nullable CandidateSweep roundStartSweep;
  private @Nullable SignatureCollector timeoutVotes;
  private long timeoutVotesStartMs;

  /** Creates a pacemaker whose first timeout is longer by {@code startDelayMs}. */
  Pacemaker(
      EngineConfig config, SafetyRules safety, Peers peers, StepClock clock, long startDelayMs) {
    this.config = config;
    this.safety = safety;
    this.peers = peers;
    this.clock = clock;
    this.progressTimer = new Deadline(clock);
    this.roundGrace = new Deadline(clock);
    this.startGrace = new Deadline(clock);
    TimeoutCertificate stored = safety.getState().timeoutVotes();
    round = Math.max(safety.getState().view().round(), stored == null ? 0 : stored.getNextRound());
    firstFailedRound = round;
    startRound(1);
    startGrace.restart(startDelayMs + config.getFirstTimeoutMs());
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
      // The rounds that a term change skips have not failed.
      firstFailedRound = Math.max(firstFailedRound, round - new View(round, 0).getRoundInTerm());
      long stallMs = clock.getNowMs() - Math.max(roundStartMs, lastProgressMs);
      boolean followsOutage = stallMs > (long) STABLE_TIMEOUTS * config.getFirstTimeoutMs();
      startRound(followsOutage ? OUTAGE_GRACE_FACTOR : 1);
    }
  }

  /** Rounds advance only by quorum, so the grace period does not grow while a quorum is absent. */
  private void startRound(int minGraceFactor) {
    int baseRoundCount =
        Math.max(MIN_BASE_TIMEOUT_ROUNDS, BASE_TIMEOUT_PERIOD_MS / config.getFirstTimeoutMs());
    long factor =
        Math.clamp(round - firstFailedRound - baseRoundCount + 1, minGraceFactor, MAX_GRACE_FACTOR);
    roundGrace.restart(factor * config.getFirstTimeoutMs());
    roundStartMs = clock.getNowMs();
    timelySinceMs = roundStartMs;
    timeoutVoteSignature = null;
    timeoutVoteSweep = null;
    roundStartSweep = null;
    timeoutVotes = null;
  }

  /** A round's first certificate shows that its leader has a quorum, and earns it a timeout. */
  void onFirstCertificate(View view) {
    if (view.round() == round) {
      progressTimer.restart(config.baseTimeoutMs());
    }
  }

  void onCommit(View view, boolean isRecovered) {
    if (view.round() < round) {
      return;
    }
    if (isRecovered) {
      startGrace.expire();
    }
    recordProgress();
  }

  /** Reports that the leader is alive, and that this validator sees nothing left to commit. */
  void onIdleLeader(View view) {
    if (view.round() == round) {
      recordProgress();
    }
  }

  private void recordProgress() {
    lastProgressMs = clock.getNowMs();
    progressTimer.restart(config.baseTimeoutMs());
    long stableSinceMs = clock.getNowMs() - (long) STABLE_TIMEOUTS * config.baseTimeoutMs();
    if (timelySinceMs <= stableSinceMs) {
      firstFailedRound = round;

      roundGrace.expire();
      timeoutVoteSweep = null;
    }
    if (timeoutVotesStartMs <= stableSinceMs) {
      timeoutVotes = null;
    }
  }

  /** Reports that the first leader has had the time to start. */
  void endStartGrace() {
    startGrace.expire();
  }

  void onLeaderLost(View view) {
    if (view.round() == round) {
      lateSinceMs = Long.MIN_VALUE;
      progressTimer.expire();
      roundGrace.expire();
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
   * Sends a timeout vote if that is due.
   *
   * @param hasLeaderFailed whether the leader has resigned or proved slow, which no grace excuses
   * @param isLeaderSilent the start grace covers a leader that waits for its voters, but not a
   *     silent one
   * @param extensionMs for how long the leader may be late
   */
  void poll(
      boolean hasLeaderFailed,
      boolean isLeaderSilent,
      boolean isWorkOverdue,
      long extensionMs,
      Supplier<Progress> progress) {
    if (safety.getState().view().round() < round) {
      if (roundStartSweep == null) {
        roundStartSweep = new CandidateSweep(config, peers, clock, round);
      }
      roundStartSweep.poll(() -> new EngineMessage.RoundStart(progress.get()));
    }
    boolean isLate = progressTimer.hasExpired() || isWorkOverdue;
    if (isLate) {
      timelySinceMs = clock.getNowMs();
    }
    // A slow network delays a leader's messages but does not stop them, so silence earns no growth.
    boolean isGraceOver =
        roundGrace.hasExpired()
            || (isLeaderSilent && clock.isDue(roundStartMs + config.getFirstTimeoutMs()));
    lateSinceMs = isLate && isGraceOver ? Math.min(lateSinceMs, clock.getNowMs()) : NEVER;
    // A dead leader prolongs the overload, but a series of silent ones means that proposals queue.
    long maxSilenceMs = Math.max(1, round - firstFailedRound) * config.baseTimeoutMs();
    long maxLateMs = isLeaderSilent ? Math.min(extensionMs, maxSilenceMs) : extensionMs;
    if (hasLeaderFailed
        || (lateSinceMs != NEVER
            && clock.isDue(lateSinceMs + maxLateMs)
            && (isLeaderSilent || startGrace.hasExpired()))) {
      if (timeoutVoteSweep == null) {
        timeoutVoteSweep = new CandidateSweep(config, peers, clock, round + 1);
      }
      timeoutVoteSweep.poll(
          () -> new EngineMessage.TimeoutVote(round, getTimeoutVoteSignature(), progress.get()));
    }
  }

  private Bytes getTimeoutVoteSignature() {
    if (timeoutVoteSignature == null) {
      timeoutVoteSignature = safety.signTimeoutVote(round);
    }
    return timeoutVoteSignature;
  }
}
