package org.zinnia.tierlog.core.port;

import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The log and the executed state after one block, all verified against an order certificate.
 *
 * @param boundaries the boundaries above the store's committed height, up to and including {@code
 *     block}
 * @param nextSequences the next sequence of each stream that has any instruction so far
 * @param chunks the executed state, as {@link ExecutionStore#writeSnapshot} takes it
 */
public record CertifiedSnapshot(
    Proposal block,
    List<OrderCertificate> boundaries,
    MerkleAccumulator logAccumulator,
    MerkleAccumulator outcomeAccumulator,
    Map<StreamId, Long> nextSequences,
    List<Bytes> chunks) {
  /** The largest state that a log record holds. Releases up to 0.3.0 wrote each one there. */
  public static final int MAX_STATE_BYTES = 1280 << 20;
}
