package org.zinnia.tierlog.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;

/**
 * Moves a stalled engine to the term of a recovery plan, by timeout votes about that term's first
 * round. The {@link Pacemaker} goes on meanwhile, so a plan that only some validators have does not
 * prevent an ordinary view change.
 *
 * <p>The first timeout vote waits until every lease on a log that the plan discards has ended. The
 * term starts only with a quorum's timeout votes, so a correct validator has waited that long.
 */
final class TermChange {
  private final EngineConfig config;
  private final Peers peers;
  private final RecoveryPlan plan;
  private final long round;
  private final Bytes signature;
  private final TimeoutStatement statement;
  private final SignatureCollector timeoutVotes;
  private final Deadline nextTimeoutVote;

  /** Whether the previous term has a certificate above those that the plan gives up. */
  private boolean isConsentExceeded;

  TermChange(
      EngineConfig config, SafetyRules safety, Peers peers, StepClock clock, RecoveryPlan plan) {
    this.plan = plan;
    this.config = config;
    this.peers = peers;
    this.round = View.createFirst(plan.term()).round();
    this.signature = safety.signTimeoutVote(round);
    this.statement = new TimeoutStatement(config.validators().getEngine(), round);
    this.timeoutVotes = new SignatureCollector(config.validators(), peers, statement);
    this.nextTimeoutVote = new Deadline(clock);
    nextTimeoutVote.restart(RecoveryPlan.TERM_DELAY_MS);
  }

  /** Reports that a quorum has waited already, in an earlier epoch. */
  void skipDelay() {
    nextTimeoutVote.expire();
  }

  QuorumCertificate getBase() {
    return plan.certificate();
  }

  /** Returns whether the plan's signers have given up {@code certificate}. */
  boolean isGivenUp(QuorumCertificate certificate) {
    return !isConsentExceeded
        && plan.isExceededBy(certificate)
        && certificate.getProposal().height() <= plan.consent().maxDiscardedHeight();
  }

  /**
   * Reports a certificate that is not given up. Its block is kept, and so are all its ancestors.
   */
  void onKeptCertificate(QuorumCertificate certificate) {
    isConsentExceeded |= plan.isExceededBy(certificate);
  }

  /** Returns the round that it votes to end. */
  long getRound() {
    return round;
  }

  /** Collects a timeout vote, and returns the certificate that it completes. */
  @Nullable TimeoutCertificate onTimeoutVote(int sender, EngineMessage.TimeoutVote timeoutVote) {
    AggregateSignature sum =
        timeoutVote.round() == round
            ? timeoutVotes.addShare(sender, timeoutVote.signature())
            : null;
    return sum == null ? null : new TimeoutCertificate(statement, sum, null);
  }

  void poll(Progress progress) {
    if (nextTimeoutVote.restartIfExpired(config.baseTimeoutMs())) {
      peers.broadcast(new EngineMessage.TimeoutVote(round, signature, 0, progress));
    }
  }
}
