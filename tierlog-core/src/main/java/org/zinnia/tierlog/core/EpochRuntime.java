package org.zinnia.tierlog.core;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.context.EpochStart;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.flow.FlowControl;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.core.lane.LaneEnvironment;
import org.zinnia.tierlog.core.lane.LaneRuntime;
import org.zinnia.tierlog.core.lane.TipGossip;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.ordering.ExecutedStates;
import org.zinnia.tierlog.core.ordering.TopLayer;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.relay.RelayExemption;
import org.zinnia.tierlog.core.relay.RosterHistory;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Tier 2 and all lanes of one epoch. At the boundary the replica discards it and starts another.
 */
final class EpochRuntime {
  private final Epoch epoch;
  private final int self;
  private final int ownLane;
  private final TopLayer topLayer;
  private final RelayExemption exemption;
  private final FlowControl flow;
  private final List<Lane> lanes;
  private final List<LaneRuntime> laneRuntimes;
  private final TipGossip gossip;

  EpochRuntime(
      ReplicaContext context,
      EpochStart start,
      StreamCounters counters,
      ExecutedStates executedStates) {
    this.epoch = start.epoch();
    this.self = context.getSelf();
    this.ownLane = epoch.getLane(self);
    this.flow =
        new FlowControl(
            context,
            epoch.getTiming(),
            epoch.getParameters().laneWindowBytes(),
            epoch.getLaneCount());
    this.lanes =
        IntStream.range(0, epoch.getLaneCount())
            .mapToObj(lane -> new Lane(context, start, lane))
            .toList();
    this.topLayer = new TopLayer(context, start, lanes, flow, counters, executedStates);
    this.exemption =
        new RelayExemption(
            epoch.getValidators().getSize(),
            () ->
                topLayer.getEngine().getLeader() == self
                    || topLayer.isCatchingUp()
                    || isRecentlyDeposed());
    this.gossip = new TipGossip(context, epoch, lanes);

    LaneEnvironment environment =
        new LaneEnvironment(
            start,
            lanes,
            epoch.getCommittees().stream()
                .map(committee -> new RosterHistory(context, epoch, committee))
                .toList(),
            counters,
            flow,
            exemption,
            topLayer.getEngine()::getLeader,
            topLayer::isCatchingUp);
    this.laneRuntimes =
        lanes.stream().map(lane -> new LaneRuntime(context, environment, lane)).toList();
  }

  Epoch getEpoch() {
    return epoch;
  }

  TopLayer getTopLayer() {
    return topLayer;
  }

  RelayExemption getRelayExemption() {
    return exemption;
  }

  FlowControl getFlowControl() {
    return flow;
  }

  /** Returns whether this replica votes in {@code lane}. */
  boolean isValidatorActive(int lane) {
    return laneRuntimes.get(lane).isValidatorActive();
  }

  /** Has each tier sign nothing more until it has recovered by its new nonce. */
  void restartRecovery(Nonce topLayerNonce, Nonce laneNonce) {
    topLayer.getEngine().restartRecovery(topLayerNonce);
    laneRuntimes.get(ownLane).restartRecovery(laneNonce);
  }

  /** Returns whether this replica leads either tier. */
  boolean isLeading() {
    return topLayer.getEngine().getLeader() == self || lanes.get(ownLane).getLeader() == self;
  }

  /** Returns whether this replica was too slow to lead either tier, and so should shed work. */
  boolean isRecentlyDeposed() {
    return topLayer.getEngine().isRecentlyDeposed()
        || laneRuntimes.get(ownLane).isRecentlyDeposed();
  }

  List<StoredBatch> selectAnswer(PeerMessage.BatchRequest request) {
    return laneRuntimes.get(request.engine().lane()).selectAnswer(request);
  }

  boolean isRefused(PeerMessage.BatchRequest request) {
    return laneRuntimes.get(request.engine().lane()).isRefusingRequests();
  }

  boolean isExpected(int sender, PeerMessage.BatchDelivery delivery) {
    return laneRuntimes.get(delivery.engine().lane()).isExpected(sender, delivery);
  }

  List<Lane> getLanes() {
    return lanes;
  }

  /** Keeps what the previous epoch has measured of the load, which a reshuffle does not change. */
  void inheritLoad(EpochRuntime previous) {
    flow.inheritRates(previous.flow);
    exemption.inheritLoad(previous.exemption);
  }

  /** Puts back what an earlier incarnation had stored of this epoch and not committed. */
  void restore(RecoveredState state) {
    flow.restoreLoad();
    state.batches().forEach(batch -> laneRuntimes.get(batch.lane()).restoreBatch(batch));
    state.blocks().forEach(topLayer::restoreBlock);
  }

  void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    if (message instanceof PeerMessage.LaneTips tips) {
      onLaneTips(sender, tips);
    } else if (message.engine().isTopLayer()) {
      topLayer.onMessage(sender, message);
    } else {
      laneRuntimes.get(message.engine().lane()).onMessage(sender, message, bundles);
    }
  }

  void onConnectionLost(int member) {
    topLayer.onConnectionLost(member);
    laneRuntimes.forEach(lane -> lane.onConnectionLost(member));
  }

  private void onLaneTips(int sender, PeerMessage.LaneTips tips) {
    if (gossip.isNeighbor(sender)) {
      for (QuorumCertificate commit : tips.commits()) {
        laneRuntimes.get(commit.statement().engine().lane()).onOffer(sender, commit);
      }
    }
  }

  /**
   * Appends the next committed block to the log and returns it, or returns null if none is ready.
   */
  @Nullable CommittedBlock commitNextBlock() {
    CommittedBlock block = topLayer.commitNextBlock();
    if (block != null) {
      exemption.onCommitted(block);
    }
    return block;
  }

  /** Polls tier 2 first, so that each lane knows what tier 2 requires of it. */
  void poll() {
    topLayer.poll();
    QuorumCertificate highest = topLayer.getEngine().getHighestCertificate();
    if (highest.isCommit()) {
      flow.onTopLayerProgress(highest.getProposal().height(), highest.getCommitted().height());
    }

    laneRuntimes.forEach(LaneRuntime::poll);
    if (!topLayer.isCatchingUp() && !isRecentlyDeposed()) {
      gossip.poll();
    }
  }
}
