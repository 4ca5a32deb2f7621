package org.zinnia.tierlog.core.port;

import org.zinnia.tierlog.protocol.log.Proposal;

/** The part of {@link ReplicaStore} that tier 2 writes its blocks to. */
public interface BlockStore {
  /** Appends a valid block that is not known to be committed. */
  void appendBlock(Proposal proposal);

  /**
   * Appends the block that follows a span, a block in a gap, or a {@link Salvage#listLostRanges
   * lost} one. Below the committed height it may have {@link StoredBatch#ABSENT} batches, and then
   * still counts as missing.
   */
  void appendCommit(CommittedBlock block);
}
