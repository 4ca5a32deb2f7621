package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.Dissemination;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.dissemination.lane.LaneEnvironment;
import org.zinnia.tierlog.mempool.flow.ExecutionBacklog;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.mempool.queue.Mempool;
import org.zinnia.tierlog.ordering.LaneValidator;
import org.zinnia.tierlog.ordering.TierServices;
import org.zinnia.tierlog.ordering.block.ExecutedStates;
import org.zinnia.tierlog.ordering.block.TopLayer;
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
  private final LoadMeter load;
  private final ExecutionBacklog backlog;
  private final List<Lane> lanes;
  private final Mempool mempool;
  private final Dissemination dissemination;

  /** Null if this replica is in no committee of the epoch. */
  private final @Nullable LaneValidator validator;

  private boolean isDemoted;

  EpochRuntime(
      TierServices services,
      ReplicaStore store,
      ReplicaListener listener,
      EpochStart start,
      StreamCounters counters,
      ExecutedStates executedStates,
      ExecutionBacklog backlog) {
    this.backlog = backlog;
    backlog.setEpoch(start.epoch());
    this.epoch = start.epoch();
    this.self = services.outbox().getSelf();
    this.ownLane = epoch.getLane(self);
    this.load =
        new LoadMeter(
            services.clock(),
            epoch.getTiming(),
            epoch.getValidators().getSize(),
            epoch.getLaneCount());
    this.lanes =
        IntStream.range(0, epoch.getLaneCount())
            .mapToObj(lane -> new Lane(services.clock(), start, lane))
            .toList();
    this.topLayer = new TopLayer(services, store, start, lanes, counters, executedStates);
    this.mempool =
        new Mempool(
            services.clock(),
            services.outbox(),
            epoch,
            lanes.get(ownLane),
            lanes,
            load,
            backlog,
            counters);
    LaneEnvironment environment =
        new LaneEnvironment(
            epoch,
            lanes,
            services.diskTrust()::inspectBatch,
            topLayer::isCatchingUp,
            topLayer::isLeadingThroughHubs,
            load::isOverloaded,
            topLayer.getEngine()::getLeader);
    this.dissemination =
        new Dissemination(
            services.clock(),
            services.outbox(),
            services.random(),
            store,
            services.misbehavior(),
            environment);
    this.validator =
        !lanes.get(ownLane).getCommittee().contains(self)
            ? null
            : dissemination.attachVoter(
                services.keys(),
                publisher ->
                    new LaneValidator(
                        services,
                        start,
                        lanes.get(ownLane),
                        mempool,
                        publisher,
                        topLayer.getEngine()::getLeader));
  }

  Epoch getEpoch() {
    return epoch;
  }

  /**
   * Returns false if the replica only copies this epoch's blocks. Its engines and lanes then do not
   * run.
   */
  boolean isVoter() {
    return !isDemoted && isValidator();
  }

  /** Returns whether the replica votes in this epoch, or has done so until it was demoted. */
  boolean isValidator() {
    return epoch.getValidators().contains(self);
  }

  /** Reports that a later boundary has made this replica a standby. */
  void demoteToFollower() {
    isDemoted = true;
  }

  TopLayer getTopLayer() {
    return topLayer;
  }

  LoadMeter getLoadMeter() {
    return load;
  }

  Dissemination getDissemination() {
    return dissemination;
  }

  /** Returns whether this replica votes in its own lane. */
  boolean isValidatorActive() {
    return validator != null && validator.getEngine().isActive();
  }

  /** Returns whether this replica leads either tier. */
  boolean isLeading() {
    return topLayer.getEngine().getLeader() == self || lanes.get(ownLane).getLeader() == self;
  }

  /** Returns whether this replica was too slow to lead either tier, and so should shed work. */
  boolean isRecentlyDeposed() {
    return topLayer.getEngine().isRecentlyDeposed()
        || (validator != null && validator.getEngine().isRecentlyDeposed());
  }

  List<Lane> getLanes() {
    return lanes;
  }

  /** Keeps what the previous epoch has measured of the load, which a reshuffle does not change. */
  void inheritLoad(EpochRuntime previous) {
    load.inheritLoad(previous.load);
  }

  /** Puts back what an earlier incarnation had stored of this epoch and not committed. */
  void restore(RecoveredState state) {

    state.batches().forEach(dissemination::restoreBatch);
    state.blocks().forEach(topLayer::restoreBlock);
  }

  void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {

    switch (message) {
      case DisseminationMessage.BatchOffers _ -> dissemination.onMessage(sender, message, bundles);
      case PeerMessage.Scoped _ when message.engine().isTopLayer() ->
          topLayer.onMessage(sender, message);

      default -> dissemination.onMessage(sender, message, bundles);
    }
  }

  void onConnectionLost(int member) {
    topLayer.onConnectionLost(member);
    dissemination.onConnectionLost(member);
  }

  /**
   * Appends the next committed block to the log and returns it, or returns null if none is ready.
   */
  @Nullable CommittedBlock commitNextBlock() {
    CommittedBlock block = topLayer.commitNextBlock();
    if (block != null) {
      load.onCommitted(block, !topLayer.isCatchingUp());
      if (!topLayer.isCatchingUp()) {
        backlog.onCommitted(
            block.getHeight(),
            block.runs().stream().map(StoredRun::run).toList(),
            block.getCheckpoint().executedHeight());
        load.sampleBacklog(
            lanes.stream()
                .filter(lane -> !lane.isSuspended())
                .mapToLong(Lane::getBacklogCost)
                .sum());
      }
    }
    return block;
  }

  /** Polls tier 2 first, so that each lane knows what tier 2 requires of it. */
  void poll() {
    topLayer.poll();

    dissemination.poll();
  }
}
