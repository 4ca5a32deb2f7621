package org.zinnia.tierlog.core.port;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.Proposal;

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

  /** Returns the lost blocks, in ascending order. */
  List<Span> listLostRanges();

  /** Returns the state after a lost block, whose commit record it does not need. */
  LogTip readTipAfter(CommittedBlock block);

  /**
   * Returns the lowest start strictly inside {@code range} that follows blocks lost to damage, or
   * null.
   */
  @Nullable SpanStart findSpanStart(Span range);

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
