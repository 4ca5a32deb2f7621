package org.zinnia.tierlog.core.lane;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.zinnia.tierlog.core.context.EpochStart;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.flow.FlowControl;
import org.zinnia.tierlog.core.relay.RelayExemption;
import org.zinnia.tierlog.core.relay.RosterHistory;

/**
 * What the lanes of one epoch share.
 *
 * @param lanes all of them, by index
 * @param rosters by lane
 * @param isCatchingUp whether the replica is so far behind that it neither relays nor judges
 */
public record LaneEnvironment(
    EpochStart start,
    List<Lane> lanes,
    List<RosterHistory> rosters,
    StreamCounters counters,
    FlowControl flow,
    RelayExemption exemption,
    IntSupplier topLayerLeader,
    BooleanSupplier isCatchingUp) {}
