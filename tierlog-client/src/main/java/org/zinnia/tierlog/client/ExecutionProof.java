package org.zinnia.tierlog.client;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.OutcomeProof;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * The part of a receipt that proves the instruction's outcome and its block's timestamp.
 *
 * @param outcome a claim, which {@link ReceiptVerifier} compares with what the proof shows
 * @param schemaProof names the outcome of a jar; null for one of the built-in ledger
 */
public record ExecutionProof(
    String outcome,
    OutcomeProof outcomeProof,
    BlockBoundsProof blockProof,
    @Nullable StateProof schemaProof) {
  /** Creates the proof of an outcome of the built-in ledger. */
  public ExecutionProof(Outcome outcome, OutcomeProof outcomeProof, BlockBoundsProof blockProof) {
    this(outcome.formatName(), outcomeProof, blockProof, null);
  }

  ProvenOutcomes getOutcomes() {
    return new ProvenOutcomes(outcomeProof, schemaProof);
  }

  List<OrderCertificate> listCertificates() {
    return Stream.concat(Stream.of(outcomeProof.order()), blockProof.listCertificates().stream())
        .toList();
  }

  /** A state is certified after its blocks, so no valid certificate here is of a later epoch. */
  long getEpoch() {
    return outcomeProof.order().checkpoint().epoch();
  }
}
