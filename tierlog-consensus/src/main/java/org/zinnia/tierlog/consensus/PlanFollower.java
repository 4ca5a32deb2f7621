package org.zinnia.tierlog.consensus;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;

/** Applies a recovery plan to one engine: to its certificates, its lock and its term. */
final class PlanFollower {
  private final EngineContext context;
  private final HighestCertificates certificates;
  private final Recovery recovery;
  private @Nullable TermChange termChange;

  PlanFollower(EngineContext context, Recovery recovery) {
    this.context = context;
    this.certificates = context.certificates();
    this.recovery = recovery;
  }

  /** See {@link Engine#onRecoveryPlan}. {@code follower} takes the plan's certificate. */
  void onPlan(RecoveryPlan plan, Consumer<QuorumCertificate> follower) {
    EngineConfig config = context.config();
    ValidatorSet validators = config.validators();
    if (termChange == null || termChange.getRound() < View.createFirst(plan.term()).round()) {
      termChange = new TermChange(config, context.safety(), context.peers(), context.clock(), plan);
    }
    if (isGivenUp(certificates.getHighest())) {
      certificates.setHighest(plan.certificate());
    }
    termChange.onKeptCertificate(certificates.getHighest());
    QuorumCertificate commit = certificates.getHighestCommit();
    if (commit != null && isGivenUp(commit)) {
      certificates.setHighestCommit(null);
    }
    if (plan.containsNonce(context.host().getProcessNonce())
        && validators.contains(config.self())) {
      if (plan.engine().equals(validators.getEngine())) {
        follower.accept(plan.certificate());
      }
      // That includes the next epoch if the plan's block ends its own.
      if (validators.getGenesisCertificate().getProposal().height() <= plan.getHeight()) {
        recovery.assumeCertificate(certificates.getHighest());
      }
    }
    recovery.restrictAssumption(plan.term());
  }

  void skipTermDelay() {
    if (termChange != null) {
      termChange.skipDelay();
    }
  }

  boolean isGivenUp(QuorumCertificate certificate) {
    return termChange != null && termChange.isGivenUp(certificate);
  }

  void onKeptCertificate(QuorumCertificate certificate) {
    if (termChange != null) {
      termChange.onKeptCertificate(certificate);
    }
  }

  /** Lowers a lock that the plan has given up, once a view of its term is claimed. */
  void onClaim(View view) {
    if (termChange != null
        && view.round() > termChange.getRound()
        && isGivenUp(context.safety().getState().lock())) {
      context.safety().replaceLock(termChange.getBase());
    }
  }

  /** Returns the change to a term that starts above {@code round}, or null. */
  @Nullable TermChange findTermChangeAbove(long round) {
    return termChange != null && termChange.getRound() > round ? termChange : null;
  }

  void poll(long round) {
    if (termChange != null && termChange.getRound() >= round && recovery.isStalled()) {
      termChange.poll(certificates.getProgress());
    }
  }
}
