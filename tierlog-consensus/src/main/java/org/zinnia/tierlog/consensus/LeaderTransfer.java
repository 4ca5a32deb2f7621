package org.zinnia.tierlog.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/**
 * Returns the lead to a better-placed validator that has been signing commit certificates.
 *
 * <p>Each validator sends that successor a timeout vote for the round before the successor's next
 * turn. The present leader keeps working until a quorum has done so and the successor claims that
 * turn. Neither of them can choose the other, or prevent the choice of a further successor.
 */
final class LeaderTransfer {
  /** A transfer may go to a liar, so each one doubles the delay of the next, this often at most. */
  private static final int MAX_DOUBLING_COUNT = 6;

  /** A view that has needed no transfer for this many base timeouts resets the delay. */
  private static final int RESET_TIMEOUTS = 128;

  /** A certificate has only the first quorum of votes, so a healthy validator misses some. */
  private static final int MAX_MISSED_COMMITS = 32;

  private static final int MAX_SUCCESSOR_COUNT = 4;
  private static final long NEVER = Long.MAX_VALUE;

  private final EngineConfig config;
  private final ValidatorSet validators;
  private final SafetyRules safety;
  private final Peers peers;
  private final StepClock clock;
  private final Deadline nextVote;

  /** The validators that are better placed than the leader, best first. */
  private final List<Successor> successors = new ArrayList<>();

  private long viewStartMs;
  private int doublingCount;
  private boolean hasVoted;
  private @Nullable SignatureCollector votes;

  private static final class Successor {
    final int member;

    /** A timeout certificate of this round opens the member's next turn. */
    final long precedingRound;

    long signingSinceMs = NEVER;
    int missedCommitCount;

    Successor(int member, long precedingRound) {
      this.member = member;
      this.precedingRound = precedingRound;
    }
  }

  LeaderTransfer(EngineConfig config, SafetyRules safety, Peers peers, StepClock clock) {
    this.config = config;
    this.validators = config.validators();
    this.safety = safety;
    this.peers = peers;
    this.clock = clock;
    this.nextVote = new Deadline(clock);
    onNewView(safety.getState().view());
  }

  void onNewView(View view) {
    if (hasVoted) {
      doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
    } else if (clock.getNowMs() - viewStartMs >= (long) RESET_TIMEOUTS * config.baseTimeoutMs()) {
      doublingCount = 0;
    }
    viewStartMs = clock.getNowMs();
    hasVoted = false;
    votes = null;
    successors.clear();
    int leader = validators.getLeader(view);
    long endRound = Math.min(view.round() + validators.getCandidateCount(), Limits.MAX_COUNTER);
    for (long round = view.round() + 1; round < endRound; round++) {
      int member = validators.getLeader(new View(round, 0));
      if (validators.isPreferredLeader(member, leader)) {
        successors.add(new Successor(member, round - 1));
      }
    }
    successors.sort(
        Comparator.comparingInt(successor -> validators.getRegionRank(successor.member)));
  }

  /** Returns whether this validator has voted for a transfer in the current view. */
  boolean hasVoted() {
    return hasVoted;
  }

  void onCommit(QuorumCertificate certificate) {
    for (Successor successor : successors) {
      if (validators.hasSigned(successor.member, certificate)) {
        successor.signingSinceMs = Math.min(successor.signingSinceMs, clock.getNowMs());
        successor.missedCommitCount = 0;
      } else if (++successor.missedCommitCount > MAX_MISSED_COMMITS) {
        successor.signingSinceMs = NEVER;
      }
    }
  }

  /** Collects a vote for this validator's next turn, and returns the certificate it completes. */
  @Nullable TimeoutCertificate onTimeoutVote(int sender, TimeoutVote vote) {
    if (successors.stream()
        .noneMatch(own -> own.member == config.self() && own.precedingRound == vote.round())) {
      return null;
    }
    TimeoutStatement statement = new TimeoutStatement(validators.getEngine(), vote.round());
    if (votes == null) {
      votes = new SignatureCollector(validators, peers, statement);
    }
    AggregateSignature signature = votes.addShare(sender, vote.signature());
    return signature == null ? null : new TimeoutCertificate(statement, signature, null);
  }

  /** Votes for the best successor, and for one more with each delay in which none has claimed. */
  void poll(int lagMs, Supplier<Progress> progress) {
    if (successors.isEmpty() || !nextVote.restartIfExpired(config.baseTimeoutMs())) {
      return;
    }
    long delayMs = config.timing().computeTransferDelayMs() << doublingCount;
    List<Successor> chosen =
        successors.stream()
            .filter(successor -> successor.signingSinceMs <= clock.getNowMs() - delayMs)
            .limit(Math.min(MAX_SUCCESSOR_COUNT, (clock.getNowMs() - viewStartMs) / delayMs))
            .toList();
    for (Successor successor : chosen) {
      long round = successor.precedingRound;
      peers.send(
          successor.member,
          new TimeoutVote(round, safety.signTimeoutVote(round), lagMs, progress.get()));
      hasVoted = true;
    }
  }
}
