package org.zinnia.tierlog.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.log.Proposal;

/** One view's requests from its leader, each kept until the validator can answer it. */
final class Voter {
  private final Chain chain;
  private final EngineHost host;
  private final Peers peers;
  private final SafetyRules safety;
  private final Recovery recovery;
  private final Consumer<VoteStatement> onAwaitingCommit;
  private final int leader;

  /** Proposals that await data or recovery, in ascending order. The pipeline depth bounds them. */
  private final Deque<EngineMessage.Propose> pending = new ArrayDeque<>();

  private @Nullable QuorumCertificate highestBase;
  private long acceptedHeight;
  private long contentHeight;
  private long announcedHeight;

  private @Nullable QuorumCertificate requestedBase;
  private EngineMessage.@Nullable Vote lastVote;

  Voter(
      Chain chain,
      EngineHost host,
      Peers peers,
      SafetyRules safety,
      Recovery recovery,
      Consumer<VoteStatement> onAwaitingCommit,
      int leader) {
    this.chain = chain;
    this.host = host;
    this.peers = peers;
    this.safety = safety;
    this.recovery = recovery;
    this.onAwaitingCommit = onAwaitingCommit;
    this.leader = leader;
  }

  int getLeader() {
    return leader;
  }

  /**
   * Returns whether everything in this view that needs a commit is at or below {@code
   * committedHeight}. A nonce that this validator awaits needs one too.
   */
  boolean isIdle(long committedHeight) {
    return contentHeight <= committedHeight && recovery.isRecovered();
  }

  /** Returns the newest proposal that awaits a vote. */
  @Nullable ProposalRef getNewestPending() {
    return pending.isEmpty() ? null : pending.getLast().proposal().getRef();
  }

  /** Returns whether {@code base} ranks above every one that the leader has asked about. */
  boolean isNew(QuorumCertificate base) {
    return highestBase == null || base.isAbove(highestBase);
  }

  /** A validator takes one proposal for each height. */
  boolean isNew(Proposal proposal) {
    return proposal.getHeight() > Math.max(acceptedHeight, chain.getRoot().height());
  }

  boolean hasAccepted(long height) {
    return height <= acceptedHeight;
  }

  void onNewView(QuorumCertificate base) {
    highestBase = base;
    requestedBase = base;
  }

  /** Reports that the leader has announced a certificate at {@code height}. */
  void onAnnouncement(long height) {
    announcedHeight = Math.max(announcedHeight, height);
  }

  /** Answers the announcement of a verified certificate. */
  void sendCommitVote(QuorumCertificate certificate) {
    if (recovery.isRecovered()) {
      safety.tryCommitVote(certificate, vote -> {
peers.send(leader, vote);
host.onVoteSent(vote);
});
    }
  }

  /** Answers a retransmitted claim. */
  void repeatAnswer() {
    requestedBase = highestBase;
  }

  /** Answers a retransmitted proposal, if the last vote is for it. */
  void repeatVote(ProposalRef proposal) {
    if (lastVote != null && lastVote.statement().proposal().equals(proposal)) {
      peers.send(leader, lastVote);
    }
  }

  void addProposal(EngineMessage.Propose message) {
    Proposal proposal = message.proposal();
    acceptedHeight = proposal.getHeight();
    if (proposal.needsCommit()) {
      contentHeight = acceptedHeight;
    }

    peers.getTracer().traceStep(ProposalTracer.Step.ACCEPTED, proposal);
    pending.add(message);
    pending.removeIf(
        other -> other.proposal().getHeight() <= acceptedHeight - EngineConfig.PIPELINE_DEPTH);
  }

  /** Answers what it can. */
  void poll(Supplier<Progress> progress, QuorumCertificate highest) {
    // Like a vote, an answer waits for the proposals whose nonces could fence this process.
    if (requestedBase != null
        && (chain.hasReached(requestedBase.getProposal())
            || chain.hasReached(highest.getProposal()))) {
      answerView(requestedBase, progress);
    }
    while (!pending.isEmpty()) {
      Proposal proposal = pending.getFirst().proposal();
      // A collector may have certified the newest proposal with votes that the leader lacks.
      boolean isNeeded =
          new Rank(proposal.getView(), proposal.getHeight()).isAbove(highest.getRank())
              || (pending.size() == 1
                  && proposal.getHeight() > announcedHeight
                  && proposal.getRef().equals(highest.getProposal()));
      if (isNeeded && !(chain.hasReached(proposal.getRef()) && recovery.maySign())) {
        return;
      }
      // The proposal stays pending: the clock may yet be corrected, or the lane be ordered.
      if (isNeeded && !host.isTimely(proposal)) {
        return;
      }
      EngineMessage.Propose message = pending.removeFirst();
      if (isNeeded) {
        timeUnannouncedContent(proposal);
        safety.tryVote(message, vote -> host.runOnceVerified(proposal.getRef(), () -> sendVote(vote)));
        peers.getTracer().traceStep(ProposalTracer.Step.VOTE_SIGNED, proposal);
      }
    }
  }

  /**
   * A vote also certifies the ancestors above its justify, which the leader may never have sent.
   */
  private void timeUnannouncedContent(Proposal proposal) {
    long knownHeight = Math.max(contentHeight, proposal.getJustify().getProposal().height());
    for (Proposal ancestor = chain.getProposal(proposal.getParent());
        ancestor != null && ancestor.getHeight() > knownHeight;
        ancestor = chain.getProposal(ancestor.getParent())) {
      if (ancestor.needsCommit()) {
        contentHeight = ancestor.getHeight();
        onAwaitingCommit.accept(ancestor.createVoteStatement());
        return;
      }
    }
  }

  private void answerView(QuorumCertificate base, Supplier<Progress> progress) {
    if (!recovery.maySign()) {
      return;
    }
    requestedBase = null;
    if (!safety.tryAnswerView(base, answer -> peers.send(leader, answer))) {
      peers.send(leader, new EngineMessage.Report(progress.get()));
    }
  }

  private void sendVote(EngineMessage.Vote vote) {
    lastVote = vote;
    peers.send(leader, vote);
    host.onVoteSent(vote);
    peers
        .getTracer()
        .traceStep(
            ProposalTracer.Step.VOTE_SENT, vote.getEngine(), vote.statement().proposal().height());
    if (vote.statement().proposal().height() <= contentHeight) {
      onAwaitingCommit.accept(vote.statement());
    }
  }
}
