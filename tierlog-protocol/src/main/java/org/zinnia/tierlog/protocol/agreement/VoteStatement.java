package org.zinnia.tierlog.protocol.agreement;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;

/**
 * What a vote signs.
 *
 * @param committed what a quorum of such votes commits: an ancestor, nothing, or in a <em>commit
 *     vote</em> the proposal itself
 */
public record VoteStatement(
    EngineId engine, View view, ProposalRef proposal, @Nullable ProposalRef committed)
    implements Statement {
  public static VoteStatement decode(Decoder decoder) {
    return new VoteStatement(
        EngineId.decode(decoder),
        View.decode(decoder),
        ProposalRef.decode(decoder),
        decoder.readOptional(ProposalRef::decode));
  }

  /** Returns the commit vote that follows a certificate of this statement. */
  public VoteStatement toCommitVote() {
    return new VoteStatement(engine, view, proposal, proposal);
  }

  public boolean isCommitVote() {
    return proposal.equals(committed);
  }

  public Rank getRank() {
    return new Rank(view, proposal.height());
  }

  @Override
  public Domain getDomain() {
    return Domain.VOTE;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(engine).write(view).write(proposal).writeOptional(committed);
  }
}
