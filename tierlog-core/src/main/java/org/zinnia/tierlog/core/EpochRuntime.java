package org.zinnia.tierlog.core;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.context.EpochStart;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.core.lane.LaneWindow;
import org.zinnia.tierlog.core.lane.RelayExemption;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.ordering.ExecutedStates;
import org.zinnia.tierlog.core.ordering.TopLayer;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Tier 2 and all lanes of one epoch. At the boundary the replica discards it and starts another.
 */
final class EpochRuntime {
  private final Epoch epoch;
  private final TopLayer topLayer;
  private final RelayExemption exemption;
  private final List<LaneWindow> windows;
  private final List<Lane> lanes = new ArrayList<>();

  EpochRuntime(
      ReplicaContext context,
      EpochStart start,
      StreamCounters counters,
      ExecutedStates executedStates) {
    this.epoch = start.epoch();
    this.topLayer = new TopLayer(context, start, lanes, counters, executedStates);
    this.exemption =
        new RelayExemption(
            epoch.getValidators().getSize(),
            () -> topLayer.getEngine().getLeader() == context.getSelf() || topLayer.isCatchingUp());
    this.windows = LaneWindow.createAll(epoch.getParameters(), epoch.getLaneCount());
    for (int lane = 0; lane < epoch.getLaneCount(); lane++) {
      lanes.add(
          new Lane(
              context,
              start,
              lane,
              lanes,
              windows.get(lane),
              counters,
              topLayer.getEngine()::getLeader,
              exemption,
              topLayer::isCatchingUp));
    }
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

  List<Lane> getLanes() {
    return lanes;
  }

  /** Keeps what the previous epoch has measured of the load, which a reshuffle does not change. */
  void inheritLoad(EpochRuntime previous, long nowMs) {
    windows.forEach(window -> window.inheritShare(previous.windows, nowMs));
    exemption.inheritLoad(previous.exemption);
  }

  /** Puts back what an earlier incarnation had stored of this epoch and not committed. */
  void restore(RecoveredState state) {
    state.batches().forEach(batch -> lanes.get(batch.lane()).restoreBatch(batch));
    state.blocks().forEach(topLayer::restoreBlock);
  }

  void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    if (message.engine().isTopLayer()) {
      topLayer.onMessage(sender, message);
    } else {
      lanes.get(message.engine().lane()).onMessage(sender, message, bundles);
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
    lanes.forEach(Lane::poll);
  }
}
