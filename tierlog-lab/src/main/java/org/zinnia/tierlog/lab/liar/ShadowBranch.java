package org.zinnia.tierlog.lab.liar;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * A second chain of one view, with one proposal for each of the real chain's. A proposal is
 * certified once the coalition's keys and the honest votes for it make a quorum. Liars that start
 * at the same height derive the same chain.
 */
final class ShadowBranch {
  private static final int MAX_LENGTH = 256;

  /** Makes the first proposal differ from the real one even if their payloads are equal. */
  private static final Nonce FORK_NONCE = new Nonce(0, 0);

  private final LiarContext context;
  private final ValidatorSet validators;

  /** By the real proposal, in ascending order. */
  private final SequencedMap<ProposalRef, Link> links = new LinkedHashMap<>();

  private @Nullable Proposal lastOriginal;
  private @Nullable ViewCertificate viewCertificate;

  /** Chooses a shadow proposal's payload, given its parent if that is known. */
  @FunctionalInterface
  interface Variation {
    Variant createVariant(@Nullable Proposal parent);
  }

  private static final class Link {
    final Proposal proposal;
    final Bytes body;
    final Map<Integer, Bytes> honestShares = new HashMap<>();
    @Nullable QuorumCertificate certificate;

    Link(Proposal proposal, Bytes body) {
      this.proposal = proposal;
      this.body = body;
    }
  }

  ShadowBranch(LiarContext context, ValidatorSet validators) {
    this.context = context;
    this.validators = validators;
  }

  /** Returns the message that proposes the counterpart of {@code original}. */
  PeerMessage translateProposal(EngineMessage.Propose original, Variation variation) {
    if (original.viewCertificate() != null) {
      viewCertificate = original.viewCertificate();
    }
    Link link = links.get(original.proposal().getRef());
    if (link == null) {
      link = createLink(original.proposal(), variation);
      links.put(original.proposal().getRef(), link);
      lastOriginal = original.proposal();
    }
    Proposal proposal = link.proposal;
    ViewCertificate anchor =
        proposal.getJustify().getView().equals(proposal.getView()) ? null : viewCertificate;
    return proposal.getEngine().isTopLayer()
        ? new PeerMessage.Agreement(new EngineMessage.Propose(proposal, anchor))
        : new DisseminationMessage.BatchDelivery(proposal, anchor, false, link.body);
  }

  /** Returns the counterpart of a real certificate, or null if there is none. */
  @Nullable QuorumCertificate translateCertificate(QuorumCertificate original) {
    Link link = links.get(original.getProposal());
    if (link != null && original.statement().isCommitVote()) {
      VoteStatement statement = link.proposal.createVoteStatement().toCommitVote();
      AggregateSignature signature = context.completeQuorum(validators, statement, Map.of());
      if (signature != null) {
        return new QuorumCertificate(statement, signature);
      }
    }
    if (link != null && link.certificate == null) {
      VoteStatement statement = link.proposal.createVoteStatement();
      AggregateSignature signature =
          context.completeQuorum(validators, statement, link.honestShares);
      link.certificate = signature == null ? null : new QuorumCertificate(statement, signature);
    }
    return link == null ? null : link.certificate;
  }

  boolean contains(ProposalRef ref) {
    return links.values().stream().anyMatch(link -> link.proposal.getRef().equals(ref));
  }

  void addVote(int sender, EngineMessage.Vote vote) {
    links.values().stream()
        .filter(link -> link.proposal.createVoteStatement().equals(vote.statement()))
        .forEach(link -> link.honestShares.put(sender, vote.signature()));
  }

  /** Returns the batches that answer {@code request}; none if its target is not on this branch. */
  List<PeerMessage> serveBatches(DisseminationMessage.BatchRequest request) {
    List<Link> chain = List.copyOf(links.values());
    List<ProposalRef> refs = chain.stream().map(link -> link.proposal.getRef()).toList();
    int end = refs.indexOf(request.target()) + 1;
    int start = Math.clamp(refs.indexOf(request.held()) + 1, 0, Math.max(0, end - 1));
    return chain.subList(start, end).stream()
        .<PeerMessage>map(
            link -> new DisseminationMessage.BatchDelivery(link.proposal, null, true, link.body))
        .toList();
  }

  /** Extends the branch while the pipeline depth allows that, and otherwise forks anew. */
  private Link createLink(Proposal original, Variation variation) {
    Link parent = links.get(original.getParent());
    if (parent != null
        && parent.proposal.getView().equals(original.getView())
        && links.size() < MAX_LENGTH) {
      QuorumCertificate justify =
          links.containsKey(original.getJustify().getProposal())
              ? Objects.requireNonNullElse(
                  translateCertificate(original.getJustify()), parent.proposal.getJustify())
              : original.getJustify();
      if (original.getHeight() - justify.getProposal().height() <= EngineConfig.PIPELINE_DEPTH) {
        Variant variant = variation.createVariant(parent.proposal);
        return new Link(
            new Proposal(
                original.getView(),
                parent.proposal.getRef(),
                justify,
                original.getNonces(),
                variant.payload()),
            variant.body());
      }
    }
    links.clear();
    boolean isParentKnown =
        lastOriginal != null && lastOriginal.getRef().equals(original.getParent());
    Variant variant = variation.createVariant(isParentKnown ? lastOriginal : null);
    return new Link(
        new Proposal(
            original.getView(),
            original.getParent(),
            original.getJustify(),
            List.of(FORK_NONCE),
            variant.payload()),
        variant.body());
  }
}
