package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The positions of the proposals that no commit has superseded. The protocol's windows bound those.
 */
final class UncommittedState implements Encodable {
  record StoredProposal(EngineId engine, ProposalRef ref, long position) implements Encodable {
    static StoredProposal decode(Decoder in) {
      return new StoredProposal(EngineId.decode(in), ProposalRef.decode(in), in.readLong());
    }

    @Override
    public void encode(Encoder out) {
      out.write(engine).write(ref).writeLong(position);
    }
  }

  private final List<StoredProposal> proposals = new ArrayList<>();

  private long epoch;

  static UncommittedState decode(Decoder in) {
    UncommittedState state = new UncommittedState();

    state.epoch = in.readLong();

    state.proposals.addAll(in.readList(Integer.MAX_VALUE, StoredProposal::decode));
    return state;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(epoch).writeList(proposals);
  }

  List<StoredProposal> getProposals() {
    return proposals;
  }

  void addProposal(long position, Proposal proposal) {
    proposals.add(new StoredProposal(proposal.getEngine(), proposal.getRef(), position));
  }

  /**
   * Drops the proposals at or below what the block {@code committed} orders, and all of earlier
   * epochs. It may be a backfilled block.
   */
  void removeSuperseded(Proposal committed) {
    Checkpoint checkpoint = committed.getBlock().checkpoint();
    epoch = Math.max(epoch, checkpoint.epoch() + (checkpoint.isBoundary() ? 1 : 0));

    proposals.removeIf(
        proposal -> proposal.engine().epoch() < epoch || isAtCommittedHeight(proposal, committed));
  }

  List<StoredProposal> getCurrentProposals() {
    return proposals.stream().filter(proposal -> proposal.engine().epoch() == epoch).toList();
  }

  /** Block heights continue across epochs, but each epoch's lanes start again. */
  private static boolean isAtCommittedHeight(StoredProposal proposal, Proposal committed) {
    EngineId engine = proposal.engine();
    long height = proposal.ref().height();
    if (engine.isTopLayer()) {
      return height <= committed.getHeight();
    }
    return engine.epoch() == committed.getBlock().checkpoint().epoch()
        && height <= committed.getBlock().cut().get(engine.lane()).batch().height();
  }
}
