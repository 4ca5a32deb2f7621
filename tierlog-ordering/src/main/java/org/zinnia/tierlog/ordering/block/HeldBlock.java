package org.zinnia.tierlog.ordering.block;

import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * A valid block with the result of sequencing it, or the root that a {@link BlockChain} starts
 * from.
 */
record HeldBlock(ProposalRef ref, View view, Checkpoint checkpoint, LogState log) {
  /**
   * Returns whether this is the boundary of {@code epoch}, or a descendant that repeats its
   * checkpoint.
   */
  boolean endsEpoch(Epoch epoch) {
    return checkpoint.isBoundary() && checkpoint.epoch() == epoch.getNumber();
  }
}
