package org.zinnia.tierlog.dissemination.lane;

import java.util.List;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * A verified batch on its way into a {@link LaneChain}.
 *
 * @param isRelayed whether a relay parent has pushed it, so that it was neither requested nor sent
 *     by its proposer
 * @param push what to pass on
 */
record Arrival(
    int sender,
    Proposal proposal,
    Bytes body,
    List<VerifiedBundle> bundles,
    boolean isRelayed,
    BatchDelivery push) {}
