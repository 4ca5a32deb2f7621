package org.zinnia.tierlog.lab.cluster;

import java.util.Comparator;
import java.util.List;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * The part of a replica's status that the lab uses.
 *
 * @param isActive whether it has recovered in both tiers, or keeps up with the log as an observer
 */
public record ReplicaReport(
    long epoch,
    Hash epochSeed,
    boolean isActive,
    View topLayerView,
    int topLayerLeader,
    List<Integer> laneLeaders,
    List<Long> laneOrderedBytes,
    List<Integer> suspendedLanes,
    Checkpoint checkpoint)
    implements Encodable {
  /** Orders reports so that the greatest one is from the best informed replica. */
  static final Comparator<ReplicaReport> BY_PROGRESS =
      Comparator.comparingLong(ReplicaReport::epoch)
          .thenComparingLong(report -> report.checkpoint().height())
          .thenComparing(ReplicaReport::topLayerView);

  public static ReplicaReport create(ReplicaStatus status) {
    return new ReplicaReport(
        status.epoch(),
        status.epochSeed(),
        status.isObserver() ? status.isServing() : status.isVoting() && status.isLaneActive(),
        status.topLayerView(),
        status.topLayerLeader(),
        status.laneLeaders(),
        status.laneOrderedBytes(),
        status.suspendedLanes(),
        status.checkpoint());
  }

  static ReplicaReport decode(Decoder decoder) {
    return new ReplicaReport(
        decoder.readLong(),
        Hash.decode(decoder),
        decoder.readBoolean(),
        View.decode(decoder),
        decoder.readInt(),
        decoder.readList(Limits.MAX_COMMITTEES, Decoder::readInt),
        decoder.readList(Limits.MAX_COMMITTEES, Decoder::readLong),
        decoder.readList(Limits.MAX_COMMITTEES, Decoder::readInt),
        Checkpoint.decode(decoder));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeLong(epoch)
        .write(epochSeed)
        .writeBoolean(isActive)
        .write(topLayerView)
        .writeInt(topLayerLeader)
        .writeList(laneLeaders, Encoder::writeInt)
        .writeList(laneOrderedBytes, Encoder::writeLong)
        .writeList(suspendedLanes, Encoder::writeInt)
        .write(checkpoint);
  }
}
