package org.zinnia.tierlog.core.port;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;

/** Reads the commit records of a log by ascending height. Nothing that it returns is verified. */
public interface CommitReader {
  /**
   * Returns the next block, or null at the end of the log.
   *
   * @throws DamagedStoreException if the log has later blocks but not this one
   */
  @Nullable CommittedBlock readNextCommit();

  /**
   * Reads a batch that such a block names.
   *
   * @throws DamagedStoreException if its position has no intact batch
   */
  BatchRecord readBatch(StoredBatch batch);

  /**
   * Searches the records around the last block read for a batch, or for a block, whose body is then
   * empty. It need not be committed. Returns null if there is none.
   */
  @Nullable BatchRecord findNearbyProposal(ProposalRef ref);
}
