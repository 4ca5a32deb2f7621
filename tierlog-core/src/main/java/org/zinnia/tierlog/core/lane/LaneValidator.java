package org.zinnia.tierlog.core.lane;

import java.util.Collection;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.context.EpochStart;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.context.TierHost;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Hosts the engine of this replica's own lane. */
final class LaneValidator extends TierHost {
  private final ReplicaContext context;
  private final Epoch epoch;
  private final Deadline nextNotice;
  private final Lane lane;
  private final LaneChain chain;
  private final int windowBytes;
  private final IntSupplier topLayerLeader;
  private final LaneIntake intake;
  private final BundleWatch watch;
  private final ProposalSender proposalSender;
  private final BatchPacer pacer;
  private final VoteWindow voteWindow;
  private final Engine engine;

  /**
   * The body of this leader's last proposal, which is the only one that the engine sends or
   * resends.
   */
  private BatchBody proposedBody = BatchBody.EMPTY;

  private long reportedHeight;
  private int lastTopLayerLeader;
  private boolean isBundleOverdue;
  private boolean wasLate;

  LaneValidator(
      ReplicaContext context,
      EpochStart start,
      ValidatorSet committee,
      Lane lane,
      StreamCounters counters,
      IntSupplier topLayerLeader,
      RelayExemption exemption) {
    super(context, committee.getEngine());
    Parameters parameters = start.epoch().getParameters();
    this.context = context;
    this.epoch = start.epoch();
    this.nextNotice = context.createDeadline();
    this.lane = lane;
    this.chain = lane.getChain();
    this.windowBytes = parameters.laneWindowBytes();
    this.topLayerLeader = topLayerLeader;
    this.intake = new LaneIntake(context, parameters, committee.getEngine(), counters);
    this.voteWindow =
        new VoteWindow(parameters, () -> lane.getWindow().getRecentWeightPerMs(context.getNowMs()));
    this.pacer = new BatchPacer(lane.getWindow(), context.clock(), parameters.laneIntervalMs());
    this.watch =
        new BundleWatch(context, parameters.laneTimeoutMs(), committee.getEngine(), counters);
    this.proposalSender = new ProposalSender(context, start.epoch(), lane, exemption);
    EngineConfig config =
        new EngineConfig(
            committee,
            context.getSelf(),
            context.getKeys(start.epoch()).voteSigner(),
            parameters.laneIntervalMs(),
            parameters.laneTimeoutMs(),
            parameters.roundTripMs(),
            true,
            committee.getMembers().stream().filter(member -> member != context.getSelf()).toList(),
            committee.getQuorum());
    this.engine = createEngine(config, chain, start);
  }

  Engine getEngine() {
    return engine;
  }

  ProposalSender getProposalSender() {
    return proposalSender;
  }

  void onBundle(int sender, PeerMessage.BundleForward.Route route, VerifiedBundle bundle) {
    if (route == PeerMessage.BundleForward.Route.ESCALATED
        && engine.getLeader() != context.getSelf()) {
      watch.addBundle(bundle);
    }
    intake.setView(engine.getView(), engine.getLeader());
    intake.onBundle(sender, route, bundle, lane.getWindow().getWeight());
  }

  /** Follows a commit that tier 2 has ordered, before its batches leave the chain. */
  void onOrdered(QuorumCertificate certificate) {
    if (lastTopLayerLeader != topLayerLeader.getAsInt()) {
      lastTopLayerLeader = topLayerLeader.getAsInt();
      lane.getWindow().onStallEnded(context.getNowMs());
    }
    engine.onVerifiedCertificate(certificate);
    reportCommitted(certificate.getCommitted());
  }

  void poll() {
    QuorumCertificate commit = engine.getHighestCommit();
    if (commit != null) {
      reportCommitted(commit.getCommitted());
    }
    intake.setView(engine.getView(), engine.getLeader());
    updateVoteWindow();
    proposalSender.poll();
    if (lane.isOverloaded()) {
      watch.extendTimeouts();
    }
    isBundleOverdue = watch.poll(engine.getLeader(), lane.isCongested(), chain.getRoot().height());
    engine.poll();
    announceOverload();
  }

  /** Only the leader sees its queue, and the time that its batches spend on their way. */
  private void announceOverload() {
    Parameters parameters = epoch.getParameters();
    boolean isLate = lane.getWindow().isLate(context.getNowMs());
    if (isLate != wasLate) {
      wasLate = isLate;
      nextNotice.expire();
    }
    if (engine.getLeader() == context.getSelf()
        && (intake.getBusyMs() > parameters.roundTripMs() + 2L * parameters.laneIntervalMs()
            || lane.getWindow().isOverloaded(context.getNowMs()))
        && nextNotice.restartIfExpired(parameters.resendTimeoutMs())) {
      context
          .outbox()
          .multicast(
              epoch.getValidators().getMembers(),
              new PeerMessage.OverloadNotice(lane.getCommittee().getEngine(), isLate));
    }
  }

  private void reportCommitted(ProposalRef tip) {
    for (HeldBatch batch : chain.getPath(reportedHeight, tip)) {
      reportedHeight = batch.getRef().height();
      engine.onCommitted(batch.proposal());
      watch.onCommitted(batch);
    }
  }

  @Override
  public void multicast(Collection<Integer> members, EngineMessage message) {
    if (message instanceof EngineMessage.Propose propose) {
      proposalSender.sendProposal(members, propose, proposedBody.getEncoding());
    } else {
      super.multicast(members, message);
    }
  }

  @Override
  public @Nullable Payload createPayload(ProposalRef parent, boolean isRequired) {
    updateVoteWindow();
    long credit =
        intake.isEmpty()
            ? 0
            : Math.min(pacer.updateCredit(chain.getWeight(parent)), voteWindow.getRoom());
    if (credit <= 0) {
      return isRequired ? createEmptyPayload(parent) : null;
    }
    proposedBody = intake.takeBatch(credit, chain, parent);
    int byteCount = proposedBody.getBatch().byteCount();
    pacer.spendCredit(byteCount);
    voteWindow.onProposed(parent.height() + 1, byteCount, context.getNowMs());
    return proposedBody.getBatch();
  }

  private void updateVoteWindow() {
    voteWindow.update(
        engine.getView(), engine.getHighestCertificate().getRank(), context.getNowMs());
  }

  /**
   * Empty batches are exempt from the window, but stop at twice its maximum, which one block can
   * still order.
   */
  @Override
  public @Nullable Payload createEmptyPayload(ProposalRef parent) {
    if (chain.getWeight(parent) + Limits.MAX_BATCH_BYTES / 64 >= 2L * windowBytes) {
      return null;
    }
    proposedBody = BatchBody.EMPTY;
    return proposedBody.getBatch();
  }

  @Override
  public void addOwnProposal(Proposal proposal) {
    lane.addBatch(
        new Arrival(
            context.getSelf(),
            proposal,
            proposedBody.getEncoding(),
            proposedBody.getBundles(),
            false));
  }

  @Override
  public void onCommit(QuorumCertificate certificate) {
    lane.onOwnLaneCommit(certificate);
    if (engine.getLeader() == context.getSelf()) {
      context.outbox().send(topLayerLeader.getAsInt(), new PeerMessage.LaneCommit(certificate));
    }
  }

  @Override
  public boolean isBacklogged() {
    return Lane.hasLargeBacklog(lane.getAllLanes());
  }

  @Override
  public boolean isLeaderCensoring() {
    return isBundleOverdue;
  }
}
