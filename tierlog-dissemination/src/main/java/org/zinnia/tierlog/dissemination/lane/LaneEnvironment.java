package org.zinnia.tierlog.dissemination.lane;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * What the lanes of one epoch share.
 *
 * @param lanes all of them, by index
 * @param batchInspector sees the header of each batch before it is stored
 * @param isCatchingUp whether the replica is so far behind that it neither relays nor judges
 * @param hasOtherWork whether the replica needs its upload for something else than a lane
 * @param isOverloaded whether the leader of the replica's own lane reports a lasting backlog
 */
public record LaneEnvironment(
    Epoch epoch,
    List<Lane> lanes,
    Consumer<Proposal> batchInspector,
    BooleanSupplier isCatchingUp,
    BooleanSupplier hasOtherWork,
    BooleanSupplier isOverloaded,
    IntSupplier topLayerLeader) {
  /** Returns whether {@code self} relays only within its own committee, and offers nothing. */
  boolean isBusy(int self) {
    return lanes.get(epoch.getLane(self)).getLeader() == self || hasOtherWork.getAsBoolean();
  }
}
