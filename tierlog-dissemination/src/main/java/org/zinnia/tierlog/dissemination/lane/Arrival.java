package org.zinnia.tierlog.dissemination.lane;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * A verified batch on its way into a {@link LaneChain}.
 *
 * @param isRelayed whether a relay parent has pushed it, so that it was neither requested nor sent
 *     by its proposer
 * @param chunkedBytes how much of {@code body} this replica has already pushed in chunks
 */
record Arrival(
    int sender,
    Proposal proposal,
    Bytes body,
    List<VerifiedBundle> bundles,
    boolean isRelayed,
    int chunkedBytes) {
  DisseminationMessage.BatchDelivery createPush(@Nullable ViewCertificate viewCertificate) {
    Bytes remainder = body.slice(chunkedBytes, body.getLength() - chunkedBytes);
    return new DisseminationMessage.BatchDelivery(
        proposal, viewCertificate, false, chunkedBytes, remainder);
  }
}
