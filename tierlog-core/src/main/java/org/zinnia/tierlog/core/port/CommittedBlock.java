package org.zinnia.tierlog.core.port;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * A committed block with the result of sequencing it.
 *
 * @param certificate the commit certificate of the block, or of its last descendant; null if the
 *     block was committed only as an ancestor of a later one. A boundary block always has one.
 * @param descendants empty, except for a boundary block that was committed as the ancestor of
 *     these. They repeat its checkpoint and have no height in the log.
 * @param batches the batches that the block orders; those of one lane are in ascending order
 * @param runs the runs that it adds to the log, by index
 */
public record CommittedBlock(
    Proposal proposal,
    @Nullable QuorumCertificate certificate,
    List<Proposal> descendants,
    List<StoredBatch> batches,
    List<StoredRun> runs) {
  /** Returns a block whose certificate, batches and runs are not known. */
  public static CommittedBlock createFromProposal(Proposal proposal) {
    return new CommittedBlock(proposal, null, List.of(), List.of(), List.of());
  }

  public long getHeight() {
    return proposal.getHeight();
  }

  public Checkpoint getCheckpoint() {
    return proposal.getBlock().checkpoint();
  }

  /**
   * Returns the order certificate of this block's checkpoint, or null if it has none of its own.
   */
  public @Nullable OrderCertificate getOrderCertificate() {
    Proposal committed = descendants.isEmpty() ? proposal : descendants.getLast();
    return certificate == null
        ? null
        : new OrderCertificate(getCheckpoint(), committed.getHeaderDigest(), certificate);
  }
}
