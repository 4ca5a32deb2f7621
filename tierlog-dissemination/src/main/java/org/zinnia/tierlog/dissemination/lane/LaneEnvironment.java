package org.zinnia.tierlog.dissemination.lane;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.zinnia.tierlog.dissemination.relay.RelayExemption;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * What the lanes of one epoch share.
 *
 * @param lanes all of them, by index
 * @param batchInspector sees the header of each batch before it is stored
 * @param isCatchingUp whether the replica is so far behind that it neither relays nor judges
 * @param isRepairUrgent whether the replica leads tier 2 of a large membership, so that all members
 *     wait for any batch that it lacks
 * @param isOverloaded whether the leader of the replica's own lane reports a lasting backlog
 */
public record LaneEnvironment(
    Epoch epoch,
    List<Lane> lanes,
    RelayExemption exemption,
    Consumer<Proposal> batchInspector,
    BooleanSupplier isCatchingUp,
    BooleanSupplier isRepairUrgent,
    BooleanSupplier isOverloaded) {}
