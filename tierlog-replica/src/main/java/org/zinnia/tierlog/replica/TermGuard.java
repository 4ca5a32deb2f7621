package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.ordering.TierServices;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.ChangeHistory;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Keeps a replica on the log of the latest term, and gives recovery plans to its engine. */
final class TermGuard {
  private final EpochChain epochs;
  private final DiscardedLogFilter filter;
  private final OwnLogCheck ownLogCheck;
  private final TermExchange exchange;
  private final TermLease lease;
  private final TermWitness witness;
  private final PlanSources planSources;

  /** The latest term that the log has been compared with. */
  private long checkedTerm;

  /** The block that tier 2 extends, unless that is the genesis. */
  private @Nullable CommittedBlock lastBlock;

  TermGuard(
      TierServices services,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      Predicate<Checkpoint> isOwnPromotion,
      BooleanSupplier isHalted) {
    StepClock clock = services.clock();
    this.epochs = epochs;
    this.filter = new DiscardedLogFilter(epochs, store);
    this.ownLogCheck = new OwnLogCheck(clock, epochs, store, listener, filter);
    this.witness = new TermWitness(epochs, store, services.diskTrust(), isOwnPromotion, isHalted);
    this.planSources = new PlanSources(services.outbox(), witness);
    this.exchange =
        new TermExchange(clock, services.outbox(), epochs, services.misbehavior(), filter, witness);
    this.lease =
        new TermLease(
            epochs,
            clock,
            services.outbox(),
            witness,
            new FreshnessRequester(epochs, clock, services.outbox(), services.random()));
  }

  PlanSources getPlanSources() {
    return planSources;
  }

  DiscardedLogFilter getFilter() {
    return filter;
  }

  OwnLogCheck getOwnLogCheck() {
    return ownLogCheck;
  }

  TermExchange getExchange() {
    return exchange;
  }

  TermLease getLease() {
    return lease;
  }

  /** Reports that tier 2 has been restored from the store, above {@code last}. */
  void onRestored(TopLayer topLayer, @Nullable CommittedBlock last) {
    lastBlock = last;
    lease.onRestored(topLayer);
  }

  void onCommitted(CommittedBlock block) {
    lastBlock = block;
    lease.onCommitted();
  }

  /** Throws {@link DiscardedEpochException} if the shell has fetched another log's boundary. */
  void addStoredBoundaries(List<OrderCertificate> stored) {
    epochs.addVerifiedBoundaries(stored);
    for (OrderCertificate boundary : stored) {
      Checkpoint checkpoint = boundary.checkpoint();
      if (!epochs.getBoundaries(checkpoint.epoch() + 1).getLast().checkpoint().equals(checkpoint)) {
        throw new DiscardedEpochException(checkpoint.epoch());
      }
    }
  }

  /**
   * Drops the commits that were received of a discarded log before its plan was known. Returns
   * whether the term is new.
   */
  boolean followLatestTerm(TopLayer topLayer) {
    planSources.followPlan();
    long term = epochs.getLatestTerm();
    if (term == checkedTerm) {
      return false;
    }

    ownLogCheck.startCheck();
    // Votes depend on this block, so its check must not wait for an archive.
    filter.checkBlock(lastBlock);
    checkedTerm = term;
    topLayer.removeCommits(epochs::isDiscarded);
    return true;
  }

  /** Returns whether a plan's term is known, with which the log has yet to be compared. */
  boolean hasUncheckedTerm() {
    return epochs.getLatestTerm() != checkedTerm;
  }

  /** Keeps a verified plan unless it has one of a later term, and returns whether it does. */
  boolean acceptPlan(RecoveryPlan plan) {
    return witness.acceptPlan(plan);
  }

  /**
   * Gives the last plan to the engine, which a snapshot, a restored tip or a boundary of the
   * previous term may have replaced.
   */
  void applyPlan(EpochRuntime runtime) {
    RecoveryPlan plan = witness.getPlan();
    Epoch epoch = runtime.getEpoch();
    if (plan == null
        || plan.engine().epoch() > epoch.getNumber()
        || plan.term() <= epoch.getTerm().number()) {
      return;
    }
    runtime
        .getTopLayer()
        .setTermStart(
            plan.term(),
            new ChangeHistory(epochs.copyUntil(epoch.getNumber()))
                .selectMissing(plan.listChanges()),
            plan.listNamedProcesses(epochs.getEpoch(plan.engine().epoch()).getConfiguration()));
    if (!runtime.getTopLayer().onRecoveryPlan(plan)) {
      return;
    }
    if (plan.engine().epoch() == epoch.getNumber()) {
      epochs.discardBoundaries(plan.engine().epoch(), plan::givesUpBoundary);
    } else if (epochs.getBoundaries(epoch.getNumber()).getLast().certificate().getView().getTerm()
        == plan.term()) {
      runtime.getTopLayer().getEngine().skipTermDelay();
    }
  }

  /**
   * Returns whether the recovery plan that tier 2 follows, or will follow in a later epoch, gives
   * up the snapshot's block.
   */
  boolean isGivenUp(CertifiedSnapshot snapshot, EpochRuntime runtime) {
    RecoveryPlan plan = witness.getPlan();
    Proposal block = snapshot.block();
    if (plan == null || block.getHeight() > plan.consent().maxDiscardedHeight()) {
      return false;
    }
    return runtime.getEpoch().getNumber() < plan.engine().epoch()
        ? block.getHeight() > plan.getHeight() && block.getView().getTerm() < plan.term()
        : Stream.concat(
                snapshot.boundaries().stream().map(OrderCertificate::certificate),
                Stream.of(block.getJustify()))
            .anyMatch(runtime.getTopLayer().getEngine()::isGivenUp);
  }
}
