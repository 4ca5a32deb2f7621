package org.zinnia.tierlog.ordering.block;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.LaneTip;

/** Holds the evidence that this replica has found or received, until its lane is suspended. */
final class EvidencePool {

  private final MisbehaviorRecord misbehavior;
  private final Epoch epoch;
  private final List<Lane> lanes;
  private final Map<Integer, LaneEvidence> verifiedByLane = new TreeMap<>();
  private final BitSet faultySenders = new BitSet();

  EvidencePool(MisbehaviorRecord misbehavior, Epoch epoch, List<Lane> lanes) {
    this.misbehavior = misbehavior;
    this.epoch = epoch;
    this.lanes = lanes;
  }

  void onReport(int sender, LaneEvidence evidence, Checkpoint committed) {
    if (verifiedByLane.containsKey(evidence.getEngine().lane())
        || faultySenders.get(sender)
        || !evidence.isRecordableAfter(committed, epoch)) {
      return;
    }
    if (evidence.verify(epoch)) {
      verifiedByLane.put(evidence.getEngine().lane(), evidence);
    } else {
      faultySenders.set(sender);
      misbehavior.reportMisbehavior(sender, "invalid evidence against " + evidence.getEngine());
    }
  }

  /** Returns evidence against a lane that {@code cut} has not suspended, or null. */
  @Nullable LaneEvidence findUnrecorded(List<LaneTip> cut) {
    return verifiedByLane.values().stream()
        .filter(evidence -> !cut.get(evidence.getEngine().lane()).isSuspended())
        .findFirst()
        .orElse(null);
  }

  /** Returns a report for each corrupted lane that is not suspended yet. */
  List<PeerMessage> listReports(Checkpoint committed) {
    for (Lane lane : lanes) {
      LaneEvidence found = lane.getUnrecordedEvidence();
      if (found != null && found.isRecordableAfter(committed, epoch)) {
        verifiedByLane.putIfAbsent(found.getEngine().lane(), found);
      }
    }
    return verifiedByLane.values().stream()
        .filter(evidence -> !lanes.get(evidence.getEngine().lane()).isSuspended())
        .<PeerMessage>map(OrderingMessage.EvidenceReport::new)
        .toList();
  }
}
