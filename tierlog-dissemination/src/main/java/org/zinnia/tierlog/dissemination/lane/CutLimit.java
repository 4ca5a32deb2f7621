package org.zinnia.tierlog.dissemination.lane;

import org.zinnia.tierlog.protocol.agreement.ProposalRef;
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
   * This fraction of a window takes only the first batch of each view, without bundles. A leader
   * that inherits a full lane can thus always commit it, and a liar uses up one header in a view.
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
    return hasRoom(
        batch.getParent(),
        batch.getView(),
        HeldBatch.computeSize(batch),
        batch.getBatch().byteCount() == 0);
  }

  /** Returns whether any child of {@code parent} with up to {@code bodyBytes} may be certified. */
  public boolean mayPropose(ProposalRef parent, View view, int bodyBytes) {
    return hasRoom(parent, view, MAX_HEADER_BYTES + bodyBytes, bodyBytes == 0);
  }

  private boolean hasRoom(ProposalRef parent, View view, long size, boolean isEmpty) {
    Proposal previous = chain.getProposal(parent);
    boolean mayUseReserve = isEmpty && (previous == null || view.isAbove(previous.getView()));
    return chain.getSize(parent) + size <= maxCutBytes - (mayUseReserve ? 0 : reserveBytes);
  }
}
