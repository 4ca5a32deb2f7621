package org.zinnia.tierlog.protocol.log;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A link of an engine's chain. It is unsigned: a validator takes it from the leader over an
 * authenticated connection, or from anyone when a hash that it trusts names it.
 */
public final class Proposal implements Encodable {
  /** A leader keeps, for each validator, that validator's own nonce and one that it forwards. */
  public static final int MAX_NONCES = 2 * Limits.MAX_MEMBERS;

  private final View view;
  private final ProposalRef parent;
  private final QuorumCertificate justify;
  private final List<Nonce> nonces;
  private final Payload payload;
  private final Hash headerDigest;
  private final ProposalRef ref;

  /**
   * Creates a proposal for the engine that {@code justify}, a certificate of an ancestor, names.
   */
  public Proposal(
      View view,
      ProposalRef parent,
      QuorumCertificate justify,
      List<Nonce> nonces,
      Payload payload) {
    this.view = view;
    this.parent = parent;
    this.justify = justify;
    this.nonces = List.copyOf(nonces);
    this.payload = payload;
    this.headerDigest = Domain.PROPOSAL_HEADER.computeHash(this);
    this.ref =
        new ProposalRef(parent.height() + 1, computeHash(headerDigest, payload.computeSummary()));
  }

  /** Returns the hash of a proposal from its two parts. */
  public static Hash computeHash(Hash headerDigest, Hash payloadSummary) {
    return Domain.PROPOSAL.computeHash(
        encoder -> encoder.write(headerDigest).write(payloadSummary));
  }

  public static Proposal decode(Decoder decoder) {
    return decode(decoder, true);
  }

  /** Reads a proposal, which must be tier 2's, so that {@link #getBlock} cannot fail. */
  public static Proposal decodeBlock(Decoder decoder) {
    Proposal proposal = decode(decoder);
    Checks.checkArgument(
        proposal.getEngine().isTopLayer(), "proposal is a batch, expected a block");
    return proposal;
  }

  /** Reads a proposal, which must be a lane's unless {@code mayBeBlock}. */
  public static Proposal decode(Decoder decoder, boolean mayBeBlock) {
    View view = View.decode(decoder);
    ProposalRef parent = ProposalRef.decode(decoder);
    QuorumCertificate justify = QuorumCertificate.decode(decoder);
    List<Nonce> nonces = decoder.readList(MAX_NONCES, Nonce::decode);
    boolean isBlock = justify.statement().engine().isTopLayer();
    Checks.checkArgument(mayBeBlock || !isBlock, "proposal is a block, expected a batch");
    Payload payload = isBlock ? Block.decode(decoder) : Batch.decode(decoder);
    return new Proposal(view, parent, justify, nonces, payload);
  }

  public EngineId getEngine() {
    return justify.statement().engine();
  }

  public View getView() {
    return view;
  }

  public ProposalRef getRef() {
    return ref;
  }

  public long getHeight() {
    return ref.height();
  }

  public ProposalRef getParent() {
    return parent;
  }

  public QuorumCertificate getJustify() {
    return justify;
  }

  public List<Nonce> getNonces() {
    return nonces;
  }

  /** Returns {@link #getNonces}, and the nonces of the processes that a boundary promotes. */
  public List<Nonce> listNoncesWithPromotion() {
    ConfigurationChange change =
        payload instanceof Block block ? block.checkpoint().getConfigurationChange() : null;
    return change != null
        ? Stream.concat(nonces.stream(), change.getNoncesByPromotedMember().values().stream())
            .toList()
        : nonces;
  }

  public Payload getPayload() {
    return payload;
  }

  /** Returns the payload of a lane's proposal. */
  public Batch getBatch() {
    return (Batch) payload;
  }

  /** Returns the payload of a proposal of tier 2. */
  public Block getBlock() {
    return (Block) payload;
  }

  /**
   * Returns whether someone waits for this proposal's commit, so that a leader must not idle before
   * it.
   */
  public boolean needsCommit() {
    return payload.hasContent() || !nonces.isEmpty();
  }

  public Hash getHeaderDigest() {
    return headerDigest;
  }

  /**
   * Returns what a vote for this proposal signs. This is the commit rule: the vote commits {@code
   * justify}'s proposal if {@code justify} was formed in the same view.
   */
  public VoteStatement createVoteStatement() {
    boolean commits = justify.getView().equals(view) && !justify.signature().signers().isEmpty();
    return new VoteStatement(getEngine(), view, ref, commits ? justify.getProposal() : null);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(view).write(parent).write(justify).writeList(nonces).write(payload);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Proposal that && ref.equals(that.ref);
  }

  @Override
  public int hashCode() {
    return ref.hashCode();
  }

  @Override
  public String toString() {
    return "proposal " + ref + " in view " + view + " of " + getEngine();
  }
}
