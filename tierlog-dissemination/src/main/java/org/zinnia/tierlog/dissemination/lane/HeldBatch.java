package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * A batch in the store, with what sequencing needs. The body is not kept in memory.
 *
 * @param source the peer whose quota the batch counts against
 * @param chainSize the total size of the chain up to and including this batch, from an arbitrary
 *     origin
 */
public record HeldBatch(
    Proposal proposal, StoredBatch stored, List<Slot> bundles, int source, long chainSize) {
  /** What a batch counts for besides its body, which bounds the number of small batches. */
  private static final int HEADER_BYTES = 4096;

  /** A bundle's header, and the range of the body that its encoding occupies. */
  public record Slot(BundleHeader header, int offset, int length) {}

  /** Returns the slots of a body that consists of {@code bundles}. */
  public static List<Slot> createSlots(List<VerifiedBundle> bundles) {
    List<Slot> slots = new ArrayList<>(bundles.size());
    int offset = 0;
    for (VerifiedBundle bundle : bundles) {
      slots.add(new Slot(bundle.getHeader(), offset, bundle.getByteCount()));
      offset += bundle.getByteCount();
    }
    return slots;
  }

  static long computeSize(Proposal proposal) {
    return proposal.getBatch().byteCount()
        + HEADER_BYTES
        + 2L * Long.BYTES * proposal.getNonces().size();
  }

  public ProposalRef getRef() {
    return proposal.getRef();
  }
}
