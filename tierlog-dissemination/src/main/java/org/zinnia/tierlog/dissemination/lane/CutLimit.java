package org.zinnia.tierlog.dissemination.lane;

import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The most that one block orders of a lane, and the room that this leaves for new batches. A lane
 * commits a prefix at a time, and every later view extends a certified batch. A chain that is
 * certified beyond this limit might therefore never be ordered, so no validator votes for one.
 */
public final class CutLimit {
  /** Part of the validity of blocks. */
  private static final int MAX_CUT_WINDOWS = 2;

  /**
   * This fraction of a window takes only empty batches that lead to a commit. A leader that
   * inherits a full lane can thus commit it, and a liar that reveals no commit uses up two headers
   * in a view.
   */
  private static final int RESERVE_WINDOW_DIVISOR = 4;

  /** Exceeds what the header of a batch with the most nonces counts for. */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  private final LaneChain chain;
  private final long maxCutBytes;
  private final long reserveBytes;

  CutLimit(LaneChain chain, int windowBytes) {
    this.chain = chain;
    this.maxCutBytes = (long) MAX_CUT_WINDOWS * windowBytes;
    this.reserveBytes = windowBytes / RESERVE_WINDOW_DIVISOR;
  }

  /** Returns whether one block may order the held batches above {@code from}, up to {@code tip}. */
  public boolean fitsCut(ProposalRef from, ProposalRef tip) {
    return chain.getSize(tip) - chain.getSize(from) <= maxCutBytes;
  }

  /** Returns whether a validator may vote for a held {@code batch} at the present ordered tip. */
  public boolean mayCertify(Proposal batch) {
    boolean mayUseReserve =
        batch.getBatch().byteCount() == 0
            && leadsToCommit(batch.getParent(), batch.getView(), batch.getJustify());
    return hasRoom(batch.getParent(), HeldBatch.computeSize(batch), mayUseReserve);
  }

  /** Returns whether any child of {@code parent} with up to {@code bodyBytes} may be certified. */
  public boolean mayPropose(
      ProposalRef parent, View view, QuorumCertificate justify, int bodyBytes) {
    return hasRoom(
        parent,
        MAX_HEADER_BYTES + bodyBytes,
        bodyBytes == 0 && leadsToCommit(parent, view, justify));
  }

  /**
   * Returns whether a child of {@code parent} starts its view, or the votes for it commit {@code
   * parent}. A validator that has lost its disk sends no commit votes, so the first alone may not
   * suffice.
   */
  private boolean leadsToCommit(ProposalRef parent, View view, QuorumCertificate justify) {
    Proposal previous = chain.getProposal(parent);
    return previous == null
        || view.isAbove(previous.getView())
        || justify.getProposal().equals(parent);
  }

  private boolean hasRoom(ProposalRef parent, long size, boolean mayUseReserve) {
    return chain.getSize(parent) + size <= maxCutBytes - (mayUseReserve ? 0 : reserveBytes);
  }
}
