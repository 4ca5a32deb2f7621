package org.zinnia.tierlog.mempool.entry;

import java.util.List;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneChain;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;

/**
 * How far an entry replica has read one lane. A batch acknowledges its bundles without a message.
 */
final class LaneCursor {
  private final Lane lane;
  private View view;
  private ProposalRef liveTip;
  private boolean isCommitOverdue;

  LaneCursor(Lane lane) {
    this.lane = lane;
    this.view = lane.getView();
    this.liveTip = lane.getChain().getRoot();
  }

  Lane getLane() {
    return lane;
  }

  /** Returns whether the lane's view has changed since the last call. */
  boolean takeViewChange() {
    View previous = view;
    view = lane.getView();
    return !view.equals(previous);
  }

  /** Returns whether the uncommitted batches that were read have since ceased to count. */
  boolean takeRevocation() {
    boolean wasOverdue = isCommitOverdue;
    isCommitOverdue = lane.isCommitOverdue();
    return isCommitOverdue && !wasOverdue;
  }

  /** Returns the batches of {@link #listLiveBatches} that are new since the last call. */
  List<HeldBatch> takeNewBatches() {
    LaneChain chain = lane.getChain();
    ProposalRef previous = liveTip;
    liveTip = lane.findLiveTip();
    return liveTip.equals(previous)
        ? List.of()
        : chain.getPath(chain.isAncestor(previous, liveTip) ? previous.height() : 0, liveTip);
  }

  /** Lists the unordered batches up to {@link Lane#findLiveTip}. */
  static List<HeldBatch> listLiveBatches(Lane lane) {
    return lane.getChain().getPath(0, lane.findLiveTip());
  }
}
