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

  /**
   * Returns the batches that have arrived since the last call, without those of earlier views,
   * which may be abandoned.
   */
  List<HeldBatch> takeNewBatches() {
    LaneChain chain = lane.getChain();
    ProposalRef previous = newest;
    newest = chain.getNewest();
    if (newest.equals(previous)) {
      return List.of();
    }
    return chain
        .getPath(chain.isAncestor(previous, newest) ? previous.height() : 0, newest)
        .stream()
        .filter(batch -> !view.isAbove(batch.proposal().getView()))
        .toList();
  }
}
