package org.zinnia.tierlog.consensus;

import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The leader of one view. It exists only in the incarnation that claimed the view, so a restarted
 * leader never proposes in its old view again, and a proposal can be sent while it is still being
 * synced.
 */
final class Proposer {
  private final EngineConfig config;
  private final Chain chain;
  private final EngineHost host;
  private final Peers peers;
  private final NoncePool nonces;
  private final View view;
  private final CommitVotes commitVotes;
  private final StepClock clock;
  private final ProposalPacer pacer;
  private final UplinkMonitor uplink;
  private final UplinkRateMonitor uplinkRate;

  private final Deadline nextHeartbeat;
  private final Deadline nextRetransmission;

  /** The proposals above {@code justify}, by height. */
  private final NavigableMap<Long, Uncertified> uncertified = new TreeMap<>();

  private @Nullable ViewCertificate viewCertificate;
  private QuorumCertificate justify;
  private ProposalRef tip;

  /**
   * The highest proposal that must be committed even if no more work arrives. The view's first is
   * one.
   */
  private long contentHeight;

  /** Such proposals above {@link #coveredHeight}. */
  private final NavigableSet<Long> contentHeights = new TreeSet<>();

  /** The height that is committed, or that the last proposal's certificate will commit. */
  private long coveredHeight;

  private long committedHeight;

  /** The number of retransmissions since the last certificate. */
  private int retransmissionCount;

  private record Uncertified(
      EngineMessage.Propose message,
      VoteStatement statement,
      SignatureCollector votes) {}

  Proposer(
      EngineConfig config,
      Chain chain,
      EngineHost host,
      Peers peers,
      NoncePool nonces,
      StepClock clock,
      QuorumCertificate base,
      @Nullable ViewCertificate viewCertificate) {
    this.config = config;
    this.chain = chain;
    this.host = host;
    this.peers = peers;
    this.nonces = nonces;
    this.view =
        viewCertificate == null
            ? config.validators().getFirstView()
            : viewCertificate.statement().view();
    this.viewCertificate = viewCertificate;
    this.justify = base;
    this.tip = base.getProposal();
    this.contentHeight = tip.height() + 1;
    contentHeights.add(contentHeight);
    this.coveredHeight = tip.height();
    this.commitVotes = new CommitVotes(config, peers, clock);
    this.clock = clock;
    this.pacer = new ProposalPacer(config, clock);
    this.uplink = new UplinkMonitor(config, clock);
    this.uplinkRate = new UplinkRateMonitor(config, clock);
    this.nextHeartbeat = new Deadline(clock);
    this.nextRetransmission = new Deadline(clock);
  }

  /** Returns the proposal that the next one will extend. */
  ProposalRef getTip() {
    return tip;
  }

  /** Collects a vote, and returns the certificate that it completes. */
  @Nullable QuorumCertificate onVote(int member, EngineMessage.Vote vote, boolean isForwarded) {
    if (vote.statement().isCommitVote()) {
      return onCommitVote(member, vote, isForwarded);
    }
    long height = vote.statement().proposal().height();
    Uncertified pending = uncertified.get(height);
    if (pending == null || !pending.statement().equals(vote.statement())) {
      return null;
    }
    uplink.onVote(member, height);
    if (!vote.getEngine().isTopLayer()) {
      uplinkRate.onVote(member, height, pending.message().proposal().getBatch().byteCount());
    }
    AggregateSignature signature = pending.votes().addShare(member, vote.signature(), isForwarded);
if (signature == null) {
      return null;
    }
    justify = new QuorumCertificate(pending.statement(), signature);
    viewCertificate = null;
    uncertified.headMap(height, true).clear();
    
    clock.getTracer().traceStep(ProposalTracer.Step.CERTIFIED, pending.message().proposal());
    retransmissionCount = 0;
    nextRetransmission.restart(config.computeRetransmissionMs(0));
    if (justify.isCommit()) {
      recordCommit(justify);
    }

    if (committedHeight < contentHeight) {
commitVotes.onRequested(height);
}
sendHeartbeat(justify);
return justify;
  }

  private @Nullable QuorumCertificate onCommitVote(int member, EngineMessage.Vote vote, boolean isForwarded) { QuorumCertificate commit = commitVotes.onVote(member, vote, isForwarded);
    if (commit == null) {
      return null;
    }
    recordCommit(commit);
    justify = justify.isAbove(commit) ? justify : commit;
    // Collectors may have certified the proposal with votes that this leader lacks.
    viewCertificate = null;
    uncertified.headMap(commit.getProposal().height(), true).clear();
    // Members time their commits, so they must not learn of this one only with later batches.
    sendHeartbeat(commit);
    return commit;
  }

  private void recordCommit(QuorumCertificate commit) {
    committedHeight = Math.max(committedHeight, commit.getCommitted().height());
    coveredHeight = Math.max(coveredHeight, committedHeight);
    commitVotes.removeUpTo(committedHeight);
    clock
        .getTracer()
        .traceStep(
            ProposalTracer.Step.COMMIT_CERTIFIED, commit.statement().engine(), committedHeight);
  }

  /** Returns whether this leader should resign, because its own link delays every round. */
  boolean isUplinkSlow() {
    return uplink.isUplinkSlow() || uplinkRate.isUplinkSlow();
  }

  void poll() {
    if (host.isSendingChunks()) {
      uplinkRate.resetRate();
    }
    uplinkRate.poll();
    if (isUplinkSlow()) {
      // The resignation needs the link.
      return;
    }
    if (tip.height() - justify.getProposal().height() < EngineConfig.PIPELINE_DEPTH
        && chain.holds(tip)) {
      tryPropose();
    }
    if (uncertified.isEmpty()) {
      if (config.mayIdle() && justify.getView().equals(view) && nextHeartbeat.hasExpired()) {
        sendHeartbeat(justify);
      }
    } else if (nextRetransmission.hasExpired()) {
      nextRetransmission.restart(config.computeRetransmissionMs(++retransmissionCount));

      // A certificate for the newest proposal covers the others. A voter can fetch a missing batch,
      // but the members of a dead hub lack every block in flight.
      long firstHeight = config.usesHubs() ? uncertified.firstKey() : uncertified.lastKey();
      for (Uncertified pending : uncertified.tailMap(firstHeight).values()) {
        peers.multicast(member -> !pending.votes().hasShare(member), pending.message());
      }
    }
  }

  private void tryPropose() {
    contentHeights.headSet(coveredHeight, true).clear();
    boolean isCommitOwed =
        contentHeights.floor(justify.getProposal().height()) != null && !commitVotes.isPending();
    if (!pacer.isProposalDue(uncertified.size())) {
return;
}
clock.getTracer().traceStep(ProposalTracer.Step.BUILD_STARTED, config.validators().getEngine(), tip.height() + 1);
Payload payload = host.createPayload(tip, isCommitOwed || tip.height() < contentHeight || !nonces.isEmpty());
if (payload != null) {
pacer.onProposal();
propose(payload, nonces.takeAll());
}
}

private void propose(Payload payload, List<Nonce> proposedNonces) {
    Proposal proposal = new Proposal(view, tip, justify, proposedNonces, payload);
    EngineMessage.Propose message = new EngineMessage.Propose(proposal, viewCertificate);
    VoteStatement statement = proposal.createVoteStatement();
    if (uncertified.isEmpty()) {
      nextRetransmission.restart(config.computeRetransmissionMs(0));
    }
    tip = proposal.getRef();
    coveredHeight = justify.getProposal().height();
    // A block without batches may still certify outcomes.
if (proposal.needsCommit() || config.isTopLayer()) {
      contentHeight = tip.height();
      contentHeights.add(contentHeight);
    }
    uncertified.put(
        tip.height(),
        new Uncertified(
            message,
            statement,
            new SignatureCollector(config.validators(), peers, statement)));
    if (committedHeight < contentHeight) {
      commitVotes.addProposal(statement);
    }
    host.addOwnProposal(proposal);
    peers.broadcast(message);
    clock.getTracer().traceStep(ProposalTracer.Step.PROPOSED, proposal);
  }

  private void sendHeartbeat(QuorumCertificate certificate) {
    nextHeartbeat.restart(config.baseTimeoutMs() / 3);
    peers.broadcast(new EngineMessage.Heartbeat(certificate));
  }
}
