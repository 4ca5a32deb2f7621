package org.zinnia.tierlog.lab.liar;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * As a lane leader, has more certified than one block may order, and commits it only then. It sends
 * only empty batches, whose full ancestors the validators fetch. Where the coalition holds the
 * committee's quorum, it signs such a commit directly.
 */
final class LaneOverfiller extends Behavior {
  /** Four bundles of this size nearly fill a batch. */
  private static final int INSTRUCTION_BYTES = 1_000_000;

  private static final int BUNDLES_PER_BATCH = 4;
  private static final Variant EMPTY = Variant.createBatch(List.of());

  /** Whether headers name no signers, so that the votes for them commit nothing. */
  private final boolean clearsSigners;

  private @Nullable Variant fullBatch;
  private @Nullable Branch branch;

  LaneOverfiller(LiarContext context, Network next, boolean clearsSigners) {
    super(context, next);
    this.clearsSigners = clearsSigners;
  }

  /** Lets the replica's first batch of a view pass, and continues from its certificate. */
  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    Proposal proposal =
        switch (message) {
          case BatchDelivery batch when !batch.pulled() -> batch.proposal();
          case PeerMessage.Agreement(EngineMessage.Propose propose) -> propose.proposal();
          default -> null;
        };
    if (proposal != null && context.isLaneLeader(proposal.getEngine())) {
      if (context.getCommittee().getLeader(proposal.getView()) == context.getSelf()
          && (branch == null || !branch.isOfView(proposal.getEngine(), proposal.getView()))) {
        branch = new Branch(proposal);
      }
      if (branch != null && !proposal.equals(branch.base)) {
        return;
      }
    } else if (branch != null
        && message
            instanceof PeerMessage.Agreement(EngineMessage.Heartbeat(QuorumCertificate highest))
        && branch.isOfView(highest.statement().engine(), highest.getView())) {
      branch.onBaseCertified(highest);
      return;
    }
    next.multicast(members, message);
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage inbound) {
    if (branch != null
        && inbound.getMessage() instanceof PeerMessage.Agreement(EngineMessage.Vote vote)) {
      branch.onVote(sender, vote);
    }
    return branch == null
        || !(inbound.getMessage() instanceof DisseminationMessage.BatchRequest request)
        || !branch.serveBatches(sender, request);
  }

  @Override
  void poll() {
    if (branch != null && context.findValidators(branch.base.getEngine()) != null) {
      branch.poll();
    }
  }

  private Variant getFullBatch() {
    if (fullBatch == null) {
      fullBatch =
          Variant.createBatch(
              Collections.nCopies(
                  BUNDLES_PER_BATCH, context.createFillerBundle(INSTRUCTION_BYTES)));
    }
    return fullBatch;
  }

  /** The chain that replaces the replica's own in one view. */
  private final class Branch {
    private final Proposal base;
    private final ValidatorSet committee = context.getCommittee();
    private final List<BatchDelivery> batches = new ArrayList<>();
    private final Map<Integer, Bytes> honestShares = new HashMap<>();
    private final Deadline nextStep = new Deadline(context.getClock());

    private ProposalRef tip;
    private long byteCount;
    private @Nullable QuorumCertificate highest;
    private @Nullable VoteStatement awaitedVote;
    private boolean isAnnounced;

    Branch(Proposal base) {
      this.base = base;
      this.tip = base.getRef();
    }

    boolean isOfView(EngineId engine, View view) {
      return base.getEngine().equals(engine) && base.getView().equals(view);
    }

    void onBaseCertified(QuorumCertificate certificate) {
      if (highest == null && certificate.getProposal().equals(base.getRef())) {
        highest = certificate;
        context.getClock().requestPoll();
      }
    }

    void onVote(int sender, EngineMessage.Vote vote) {
      if (context.isHonest(sender) && vote.statement().equals(awaitedVote)) {
        honestShares.put(sender, vote.signature());
        tryCertify(vote.statement());
      }
    }

    /** Validators must lock on a certificate before a header may repeat it without signers. */
    void poll() {
      if (highest == null
          || !nextStep.restartIfExpired(context.getEpoch().getTiming().roundTripMs() / 2)) {
        return;
      }

      next.multicast(
          listOthers(committee), new PeerMessage.Agreement(new EngineMessage.Heartbeat(highest)));
      if (highest.isCommit()
          && highest.getCommitted().height() > base.getHeight()
          && isOverfilled()) {
        context.reportDeviation(Deviation.OVERSIZED_COMMIT);
        next.multicast(
            listOthers(context.getEpoch().getValidators()),
            new DisseminationMessage.LaneCommit(highest));
      }
      if (awaitedVote == null && isAnnounced && !isOverfilled()) {
        extendChain(highest);
      }
      isAnnounced = true;
    }

    /** Returns whether {@code request} is for a batch of this branch. */
    boolean serveBatches(int sender, DisseminationMessage.BatchRequest request) {
      List<ProposalRef> refs = batches.stream().map(batch -> batch.proposal().getRef()).toList();
      int end = refs.indexOf(request.target()) + 1;
      if (end == 0) {
        return false;
      }

      long answerBytes = 0;
      for (int index = refs.indexOf(request.held()) + 1;
          index < end && answerBytes < request.maxAnswerBytes();
          index++) {
        next.send(sender, batches.get(index));
        answerBytes += batches.get(index).body().getLength();
      }
      next.send(sender, new DisseminationMessage.BatchResponseEnd(request.engine()));
      return true;
    }

    private void extendChain(QuorumCertificate certificate) {
      if (context.countMissingSigners(committee) == 0) {
        while (!isOverfilled()) {
          addBatch(certificate, getFullBatch());
        }
        requestVotes(new VoteStatement(base.getEngine(), base.getView(), tip, tip));
      } else {
        proposeGroup(certificate);
      }
    }

    private void proposeGroup(QuorumCertificate certificate) {
      QuorumCertificate justify =
          clearsSigners
              ? new QuorumCertificate(certificate.statement(), AggregateSignature.NONE)
              : certificate;
      // With real signers each group commits the one before, so a single one must suffice.
      int fullCount =
          clearsSigners ? EngineConfig.PIPELINE_DEPTH / 2 : EngineConfig.PIPELINE_DEPTH - 1;
      for (int count = 0; count < fullCount; count++) {
        addBatch(justify, getFullBatch());
      }
      Proposal last = addBatch(justify, EMPTY);
      context.reportDeviation(Deviation.UNANNOUNCED_BATCH);
      next.multicast(
          listOthers(committee), new PeerMessage.Agreement(new EngineMessage.Propose(last, null)));
      requestVotes(last.createVoteStatement());
    }

    private Proposal addBatch(QuorumCertificate justify, Variant variant) {
      Proposal batch = new Proposal(base.getView(), tip, justify, List.of(), variant.payload());
      batches.add(new BatchDelivery(batch, null, true, variant.body()));
      tip = batch.getRef();
      byteCount += variant.body().getLength();
      return batch;
    }

    private void requestVotes(VoteStatement statement) {
      awaitedVote = statement;
      honestShares.clear();
      tryCertify(statement);
    }

    private void tryCertify(VoteStatement statement) {
      AggregateSignature signature = context.completeQuorum(committee, statement, honestShares);
      if (signature != null) {
        highest = new QuorumCertificate(statement, signature);
        awaitedVote = null;
        isAnnounced = false;
        nextStep.expire();
        context.getClock().requestPoll();
        if (isOverfilled() && !statement.isCommitVote()) {
          // The announcement of this certificate asks for them.
          requestVotes(statement.toCommitVote());
        }
      }
    }

    private boolean isOverfilled() {
      return byteCount > 2L * context.getEpoch().getParameters().laneWindowBytes();
    }

    private List<Integer> listOthers(ValidatorSet validators) {
      return validators.getMembers().stream()
          .filter(member -> member != context.getSelf())
          .toList();
    }
  }
}
