package org.zinnia.tierlog.dissemination.lane;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BatchStore;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.chunk.ChunkAssembler;
import org.zinnia.tierlog.dissemination.fetch.Fetcher;
import org.zinnia.tierlog.dissemination.relay.ProposalSender;
import org.zinnia.tierlog.dissemination.relay.PushSources;
import org.zinnia.tierlog.dissemination.relay.Relay;
import org.zinnia.tierlog.dissemination.relay.RelayReporter;
import org.zinnia.tierlog.dissemination.relay.RelayTopologyHistory;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Connects the parts that keep one {@link Lane} current, and routes the lane's messages to them.
 */
final class LaneRuntime {
  private final StepClock clock;
  private final Outbox outbox;
  private final MisbehaviorRecord misbehavior;
  private final LaneEnvironment environment;
  private final Lane lane;
  private final RelayTopologyHistory topologies;
  private final IntPredicate isNeighbor;
  private final Relay relay;
  private final PushSources sources;
  private final OrphanBuffer orphans;
  private final BatchReceiver receiver;
  private final ChunkAssembler assembler;
  private final LaneRepair repair;

  /** Present in the lane of this replica's own committee. */
  private @Nullable LaneVoter voter;

  LaneRuntime(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      BatchStore store,
      MisbehaviorRecord misbehavior,
      LaneEnvironment environment,
      Lane lane,
      RelayTopologyHistory topologies,
      IntPredicate isNeighbor,
      IntPredicate maySubscribe) {
    Epoch epoch = environment.epoch();
    ValidatorSet committee = lane.getCommittee();
    this.clock = clock;
    this.outbox = outbox;
    this.misbehavior = misbehavior;
    this.environment = environment;
    this.lane = lane;
    this.topologies = topologies;
    this.isNeighbor = isNeighbor;
    this.relay = new Relay(clock, outbox, epoch, committee, topologies);
    this.sources = new PushSources(clock, outbox, epoch.getParameters(), committee.getEngine());
    this.orphans = new OrphanBuffer(epoch.getParameters().laneWindowBytes() / 2);
    this.receiver = new BatchReceiver(outbox.getSelf(), store, environment, lane, orphans, relay);
    this.assembler = new ChunkAssembler(epoch, committee, misbehavior);
    this.repair =
        new LaneRepair(
            clock,
            outbox,
            random,
            store,
            epoch,
            lane,
            orphans,
            assembler,
            environment.isOverloaded(),
            topologies::mayBypassHub,
            peer -> sources.isSubstitute(peer) || maySubscribe.test(peer));
    lane.addOrderListener(this::onOrdered);
    lane.setForgerListener(
        member -> environment.lanes().forEach(other -> other.rejectSender(member)));
  }

  BatchPublisher createPublisher(Keyring keys, List<RelayTopologyHistory> topologiesByLane) {
    Epoch epoch = environment.epoch();
    ValidatorSet committee = lane.getCommittee();
    RelayReporter reporter =
        new RelayReporter(
            clock, outbox, epoch, committee.getEngine(), relay, environment.exemption());
    ProposalSender sender =
        new ProposalSender(
            clock,
            outbox,
            keys,
            epoch,
            committee,
            relay,
            topologiesByLane,
            index -> environment.lanes().get(index).isSuspended());
    return new BatchPublisher(
        outbox.getSelf(),
        clock,
        epoch.getParameters().laneTimeoutMs(),
        lane.getChain(),
        environment.isCatchingUp(),
        receiver,
        relay,
        reporter,
        sender);
  }

  void setVoter(LaneVoter ownVoter) {
    Checks.checkState(voter == null, "lane %s already has a voter", lane.getIndex());
    voter = ownVoter;
  }

  /** Puts back a batch that an earlier incarnation stored. */
  void restoreBatch(StoredBatch stored) {
    receiver.restoreBatch(stored);
  }

  void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    if (lane.isSuspended()) {
      return;
    }

    switch (message) {
      case BatchDelivery delivery -> onBatch(sender, delivery, bundles);
      case DisseminationMessage.InvalidBatchDelivery delivery -> {
        misbehavior.reportMisbehavior(sender, "unauthorised bundle in " + delivery.proposal());
        lane.onInvalidBatch(sender, delivery);
      }
      case DisseminationMessage.PushedChunk chunk -> onPushedChunk(sender, chunk);
      case DisseminationMessage.PulledChunk chunk -> repair.onPulledChunk(sender, chunk);
      case DisseminationMessage.BatchResponseEnd _ -> repair.onAnswerEnd(sender);
      case DisseminationMessage.LaneCommit commit ->
          lane.offerCertificate(sender, false, commit.certificate());
      case DisseminationMessage.RelayTopology topology -> {
        topologies.addTopology(sender, topology);
        lane.followView(topologies.getLatestView());
      }
      case DisseminationMessage.RelayPause pause -> relay.setPaused(sender, pause.isPaused());
      case DisseminationMessage.RelayProbe probe -> relay.onProbe(sender, probe);
      case DisseminationMessage.RelayEcho echo -> relay.onEcho(sender, echo);
      case PeerMessage.Scoped _ when voter != null -> voter.onMessage(sender, message, bundles);
      default ->
          misbehavior.reportMisbehavior(sender, "unexpected message for " + message.engine());
    }
  }

  /** Returns the unordered batches up to a request's target, or without it the committed ones. */
  List<StoredBatch> selectAnswer(DisseminationMessage.BatchRequest request) {
    ProposalRef target = request.target();
    ProposalRef tip = lane.getChain().hasReached(target) ? target : lane.getStatus().committed();
    return lane.getChain().getPath(0, tip).stream()
        .map(HeldBatch::stored)
        .filter(batch -> batch.ref().height() <= target.height())
        .toList();
  }

  /** Returns whether {@code sender} now has the role and the quota to make such a delivery. */
  boolean isExpected(int sender, BatchDelivery delivery) {
    return delivery.pulled()
        ? repair.isExpected(sender)
        : (sender == lane.getLeader() || isPushSource(sender))
            && lane.getChain().getQuotas().mayPush(sender);
  }

  Fetcher getFetcher() {
    return repair.getFetcher();
  }

  boolean isSubstitute(int member) {
    return sources.isSubstitute(member);
  }

  Relay getRelay() {
    return relay;
  }

  /** Reports the certificate of a batch that a neighbour holds. */
  void onOffer(int neighbor, QuorumCertificate certificate) {
    repair.onOffer(neighbor, certificate);
  }

  void onConnectionLost(int member) {
    repair.onConnectionLost(member);
    if (voter != null) {
      voter.onConnectionLost(member);
    }
  }

  void poll() {
    if (lane.isSuspended()) {
      return;
    }

    boolean isCatchingUp = environment.isCatchingUp().getAsBoolean();
    if (voter != null) {
      voter.poll();
    }
    sources.poll(isCatchingUp);
    relay.poll();
    lane.poll();
    orphans.removePassed(lane.getChain());
    repair.poll(voter, isCatchingUp, environment.isRepairUrgent().getAsBoolean());
  }

  private void onPushedChunk(int sender, DisseminationMessage.PushedChunk chunk) {
    if (chunk.view().equals(lane.getView())
        && (sender == lane.getLeader() || isPushSource(sender))
        && lane.getChain().getQuotas().hasRoomForChunk(lane.hasNewViewSinceOrdered())
        && assembler.addPushedChunk(sender, chunk)) {
      lane.onChunk(chunk);
      repair.onPushedChunk();
      relay.pushChunk(chunk);
    }
  }

  private void onBatch(int sender, BatchDelivery delivery, List<VerifiedBundle> bundles) {
    if (!(delivery.pulled() ? repair.isExpected(sender) : acceptPush(sender, delivery))) {
      return;
    }
    Proposal proposal = delivery.proposal();
    boolean isNew = !lane.getChain().hasReached(proposal.getRef());
    boolean isRelayed = !delivery.pulled() && sender != lane.getLeader();
    Arrival arrival = null;
    if (delivery.chunkedBytes() == 0) {
      arrival = new Arrival(sender, proposal, delivery.body(), bundles, isRelayed, 0);
    } else if (isNew) {
      BatchBody body = assembler.assembleBody(sender, delivery, bundles);
      if (body == null) {
        return;
      }
      int pushedBytes = delivery.pulled() ? 0 : delivery.chunkedBytes();
      arrival =
          new Arrival(
              sender, proposal, body.getEncoding(), body.getBundles(), isRelayed, pushedBytes);
    }
    repair.onDelivery(sender, delivery, isParentPush(sender, delivery));
    updateSources(sender, delivery, isNew);
    if (arrival != null) {
      receiver.addBatch(arrival);
    }
  }

  private void updateSources(int sender, BatchDelivery delivery, boolean isNew) {
    if (isParentPush(sender, delivery)) {
      boolean isNewest = delivery.proposal().getRef().equals(lane.getChain().getNewest());
      sources.onParentPush(sender, !isNew && !isNewest);
    } else if (isNew && maySubstitute(sender) && !environment.isCatchingUp().getAsBoolean()) {
      sources.onFirstDelivery(sender);
    }
  }

  private boolean isParentPush(int sender, BatchDelivery delivery) {
    return !delivery.pulled()
        && (topologies.isRelayParentOf(sender, delivery.proposal())
            || !sources.isSubstitute(sender));
  }

  private boolean maySubstitute(int member) {
    return isNeighbor.test(member) || (member == lane.getLeader() && repair.isHubSuspected());
  }

  private boolean isPushSource(int member) {
    return sources.isSubstitute(member) || topologies.isRelayParent(member);
  }

  /** A voter takes a batch from its leader, and every replica takes one from its relay parent. */
  private boolean acceptPush(int sender, BatchDelivery delivery) {
    Proposal proposal = delivery.proposal();
    boolean isAuthorized =
        (voter != null && sender == lane.getCommittee().getLeader(proposal.getView()))
            ? voter.acceptProposal(
                sender, new EngineMessage.Propose(proposal, delivery.viewCertificate()))
            : isPushSource(sender);
    if (voter == null && environment.isCatchingUp().getAsBoolean()) {
      sources.pauseRelayParent(sender);
    }
    return isAuthorized && lane.getChain().getQuotas().mayPush(sender);
  }

  private void onOrdered(LaneTip tip) {

    QuorumCertificate certificate = tip.certificate();
    if (certificate != null) {
      topologies.removeBelow(new Rank(certificate.getView(), tip.batch().height()));
      if (voter != null) {
        voter.onOrdered(certificate);
      }
    }
  }
}
