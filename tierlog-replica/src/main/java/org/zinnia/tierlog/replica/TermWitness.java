package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.service.DiskTrust;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Decides whether this process may confirm that no later term exists. An empty, restored or damaged
 * disk may have lost the boundary of such a term.
 */
final class TermWitness {
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final DiskTrust trust;
  private final Predicate<Checkpoint> isOwnPromotion;
  private final BooleanSupplier isHalted;
  private @Nullable RecoveryPlan plan;

  TermWitness(
      EpochChain epochs,
      ReplicaStore store,
      DiskTrust trust,
      Predicate<Checkpoint> isOwnPromotion,
      BooleanSupplier isHalted) {
    this.isHalted = isHalted;
    this.isOwnPromotion = isOwnPromotion;
    this.epochs = epochs;
    this.store = store;
    this.trust = trust;
  }

  @Nullable RecoveryPlan getPlan() {
    return plan;
  }

  /** Keeps a verified plan unless it has one of a later term, and returns whether it does. */
  boolean acceptPlan(RecoveryPlan offered) {
    if (plan != null && plan.term() > offered.term()) {
      return false;
    }
    plan = offered;
    trust.onRecoveryPlan(offered);
    return true;
  }

  /**
   * Returns whether {@code branch} continues the stored boundaries, and must replace the later ones
   * without a restart. The next process would have another nonce than a branch that names this one,
   * and could be given the boundaries of a discarded term again. A halted replica needs the
   * restart, which ends its {@link DeferredExit}.
   */
  boolean canReplaceBoundaries(List<OrderCertificate> branch) {
    if (branch.isEmpty()) {
      return false;
    }
    long firstEpoch = branch.getFirst().checkpoint().epoch();
    return firstEpoch >= store.getBoundaries().size()
        && ((!isHalted.getAsBoolean()
                && epochs.getEpoch(firstEpoch).getTerm().number() < epochs.getLatestTerm())
            || branch.stream().anyMatch(boundary -> trust.isNamedBy(boundary.checkpoint())));
  }

  /** Returns whether this process knows of every term that its member has helped to start. */
  boolean canConfirmTerm() {
    return isLogComplete()
        && (trust.isIntact()
            || isOwnPromotion.test(epochs.getLatestEpoch().getStartCheckpoint())
            || trust.isNamedBy(epochs.getLatestEpoch().getStartCheckpoint())
            || (plan != null
                && plan.containsNonce(trust.getProcessNonce())
                && plan.term() <= epochs.getLatestTerm()));
  }

  /**
   * Returns the plan that this process of {@code member} follows, unless its term has begun. An
   * intact disk that has returned after the draft follows a plan that gives up no height.
   */
  @Nullable RecoveryPlan findPendingPlan(int member) {
    return plan != null
            && plan.term() > epochs.getLatestTerm()
            && isLogComplete()
            && (plan.coversProcess(member, trust.getProcessNonce(), trust.isIntact())
                || (trust.isIntact() && plan.consent().maxDiscardedHeight() == 0))
        ? plan
        : null;
  }

  private boolean isLogComplete() {
    return store.getSalvage().getTipLag() == 0;
  }
}
