package org.zinnia.tierlog.dissemination.lane;

import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.BatchOffer;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchResponseEnd;
import org.zinnia.tierlog.core.message.DisseminationMessage.InvalidBatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.message.DisseminationMessage.PulledChunk;
import org.zinnia.tierlog.core.message.DisseminationMessage.PushedChunk;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayCancellation;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayHubs;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayRefusal;
import org.zinnia.tierlog.core.message.DisseminationMessage.ViewNotice;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BatchStore;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.chunk.ChunkAssembler;
import org.zinnia.tierlog.dissemination.fetch.Fetcher;
import org.zinnia.tierlog.dissemination.relay.Gossip;
import org.zinnia.tierlog.dissemination.relay.ParentSelector;
import org.zinnia.tierlog.dissemination.relay.PeerRecords;
import org.zinnia.tierlog.dissemination.relay.ProposalSender;
import org.zinnia.tierlog.dissemination.relay.Relay;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.dissemination.relay.UploadLimiter;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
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
  private final ValidatorSet committee;
  private final Gossip gossip;
  private final PeerRecords peers;
  private final Relay relay;
  private final ParentSelector parents;
  private final OrphanBuffer orphans;
  private final BatchReceiver receiver;
  private final ChunkAssembler assembler;
  private final LaneRepair repair;
  private final PushPause pushPause;

  /** The members that have passed on an invalid proof of a view, and get no further check. */
  private final BitSet invalidProofSenders = new BitSet();

  /** Present in the lane of this replica's own committee. */
  private @Nullable LaneVoter voter;

  private @Nullable BatchPublisher publisher;
  private boolean isFirstPoll = true;
  private @Nullable QuorumCertificate offeredCommit;
  private long commitOfferedMs;
  private long nextCancellationMs = Long.MIN_VALUE;

  /** The last push whose chunks were missing. Its signature lets the fetched batch be relayed. */
  private @Nullable BatchDelivery incompletePush;

  LaneRuntime(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      BatchStore store,
      MisbehaviorRecord misbehavior,
      LaneEnvironment environment,
      Lane lane,
      Gossip gossip,
      PeerRecords peers,
      UploadLimiter upload) {
    Epoch epoch = environment.epoch();
    int self = outbox.getSelf();
    this.clock = clock;
    this.outbox = outbox;
    this.misbehavior = misbehavior;
    this.environment = environment;
    this.lane = lane;
    this.committee = lane.getCommittee();
    this.gossip = gossip;
    this.peers = peers;
    RelayPlan plan = RelayPlan.createFirst(epoch, committee);

    this.relay =
        new Relay(clock, outbox, epoch, committee, plan, () -> environment.isBusy(self), upload);
    this.parents =
        new ParentSelector(
            clock,
            outbox,
            epoch,
            committee,
            lane.getChain(),
            lane.getChain()::getNewest,
            peers,
            plan.getRelayParent(self));
    this.orphans = new OrphanBuffer(epoch.getParameters().laneWindowBytes() / 2);
    this.receiver = new BatchReceiver(self, store, environment, lane, orphans, relay, gossip);
    this.assembler = new ChunkAssembler(epoch, committee, misbehavior);
    this.repair =
        new LaneRepair(clock, outbox, random, store, epoch, lane, orphans, assembler, parents);
    this.pushPause = new PushPause(clock, epoch.getTiming().laneTimeoutMs());
    lane.addOrderListener(this::onOrdered);
    lane.setRelayQueueSupplier(peers::computeQueueMs);
    lane.setLeaderListener(parents::setLeader);
    lane.setForgerListener(
        member -> environment.lanes().forEach(other -> other.rejectSender(member)));
  }

  BatchPublisher createPublisher(Keyring keys) {
    Epoch epoch = environment.epoch();
    publisher =
        new BatchPublisher(
            outbox.getSelf(),
            clock,
            epoch.getTiming(),
            this,
            view ->
                new ProposalSender(
                    clock,
                    outbox,
                    keys.selectKeys(epoch.getConfiguration()).replySigner(),
                    epoch,
                    committee,
                    environment.topLayerLeader(),
                    view));
    return publisher;
  }

  void setVoter(LaneVoter ownVoter) {
    Checks.checkState(voter == null, "lane %s already has a voter", lane.getIndex());
    voter = ownVoter;
  }

  /** Puts back a batch that an earlier incarnation stored. */
  void restoreBatch(StoredBatch stored) {
    receiver.restoreBatch(stored);
  }

  void addOwnBatch(Arrival batch) {
    lane.followView(batch.proposal().getView());
    receiver.addBatch(batch);
  }

  void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    if (lane.isSuspended()) {
      return;
    }
    switch (message) {
      case BatchDelivery delivery when delivery.pulled() ->
          onPulledBatch(sender, delivery, bundles);
      case BatchDelivery delivery -> onPushedBatch(sender, delivery, bundles);
      case InvalidBatchDelivery delivery -> {
        misbehavior.reportMisbehavior(sender, "unauthorised bundle in " + delivery.proposal());
        lane.onInvalidBatch(sender, delivery);
      }
      case PushedChunk chunk -> onPushedChunk(sender, chunk);
      case PulledChunk chunk -> repair.onPulledChunk(sender, chunk);
      case BatchResponseEnd _ -> repair.onAnswerEnd(sender);
      case LaneCommit(QuorumCertificate commit) -> lane.offerCertificate(sender, false, commit);
      case ViewNotice(ViewCertificate proof) -> {
        if (sender == committee.getLeader(proof.statement().view())) {
          followProof(sender, proof, proof.statement().view());
        }
      }
      case RelayHubs notice -> onHubs(sender, notice.hubs());
      case RelayRefusal _ -> parents.onRefusal(sender);
      case RelayCancellation _ -> {
        relay.removeSubscriber(sender);
        if (publisher != null) {
          publisher.onCancellation(sender);
        }
      }
      case PeerMessage.Scoped _ when voter != null -> voter.onMessage(sender, message, bundles);
      default ->
          misbehavior.reportMisbehavior(sender, "unexpected message for " + message.engine());
    }
  }

  /** Returns the unordered batches up to a request's target, or without it the committed ones. */
  List<StoredBatch> selectAnswer(BatchRequest request) {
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
        : (sender == lane.getLeader() || parents.isPushSource(sender))
            && lane.getChain().getQuotas().mayPush(sender);
  }

  Fetcher getFetcher() {
    return repair.getFetcher();
  }

  Relay getRelay() {
    return relay;
  }

  /** Reports a neighbour's offer, whose signature is unverified. */
  void onOffer(int neighbor, BatchOffer offer) {
    if (!lane.isSuspended()
        && !environment.isCatchingUp().getAsBoolean()
        && receiver.isRelayable(offer.view())) {
      parents.onOffer(neighbor, offer);
    }
  }

  /** Reports a header that this replica's engine has accepted from its leader. */
  void onHeader(Proposal batch) {
    lane.followView(batch.getView());
    if (RelayPlan.isLarge(committee, batch)) {
      repair.onLargeHeader(batch);
    }
  }

  /** Passes on a verified commit if the lane idles after it, so that no header will carry it. */
  void relayCommit(QuorumCertificate commit) {
    if (!environment.isCatchingUp().getAsBoolean()
        && !lane.getChain().hasContentAbove(commit.getCommitted().height())) {
      relay.pushCommit(new LaneCommit(commit));
    }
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
    boolean isReplaying = pushPause.pollPaused(isCatchingUp, lane.hasRequired());
    if (voter != null) {
      // A replay needs the whole link. The first cancellation changes nothing, but the transport
      // finds out if the first leader's process is down.
      if (isFirstPoll || (isReplaying && clock.getNowMs() >= nextCancellationMs)) {
        isFirstPoll = false;
        nextCancellationMs = clock.getNowMs() + environment.epoch().getTiming().laneTimeoutMs() / 3;
        outbox.send(lane.getLeader(), new RelayCancellation(committee.getEngine()));
      }
      voter.poll();
    }
    relay.poll();
    lane.poll();
    orphans.removePassed(lane.getChain());
    if (!isCatchingUp) {
      offerStalledCommit();
    }

    parents.poll(isReplaying, repair.getChunkDeadlineMs());
    repair.poll(voter, isCatchingUp, peers.getResumedMs());
  }

  private void onHubs(int sender, List<Integer> members) {
    if (voter != null
        && sender == lane.getLeader()
        && members.size() < committee.getSize()
        && members.stream().allMatch(member -> member != sender && committee.contains(member))) {

      parents.setHubs(members);
    }
  }

  /**
   * Replacing a leader of tier 2 that censors an idle lane takes a quorum that knows its last
   * commit, which no header carries and a relay parent may have withheld.
   */
  private void offerStalledCommit() {
    QuorumCertificate commit = lane.getCommitted();
    int timeoutMs = clock.applyPace(environment.epoch().getTiming()).laneTimeoutMs();
    if (commit != null
        && !commit.equals(offeredCommit)
        && lane.getWaitingMs() > 0
        && clock.isDue(
            Math.max(clock.getNowMs() - lane.getWaitingMs(), commitOfferedMs) + timeoutMs / 2)
        && !lane.getChain().hasContentAbove(commit.getCommitted().height())
        && lane.verifyCertificate(commit)) {
      offeredCommit = commit;
      commitOfferedMs = clock.getNowMs();
      gossip.offerCommit(commit);
    }
  }

  private void onPushedChunk(int sender, PushedChunk chunk) {
    if (chunk.view().equals(lane.getView())
        && (sender == lane.getLeader() || parents.isPushSource(sender))
        && lane.getChain().getQuotas().hasRoomForChunk(lane.hasNewViewSinceOrdered())
        && assembler.addPushedChunk(sender, chunk)) {
      lane.onChunk(chunk);
      repair.onPushedChunk();
      relay.pushChunk(chunk);
    }
  }

  private void onPulledBatch(int sender, BatchDelivery delivery, List<VerifiedBundle> bundles) {
    if (!repair.isExpected(sender)) {
      return;
    }
    Proposal batch = delivery.proposal();
    boolean isNew = !lane.getChain().hasReached(batch.getRef());
    Arrival arrival =
        isNew || delivery.chunkedBytes() == 0 ? assembleBatch(sender, delivery, bundles) : null;
    if (arrival != null || !isNew) {
      repair.onPulledBatch(sender, delivery);
    }
    if (arrival != null) {
      receiver.addBatch(arrival);
    }
  }

  private void onPushedBatch(int sender, BatchDelivery delivery, List<VerifiedBundle> bundles) {
    Proposal batch = delivery.proposal();
    boolean isNew =
        !lane.getChain().hasReached(batch.getRef()) && !orphans.contains(batch.getRef());
    if (acceptPush(sender, delivery) && (!isNew || verifyPush(sender, delivery))) {
      parents.onPush(sender, delivery, isNew, receiver.isAuthentic(delivery));
      repair.onPushedBatch(batch.getRef(), isNew);
      if (isNew && lane.getChain().holds(batch.getParent())) {
        peers.onChainExtended();
      }
      Arrival arrival = isNew ? assembleBatch(sender, delivery, bundles) : null;
      if (arrival != null) {
        receiver.addBatch(arrival);
      } else if (isNew) {
        incompletePush = delivery;
        repair.onIncompletePush(sender, batch.getRef());
      }
    }
    parents.cancelIfUnexpected(sender);
  }

  /** A voter takes a batch from its leader, and every replica takes one from its relay parent. */
  private boolean acceptPush(int sender, BatchDelivery delivery) {
    Proposal batch = delivery.proposal();
    boolean isAuthorized =
        (voter != null && delivery.isSigned() && sender == committee.getLeader(batch.getView()))
            ? voter.acceptProposal(
                sender, new EngineMessage.Propose(batch, delivery.viewCertificate()))
            : parents.isPushSource(sender);
    return isAuthorized && lane.getChain().getQuotas().mayPush(sender);
  }

  /** Returns whether the batch's signature is absent or valid. */
  private boolean verifyPush(int sender, BatchDelivery delivery) {
    Proposal batch = delivery.proposal();
    if (peers.isForger(sender)) {
      return false;
    }
    if (delivery.isSigned() && !delivery.createOffer().verifySignature(environment.epoch())) {
      peers.markForger(sender);
      misbehavior.reportMisbehavior(sender, "invalid signature of " + batch);
      return false;
    }
    followProof(sender, batch.getJustify(), batch.getJustify().getView());
    return true;
  }

  /** A correct relay passes on proofs unchecked, so an invalid one is no misbehaviour. */
  private void followProof(int sender, Certificate proof, View view) {
    if (view.isAbove(lane.getView()) && !invalidProofSenders.get(sender)) {
      if (committee.verifyCertificate(proof)) {
        lane.followView(view);
      } else {
        invalidProofSenders.set(sender);
      }
    }
  }

  /** Returns null if the chunks of the batch's first bundle are missing or wrong. */
  private @Nullable Arrival assembleBatch(
      int sender, BatchDelivery delivery, List<VerifiedBundle> bundles) {
    Proposal batch = delivery.proposal();
    BatchBody joined =
        delivery.chunkedBytes() == 0 ? null : assembler.assembleBody(sender, delivery, bundles);
    if (joined == null && delivery.chunkedBytes() > 0) {
      return null;
    }
    Bytes body = joined == null ? delivery.body() : joined.getEncoding();
    BatchDelivery push;
    if (!delivery.pulled()) {
      push =
          new BatchDelivery(
              batch, null, delivery.signature(), delivery.chunkedBytes(), delivery.body());
    } else if (incompletePush != null && incompletePush.proposal().equals(batch)) {
      push = new BatchDelivery(batch, null, incompletePush.signature(), 0, body);
      incompletePush = null;
    } else {
      push = new BatchDelivery(batch, null, false, body);
    }
    boolean isRelayed = !delivery.pulled() && sender != lane.getLeader();
    return new Arrival(
        sender, batch, body, joined == null ? bundles : joined.getBundles(), isRelayed, push);
  }

  private void onOrdered(LaneTip tip) {
    relay.onOrdered(tip.batch().height());
    if (voter != null && tip.certificate() != null) {
      voter.onOrdered(tip.certificate());
    }
  }
}
