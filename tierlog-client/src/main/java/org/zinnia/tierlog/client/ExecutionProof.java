package org.zinnia.tierlog.client;

import java.util.List;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.OutcomeProof;

/**
 * The part of a receipt that proves the instruction's outcome and its block's timestamp.
 *
 * @param outcome a claim, which {@link ReceiptVerifier} compares with what the proof shows
 */
public record ExecutionProof(
    Outcome outcome, OutcomeProof outcomeProof, BlockBoundsProof blockProof) {
  List<OrderCertificate> listCertificates() {
    return Stream.concat(Stream.of(outcomeProof.order()), blockProof.listCertificates().stream())
        .toList();
  }

  /** A state is certified after its blocks, so no valid certificate here is of a later epoch. */
  long getEpoch() {
    return outcomeProof.order().checkpoint().epoch();
  }
}
