package org.zinnia.tierlog.core.lane;

import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.context.EpochStart;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.TierHost;
import org.zinnia.tierlog.core.flow.Cost;
import org.zinnia.tierlog.core.flow.FlowControl;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.relay.ProposalSender;
import org.zinnia.tierlog.core.relay.Relay;
import org.zinnia.tierlog.core.relay.RelayReporter;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Hosts the engine of this replica's own lane. */
final class LaneValidator extends TierHost {
  private final ReplicaContext context;
  private final LaneEnvironment environment;
  private final Lane lane;
  private final LaneChain chain;
  private final BatchReceiver receiver;
  private final Relay relay;
  private final BundleRateLimit rateLimit;
  private final LaneIntake intake;
  private final BundleWatch watch;
  private final DemandWatch demandWatch;
  private final ThroughputWatch throughput;
  private final ProposalSender proposalSender;
  private final BatchBuilder builder;
  private final RelayReporter reporter;
  private final Engine engine;

  /**
   * The body of this leader's last proposal, which is the only one that the engine sends or
   * resends.
   */
  private BatchBody proposedBody = BatchBody.EMPTY;

  private long reportedHeight;

  private boolean isBundleOverdue;

  LaneValidator(
      ReplicaContext context,
      LaneEnvironment environment,
      Lane lane,
      BatchReceiver receiver,
      Relay relay) {
    super(context, lane.getCommittee().getEngine());
    EpochStart start = environment.start();
    Epoch epoch = start.epoch();
    Parameters parameters = epoch.getParameters();
    ValidatorSet committee = lane.getCommittee();
    EngineId id = committee.getEngine();

    this.context = context;
    this.environment = environment;
    this.lane = lane;
    this.chain = lane.getChain();
    this.receiver = receiver;
    this.relay = relay;
    this.rateLimit =
        new BundleRateLimit(
            context.clock(), parameters.bundleLingerMs(), environment.isCatchingUp());
    this.intake = new LaneIntake(context, parameters, id, environment.counters(), rateLimit);
    this.watch = new BundleWatch(context, parameters.laneTimeoutMs(), id, environment.counters());
    this.demandWatch =
        new DemandWatch(context, parameters.laneTimeoutMs(), lane, environment.counters());
    this.throughput = new ThroughputWatch(context.clock(), environment.flow(), lane.getIndex());
    this.reporter = new RelayReporter(context, epoch, id, relay, environment.exemption());
    this.proposalSender =
        new ProposalSender(
            context,
            epoch,
            committee,
            relay,
            environment.rosters(),
            index -> environment.lanes().get(index).isSuspended());

    this.builder =
        new BatchBuilder(
            context, epoch, environment.flow(), lane, intake, proposalSender::computeQueueDelayMs);
    EngineConfig config =
        new EngineConfig(
            committee,
            context.getSelf(),
            context.getKeys(start.epoch()).voteSigner(),
            parameters.laneIntervalMs(),
            epoch.getTiming(),
            committee.getMembers().stream().filter(member -> member != context.getSelf()).toList(),
            committee.getQuorum());
    this.engine = createEngine(config, chain, start);
    environment.lanes().forEach(this::countOrderedBundles);
  }

  private void countOrderedBundles(Lane anyLane) {
    anyLane.addOrderListener(
        tip ->
            anyLane
                .getChain()
                .getPath(0, tip.batch())
                .forEach(batch -> rateLimit.onOrdered(batch.bundles())));
  }

  Engine getEngine() {
    return engine;
  }

  /** Handles a message that only the lane's members receive. */
  void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    switch (message) {
      case PeerMessage.Agreement(EngineMessage.Propose header) -> acceptProposal(sender, header);
      case PeerMessage.Agreement(EngineMessage other) -> {
        proposalSender.onEngineMessage(sender, other);
        engine.onMessage(sender, other);
      }
      case PeerMessage.BundleForward forward ->
          onBundle(sender, forward.route(), bundles.getFirst());
      case PeerMessage.StreamProbe probe -> intake.onProbe(sender, probe);
      case PeerMessage.RelayReport report -> proposalSender.onReport(sender, report);
      default -> onMisbehavior(sender, "unexpected message for " + message.engine());
    }
  }

  /** Returns whether this is a new proposal of the current leader. */
  boolean acceptProposal(int sender, EngineMessage.Propose header) {
    boolean isAccepted = engine.acceptProposal(sender, header);
    if (isAccepted) {
      receiver.onNamed(header.proposal().getRef());
    }
    return isAccepted;
  }

  void onConnectionLost(int member) {
    engine.onConnectionLost(member);
    proposalSender.onConnectionLost(member);
  }

  private void onBundle(int sender, PeerMessage.BundleForward.Route route, VerifiedBundle bundle) {
    if (route == PeerMessage.BundleForward.Route.ESCALATED
        && engine.getLeader() != context.getSelf()) {
      watch.addBundle(bundle);
      if (isOnlyLane()) {
        demandWatch.addBundle(bundle);
      }
    }
    if (route == PeerMessage.BundleForward.Route.DEMANDED
        && !(isOnlyLane() && lane.getCommittee().getMembers().contains(sender))) {
      return;
    }
    intake.setView(engine.getView(), engine.getLeader());
    intake.onBundle(sender, route, bundle);
  }

  /** Returns whether a censored stream has no other lane to move to. */
  private boolean isOnlyLane() {
    return environment.lanes().stream().filter(other -> !other.isSuspended()).count() == 1;
  }

  /** Follows a commit that tier 2 has ordered, before its batches leave the chain. */
  void onOrdered(QuorumCertificate certificate) {

    engine.onVerifiedCertificate(certificate);
    reportCommitted(certificate.getCommitted());
  }

  void poll() {
    QuorumCertificate commit = engine.getHighestCommit();
    if (commit != null) {
      reportCommitted(commit.getCommitted());
    }
    intake.setView(engine.getView(), engine.getLeader());
    reporter.poll(engine.getLeader());
    isBundleOverdue = pollWatch();

    if (engine.getLeader() == context.getSelf()) {
      builder.followVotes(engine.getView(), engine.getHighestCertificate().getRank());
    }
    engine.poll();
    environment.flow().setTransferSlackMs(engine.getTransferSlackMs());
    lane.followView(engine.getView());
    builder.announceOverload();
  }

  private boolean pollWatch() {
    FlowControl flow = environment.flow();
    if (flow.isLaneOverloaded(lane.getIndex())) {
      watch.extendTimeouts();
    }
    LongSupplier backlogCost =
        () -> builder.isAwaitingOrder(chain.getNewest()) ? Long.MAX_VALUE : lane.getBacklogCost();
    BooleanSupplier isWindowFull = () -> backlogCost.getAsLong() >= flow.getWindow(lane.getIndex());
    boolean isTooSlow = throughput.poll(engine.getLeader(), backlogCost);
    boolean isStreamOverdue =
        watch
            .getStreamWatch()
            .pollOmissions(
                engine.getLeader(),
                lane,
                member ->
                    flow.isLaneOverloaded(lane.getIndex())
                        || isWindowFull.getAsBoolean()
                        || rateLimit.isNearLimit(member));
    boolean isDemandOverdue = demandWatch.pollDemands(engine.getLeader(), flow.hasUploadQueue());
    return watch.poll(engine.getLeader(), isWindowFull, chain.getRoot().height())
        || isTooSlow
        || isStreamOverdue
        || isDemandOverdue;
  }

  private void reportCommitted(ProposalRef tip) {
    for (HeldBatch batch : chain.getPath(reportedHeight, tip)) {
      reportedHeight = batch.getRef().height();
      engine.onCommitted(batch.proposal());
      watch.onCommitted(batch);
      demandWatch.onCommitted(batch);
      throughput.onCommitted(
          Cost.computeBatchCost(batch.proposal().getBatch(), batch.bundles().size()));
      rateLimit.onCommitted(batch.proposal().getView(), batch.bundles());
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
    BatchBody body = builder.takeBody(parent);
    if (body == null) {
      return isRequired ? createEmptyPayload(parent) : null;
    }
    proposedBody = body;
    return proposedBody.getBatch();
  }

  @Override
  public @Nullable Payload createEmptyPayload(ProposalRef parent) {
    if (!builder.hasRoomForEmptyBatch(parent)) {
      return null;
    }
    proposedBody = BatchBody.EMPTY;
    return proposedBody.getBatch();
  }

  @Override
  public void addOwnProposal(Proposal proposal) {
    receiver.addBatch(
        new Arrival(
            context.getSelf(),
            proposal,
            proposedBody.getEncoding(),
            proposedBody.getBundles(),
            /* isRelayed= */ false));
  }

  @Override
  public void onCommit(QuorumCertificate certificate) {
    lane.addVerifiedCertificate(certificate);
    receiver.onNamed(certificate.getCommitted());
    // No header will carry the last commit before the lane idles.
    if (!environment.isCatchingUp().getAsBoolean()
        && !chain.hasContentAbove(certificate.getCommitted().height())) {
      relay.pushCommit(new PeerMessage.LaneCommit(certificate));
    }
    if (engine.getLeader() == context.getSelf()) {
      context
          .outbox()
          .send(environment.topLayerLeader().getAsInt(), new PeerMessage.LaneCommit(certificate));
    }
  }

  @Override
  public boolean isOverloaded() {
    return environment.flow().isOverloaded();
  }

  @Override
  public boolean isCpuBusy() {
    return environment.flow().isCpuBusy();
  }

  @Override
  public boolean hasSpareCapacity() {
    return environment.flow().hasSpareCapacity();
  }

  @Override
  public boolean isLeaderCensoring() {
    return isBundleOverdue;
  }

  @Override
  public boolean hasMisbehaved(int member) {
    return super.hasMisbehaved(member)
        || (member == engine.getLeader() && rateLimit.isExceededIn(engine.getView()));
  }
}
