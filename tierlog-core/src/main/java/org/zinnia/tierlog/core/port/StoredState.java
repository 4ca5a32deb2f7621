package org.zinnia.tierlog.core.port;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * A certified state that this replica has stored, above the committed height of its damaged log.
 * The components are those of a {@link CertifiedSnapshot}.
 */
public record StoredState(
    Proposal block,
    List<OrderCertificate> boundaries,
    MerkleAccumulator logAccumulator,
    List<Bytes> chunks) {}
