package org.zinnia.tierlog.mempool.entry;

import java.util.List;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneChain;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * How far an entry replica has read one lane. A batch acknowledges its bundles without a message.
 */
final class LaneCursor {
  private final Lane lane;
  private View view;
  private ProposalRef newest;

  LaneCursor(Lane lane) {
    this.lane = lane;
    this.view = lane.getView();
    this.newest = lane.getChain().getNewest();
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

  /** Returns the batches of {@link #listLiveBatches} that are new since the last call. */
  List<HeldBatch> takeNewBatches() {
    LaneChain chain = lane.getChain();
    ProposalRef previous = newest;
    newest = chain.getNewest();
    if (newest.equals(previous) || !isOfCurrentView(lane, newest)) {
      return List.of();
    }
    boolean extendsLiveBranch =
        isOfCurrentView(lane, previous) && chain.isAncestor(previous, newest);
    return chain.getPath(extendsLiveBranch ? previous.height() : 0, newest);
  }

  /**
   * Lists the unordered batches that are ordered if the lane's view lasts. An uncommitted batch of
   * an earlier view is among them only once the current view has extended it.
   */
  static List<HeldBatch> listLiveBatches(Lane lane) {
    ProposalRef tip = lane.getChain().getNewest();
    return lane.getChain()
        .getPath(0, isOfCurrentView(lane, tip) ? tip : lane.getStatus().committed());
  }

  private static boolean isOfCurrentView(Lane lane, ProposalRef batch) {
    Proposal proposal = lane.getChain().getProposal(batch);
    return proposal != null && !lane.getView().isAbove(proposal.getView());
  }
}
