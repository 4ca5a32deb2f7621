package org.zinnia.tierlog.consensus;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.ComplaintCertificate;
import org.zinnia.tierlog.consensus.message.ComplaintStatement;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/**
 * Keeps the round and its timer, complains when the leader fails, and collects others' complaints.
 */
final class Pacemaker {
  /** The timeout stays at its base for as many failed rounds as fit in this time. */
  private static final int BASE_TIMEOUT_PERIOD_MS = 5000;

  private static final int MIN_BASE_TIMEOUT_ROUNDS = 3;
  private static final int MAX_TIMEOUT_FACTOR = 8;

  /** While commits continue, collected complaints are dropped after this many base timeouts. */
  private static final int COMPLAINT_LIFETIME_TIMEOUTS = 4;

  /**
   * How often the next round's first candidate is contacted, which keeps a connection to it open.
   */
  private static final int STANDBY_CONTACT_INTERVAL_MS = 10_000;

  private final EngineConfig config;
  private final SafetyRules safety;
  private final Peers peers;
  private final StepClock clock;
  private final Deadline timer;

  /**
   * Runs from a round's first commit. Until it expires, the leader is not blamed for what its
   * predecessor left out. Before that commit only the timer judges it, so that the timeout can
   * grow.
   */
  private final Deadline censorshipGrace;

  /** Until it expires, validators that started together may not have had the time to commit. */
  private final Deadline startGrace;

  private final Deadline nextStandbyContact;

  private long round;
  private long lastCertifiedRound = -1;
  private long roundStartMs;
  private long lastCommitRound = -1;
  private long firstFailedRound;
  private @Nullable Bytes complaintSignature;
  private @Nullable CandidateSweep complaintSweep;
  private @Nullable CandidateSweep roundStartSweep;
  private @Nullable SignatureCollector complaints;
  private long complaintsStartMs;

  /** Creates a pacemaker whose first timeout is longer by {@code startDelayMs}. */
  Pacemaker(
      EngineConfig config, SafetyRules safety, Peers peers, StepClock clock, long startDelayMs) {
    this.config = config;
    this.safety = safety;
    this.peers = peers;
    this.clock = clock;
    this.timer = new Deadline(clock);
    this.censorshipGrace = new Deadline(clock);
    this.startGrace = new Deadline(clock);
    this.nextStandbyContact = new Deadline(clock);
    ComplaintCertificate stored = safety.getState().complaints();
    round = Math.max(safety.getState().view().round(), stored == null ? 0 : stored.getNextRound());
    firstFailedRound = round;
    roundStartMs = clock.getNowMs();
    startGrace.restart(startDelayMs + config.baseTimeoutMs());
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
      complaintSignature = null;
      complaintSweep = null;
      roundStartSweep = null;
      complaints = null;
      timer.restart(getTimeoutMs());
    }
  }

  /** Rounds advance only by quorum, so the timeout does not grow while a quorum is absent. */
  private long getTimeoutMs() {
    int baseRoundCount =
        Math.max(MIN_BASE_TIMEOUT_ROUNDS, BASE_TIMEOUT_PERIOD_MS / config.baseTimeoutMs());
    long factor = Math.clamp(round - firstFailedRound - baseRoundCount + 1, 1, MAX_TIMEOUT_FACTOR);
    return factor * config.baseTimeoutMs();
  }

  /**
   * After the round's first, a commit earns only part of a timeout. A leader that commits just
   * inside each timeout therefore runs out of time, while one that is late now and then does not.
   */
  void onCommit(View view, boolean isRecovered) {
    if (view.round() < round) {
      return;
    }
    if (isRecovered) {
      startGrace.expire();
    }
    firstFailedRound = round;
    if (lastCommitRound < round) {
      lastCommitRound = round;
      timer.restart(config.baseTimeoutMs());
      censorshipGrace.restart(config.baseTimeoutMs());
      // Spread out, since each first contact costs the candidate a handshake.
      nextStandbyContact.restart(
          2L * config.baseTimeoutMs()
              + (long) config.baseTimeoutMs()
                  * config.validators().getIndex(config.self())
                  / CandidateSweep.WIDTH
                  / 4);
    } else {
      timer.extend(
          config.baseTimeoutMs() / 2 + config.proposalIntervalMs(), config.baseTimeoutMs());
    }
    if (clock.getNowMs() - complaintsStartMs
        > (long) COMPLAINT_LIFETIME_TIMEOUTS * config.baseTimeoutMs()) {
      complaints = null;
    }
  }

  /**
   * Restarts the timer, because the leader is alive and this validator sees nothing left to commit.
   */
  void onIdleLeader(View view) {
    if (view.round() == round) {
      timer.restart(config.baseTimeoutMs());
    }
  }

  /**
   * Adds half a timeout for a round's first certificate. A new leader runs its code for the first
   * time, and this is the first step that a faulty one cannot take without a quorum's votes.
   */
  void onCertificate(View view) {
    if (view.round() == round && lastCertifiedRound < round) {
      lastCertifiedRound = round;
      timer.extend(getTimeoutMs() / 2, getTimeoutMs());
    }
  }

  void onLeaderLost(View view) {
    if (view.round() == round) {
      timer.expire();
    }
  }

  void onAnswer(int member) {
    if (complaintSweep != null) {
      complaintSweep.onAnswer(member);
    }
    if (roundStartSweep != null) {
      roundStartSweep.onAnswer(member);
    }
  }

  /**
   * Collects a complaint about the current round, and returns the certificate that it completes.
   */
  @Nullable ComplaintCertificate onComplaint(int sender, EngineMessage.Complaint complaint) {
    if (complaint.round() != round) {
      return null;
    }
    ComplaintStatement statement = new ComplaintStatement(config.validators().getEngine(), round);
    if (complaints == null) {
      complaints = new SignatureCollector(config.validators(), peers, statement);
      complaintsStartMs = clock.getNowMs();
    }
    AggregateSignature signature = complaints.addShare(sender, complaint.signature());
    return signature == null ? null : new ComplaintCertificate(statement, signature);
  }

  /** The start grace covers a leader that waits for its voters, but not a silent one. */
  void poll(
      boolean hasLeaderResigned,
      boolean isLeaderSilent,
      boolean isLeaderCensoring,
      Supplier<Progress> progress) {
    if (safety.getState().view().round() < round) {
      if (roundStartSweep == null) {
        roundStartSweep = new CandidateSweep(config, peers, clock, round);
      }
      roundStartSweep.poll(() -> new EngineMessage.RoundStart(progress.get()));
    }
    if (hasLeaderResigned
        || (timer.hasExpired() && (isLeaderSilent || startGrace.hasExpired()))
        || (isLeaderCensoring && lastCommitRound == round && censorshipGrace.hasExpired())) {
      if (complaintSweep == null) {
        complaintSweep = new CandidateSweep(config, peers, clock, round + 1);
      }
      complaintSweep.poll(
          () -> new EngineMessage.Complaint(round, getComplaintSignature(), progress.get()));
    } else {
      complaintSweep = null;
      if (lastCommitRound == round
          && nextStandbyContact.restartIfExpired(STANDBY_CONTACT_INTERVAL_MS)) {
        peers.send(
            config.validators().getLeader(new View(round + 1, 0)),
            new EngineMessage.Report(progress.get()));
      }
    }
  }

  private Bytes getComplaintSignature() {
    if (complaintSignature == null) {
      complaintSignature = safety.signComplaint(round);
    }
    return complaintSignature;
  }
}
