package org.zinnia.tierlog.core.port;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;

/**
 * The intact records around damage in a store. A committed block is <em>detached</em> while it is
 * in no {@link Span}, because one of its batches or an earlier block is lost. Appending it again
 * attaches it. An executed block stays in its span after damage, and is <em>lost</em> until it is
 * appended again. Thread-safe; a call may wait for the disk.
 */
public interface Salvage {
  /**
   * Returns a lower bound on the number of blocks above the committed height that this replica had
   * committed. Until it is 0 the safety state may be ahead of the log, so no engine may run.
   */
  long getTipLag();

  /**
   * Returns the part of that lag which the log itself shows. An execution snapshot may be a later
   * disk's.
   */
  long getLoggedTipLag();

  /** Returns the stored safety state of each engine, even if its epoch is above the log's. */
  List<EngineState> listEngineStates();

  /** Returns the highest stored state above the committed height, or null. */
  @Nullable StoredState findStoredState();

  /** Returns the lost blocks, in ascending order. */
  List<Span> listLostRanges();

  /** Returns a number that grows whenever the store finds further damage. */
  long getDamageCount();

  /**
   * Returns the log accumulator's nodes. An unknown one throws {@link HistoryUnavailableException}.
   */
  MerkleNodes getLogNodes();

  /**
   * Returns the first leaf of a gap, from {@code index} on, that no {@link LogLeaves} have
   * supplied.
   */
  long findMissingLeaf(long index);

  /**
   * Returns the leaves from the start of {@code gap} up to and including its first detached block,
   * or else its last block, if index files from before a rebuild still have them.
   */
  @Nullable LogLeaves findLeaves(Span gap);

  /**
   * Returns the first block from {@code height} on whose commit record is intact, or null. Above
   * {@code height} it skips the blocks before the log's first entry, at which no span can start.
   */
  @Nullable CommittedBlock findNextBlock(long height);

  /**
   * Returns the runs of the first leaf from {@code leafIndex} on for which the store has them, or
   * null.
   */
  @Nullable BlockRuns findNextRuns(long leafIndex);

  /** Returns the <em>orphans</em>: intact batches whose commit record may have been in a hole. */
  List<ProposalRef> listOrphans();

  /** Returns false if {@code batch} is absent or known to be damaged. */
  boolean isIntact(StoredBatch batch);

  /** Returns the detached or lost block at {@code height} if its commit record is intact. */
  @Nullable CommittedBlock findBlock(long height);

  /** Returns whether all batches of a detached block are intact. */
  boolean hasAllBatches(CommittedBlock block);

  /**
   * Returns the proposals from {@code height} up to the parent of the next detached block, whose
   * hash chain proves them committed. Returns none unless all of them are stored.
   */
  List<Proposal> findAncestors(long height);

  /**
   * Returns an intact batch that the block at {@code height}, lost or detached, orders, or null.
   */
  @Nullable StoredBatch findBatch(long height, ProposalRef ref);
}
