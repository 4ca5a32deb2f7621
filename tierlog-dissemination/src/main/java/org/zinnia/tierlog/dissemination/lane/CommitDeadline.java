package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Decides whether a lane's uncommitted batches predict what it will order. They need no signature,
 * so the leader or a relay parent can make them up. A real batch of the current view is committed
 * in time and is never discarded, unless that view ends. Anything else ends the trust in them.
 */
final class CommitDeadline {
  /** Validators replace a leader whose commit takes one timeout. */
  private static final int COMMIT_TIMEOUTS = 2;

  private final StepClock clock;
  private final LaneChain chain;
  private final long timeoutMs;

  /** The held batches that are not known to be committed, oldest first. */
  private final Deque<AwaitedBatch> batches = new ArrayDeque<>();

  /** None of {@link #batches} leads to this committed batch. */
  private @Nullable ProposalRef checkedTip;

  private boolean isOverdue;
  private boolean hasDiscardedBatch;

  private record AwaitedBatch(ProposalRef ref, View view, long dueMs) {}

  CommitDeadline(StepClock clock, LaneChain chain, int laneTimeoutMs) {
    this.clock = clock;
    this.chain = chain;
    this.timeoutMs = (long) COMMIT_TIMEOUTS * laneTimeoutMs;
  }

  /** Returns whether a batch is overdue, or one has been discarded while its view lasted. */
  boolean isMissed() {
    return isOverdue || hasDiscardedBatch;
  }

  /**
   * Reports a batch that has been added to the chain in {@code currentView}. The first one of a
   * view needs a commit even if it is empty, since it vouches for its ancestors of earlier views.
   */
  void onBatch(Proposal batch, View currentView) {
    Proposal parent = chain.getProposal(batch.getParent());
    if (!currentView.isAbove(batch.getView())
        && (batch.needsCommit() || (parent != null && !parent.getView().equals(batch.getView())))) {
      batches.add(new AwaitedBatch(batch.getRef(), batch.getView(), clock.getNowMs() + timeoutMs));
    }
  }

  void onNewView(View view) {
    batches.removeIf(batch -> view.isAbove(batch.view()));
    isOverdue = false;
    hasDiscardedBatch = false;
  }

  /** Reports that the root has passed {@code orderedBatches}, after any view that this proves. */
  void onOrdered(List<HeldBatch> orderedBatches) {
    removeBatches(orderedBatches);
    hasDiscardedBatch |= batches.removeIf(batch -> !chain.holds(batch.ref()));
  }

  /** Calls {@code committedTip}, which may verify a certificate, only once a batch is due. */
  void poll(Supplier<ProposalRef> committedTip) {
    if (isOldestDue()) {
      ProposalRef tip = committedTip.get();
      if (!tip.equals(checkedTip)) {
        checkedTip = tip;
        removeBatches(chain.getPath(0, tip));
      }
    }
    isOverdue = isOldestDue();
  }

  private boolean isOldestDue() {
    return !batches.isEmpty() && clock.getNowMs() >= batches.getFirst().dueMs();
  }

  private void removeBatches(List<HeldBatch> committedBatches) {
    Set<ProposalRef> refs =
        committedBatches.stream().map(HeldBatch::getRef).collect(Collectors.toSet());
    batches.removeIf(batch -> refs.contains(batch.ref()));
  }
}
