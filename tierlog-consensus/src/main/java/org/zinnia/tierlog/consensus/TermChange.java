package org.zinnia.tierlog.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.ComplaintCertificate;
import org.zinnia.tierlog.consensus.message.ComplaintStatement;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;

/**
 * Moves a stalled engine to the term of a recovery plan, by complaints about that term's first
 * round. The {@link Pacemaker} goes on meanwhile, so a plan that only some validators have does not
 * prevent an ordinary view change.
 *
 * <p>The first complaint waits until every lease on a log that the plan discards has ended. The
 * term starts only with a quorum's complaints, so a correct validator has waited that long.
 */
final class TermChange {
  private final EngineConfig config;
  private final Peers peers;
  private final RecoveryPlan plan;
  private final long round;
  private final Bytes signature;
  private final ComplaintStatement statement;
  private final SignatureCollector complaints;
  private final Deadline nextComplaint;

  /** Whether the previous term has a certificate above those that the plan gives up. */
  private boolean isConsentExceeded;

  TermChange(
      EngineConfig config, SafetyRules safety, Peers peers, StepClock clock, RecoveryPlan plan) {
    this.plan = plan;
    this.config = config;
    this.peers = peers;
    this.round = View.createFirst(plan.term()).round();
    this.signature = safety.signComplaint(round);
    this.statement = new ComplaintStatement(config.validators().getEngine(), round);
    this.complaints = new SignatureCollector(config.validators(), peers, statement);
    this.nextComplaint = new Deadline(clock);
    nextComplaint.restart(RecoveryPlan.TERM_DELAY_MS);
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

  /** Returns the round that it complains about. */
  long getRound() {
    return round;
  }

  /** Collects a complaint, and returns the certificate that it completes. */
  @Nullable ComplaintCertificate onComplaint(int sender, EngineMessage.Complaint complaint) {
    AggregateSignature sum =
        complaint.round() == round ? complaints.addShare(sender, complaint.signature()) : null;
    return sum == null ? null : new ComplaintCertificate(statement, sum);
  }

  void poll(Progress progress) {
    if (nextComplaint.restartIfExpired(config.baseTimeoutMs())) {
      peers.broadcast(new EngineMessage.Complaint(round, signature, progress));
    }
  }
}
