package org.zinnia.tierlog.core.lane;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.BatchDelivery;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.relay.Relay;
import org.zinnia.tierlog.core.relay.RosterHistory;
import org.zinnia.tierlog.core.relay.SupplierPauses;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Connects the parts that keep one {@link Lane} current, and routes the lane's messages to them.
 */
public final class LaneRuntime {
  private final ReplicaContext context;
  private final LaneEnvironment environment;
  private final Lane lane;
  private final RosterHistory rosters;
  private final Relay relay;
  private final SupplierPauses pauses;
  private final OrphanBuffer orphans;
  private final BatchReceiver receiver;
  private final LaneRepair repair;

  /** Present in the lane of this replica's own committee. */
  private final @Nullable LaneValidator validator;

  public LaneRuntime(ReplicaContext context, LaneEnvironment environment, Lane lane) {
    Epoch epoch = environment.start().epoch();
    ValidatorSet committee = lane.getCommittee();
    this.context = context;
    this.environment = environment;
    this.lane = lane;
    this.rosters = environment.rosters().get(lane.getIndex());
    this.relay = new Relay(context, epoch, committee, rosters);
    this.pauses = new SupplierPauses(context, epoch.getParameters(), committee.getEngine());
    this.orphans = new OrphanBuffer(epoch.getParameters().laneWindowBytes() / 2);
    this.receiver = new BatchReceiver(context, environment, lane, orphans, relay);
    this.repair = new LaneRepair(context, epoch, environment.flow(), lane, orphans);
    this.validator =
        committee.contains(context.getSelf())
            ? new LaneValidator(context, environment, lane, receiver, relay)
            : null;
    lane.addOrderListener(this::onOrdered);
  }

  /** Returns whether this replica votes in the lane. */
  public boolean isValidatorActive() {
    return validator != null && validator.getEngine().isActive();
  }

  public boolean isRecentlyDeposed() {
    return validator != null && validator.getEngine().isRecentlyDeposed();
  }

  public void restartRecovery(Nonce nonce) {
    if (validator != null) {
      validator.getEngine().restartRecovery(nonce);
    }
  }

  /** Puts back a batch that an earlier incarnation stored. */
  public void restoreBatch(StoredBatch stored) {
    receiver.restoreBatch(stored);
  }

  public void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    if (lane.isSuspended()) {
      return;
    }

    switch (message) {
      case BatchDelivery delivery -> onBatch(sender, delivery, bundles);
      case PeerMessage.InvalidBatchDelivery delivery -> {
        context.reportMisbehavior(sender, "unauthorised bundle in " + delivery.proposal());
        lane.onInvalidBatch(sender, delivery);
      }
      case PeerMessage.BatchResponseEnd _ -> repair.onAnswerEnd(sender);
      case PeerMessage.LaneCommit commit ->
          lane.offerCertificate(sender, false, commit.certificate());
      case PeerMessage.RelayRoster roster -> {
        rosters.addRoster(sender, roster);
        lane.followView(rosters.getLatestView());
      }
      case PeerMessage.RelayPause pause -> relay.setPaused(sender, pause.isPaused());
      case PeerMessage.RelayProbe probe -> relay.onProbe(sender, probe);
      case PeerMessage.RelayEcho echo -> {
        relay.onEcho(sender, echo);
        if (validator != null) {
          environment.flow().onUploadQueueDelay(relay.computeQueueDelayMs());
        }
      }
      case PeerMessage.OverloadNotice _ -> {
        if (sender == lane.getLeader()) {
          environment.flow().onOverloadNotice(lane.getIndex());
        }
      }
      case PeerMessage.OverloadEnd _ -> {
        if (sender == lane.getLeader()) {
          environment.flow().onOverloadEnd(lane.getIndex());
        }
      }
      case PeerMessage.Scoped _ when validator != null ->
          validator.onMessage(sender, message, bundles);
      default -> context.reportMisbehavior(sender, "unexpected message for " + message.engine());
    }
  }

  /**
   * Returns the unordered batches that lead to the target of a request. A batch that is not
   * committed yet is held by few, who are busy relaying it, so those answers need repair credit.
   * Only its leader must answer, or its voters could not get past dead hubs.
   */
  public List<StoredBatch> selectAnswer(PeerMessage.BatchRequest request) {
    List<HeldBatch> path = lane.getChain().getPath(0, request.target());
    boolean isScarce =
        lane.getLeader() != context.getSelf()
            && request.target().height() > lane.getStatus().committed().height();
    long byteCount =
        lane.getChain().getSize(request.target()) - lane.getChain().getSize(request.held());
    return isScarce && byteCount > 0 && !environment.flow().tryChargeRepair(byteCount)
        ? List.of()
        : path.stream().map(HeldBatch::stored).toList();
  }

  /**
   * Returns whether requests for this lane's batches get an empty answer. Answers would delay this
   * replica's queued pushes, whose receivers would then fetch those too. A leader must answer.
   */
  public boolean isRefusingRequests() {
    return environment.flow().hasUploadQueue() && lane.getLeader() != context.getSelf();
  }

  /** Returns whether {@code sender} now has the role and the quota to make such a delivery. */
  public boolean isExpected(int sender, BatchDelivery delivery) {
    return delivery.pulled()
        ? repair.isExpected(sender)
        : (sender == lane.getLeader() || rosters.isSupplier(sender))
            && lane.getChain().getQuotas().mayPush(sender);
  }

  /** Reports the certificate of a batch that a neighbour holds. */
  public void onOffer(int neighbor, QuorumCertificate certificate) {
    repair.onOffer(neighbor, certificate);
  }

  public void onConnectionLost(int member) {
    repair.onConnectionLost(member);
    if (validator != null) {
      validator.onConnectionLost(member);
    }
  }

  public void poll() {
    if (lane.isSuspended()) {
      return;
    }

    boolean isCatchingUp = environment.isCatchingUp().getAsBoolean();
    if (validator != null) {
      validator.poll();
    }
    if (!isCatchingUp) {
      pauses.resumeAll();
    }
    relay.poll();
    lane.poll();
    orphans.removePassed(lane.getChain());
    repair.poll(
        validator == null ? null : validator.getEngine().getMissingProposal(), isCatchingUp);
  }

  private void onBatch(int sender, BatchDelivery delivery, List<VerifiedBundle> bundles) {
    if (delivery.pulled() ? repair.isExpected(sender) : acceptPush(sender, delivery)) {
      repair.onDelivery(sender, delivery);
      boolean isRelayed = !delivery.pulled() && sender != lane.getLeader();
      receiver.addBatch(
          new Arrival(sender, delivery.proposal(), delivery.body(), bundles, isRelayed));
    }
  }

  /** A voter takes a batch from its leader, and every replica takes one from its supplier. */
  private boolean acceptPush(int sender, BatchDelivery delivery) {
    Proposal proposal = delivery.proposal();
    boolean isAuthorized =
        (validator != null && sender == lane.getCommittee().getLeader(proposal.getView()))
            ? validator.acceptProposal(
                sender, new EngineMessage.Propose(proposal, delivery.viewCertificate()))
            : rosters.isSupplier(sender);
    if (validator == null && environment.isCatchingUp().getAsBoolean()) {
      pauses.pauseSupplier(sender);
    }
    return isAuthorized && lane.getChain().getQuotas().mayPush(sender);
  }

  private void onOrdered(LaneTip tip) {
    long cost = lane.getChain().getCost(tip.batch());
    environment.flow().onBlock(lane.getIndex(), tip.batch().height(), cost);

    QuorumCertificate certificate = tip.certificate();
    if (certificate != null) {
      rosters.removeBelow(new Rank(certificate.getView(), tip.batch().height()));
      if (validator != null) {
        validator.onOrdered(certificate);
      }
    }
  }
}
