package org.zinnia.tierlog.client;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.OutcomeProof;
import org.zinnia.tierlog.protocol.state.SchemaTable;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * The outcomes of one block, with what names their codes.
 *
 * @param schemaProof null if the built-in ledger has executed the block
 */
record ProvenOutcomes(OutcomeProof proof, @Nullable StateProof schemaProof) {
  /**
   * Verifies everything but the order certificate, and returns the outcome at {@code index}.
   *
   * @param epochs has reached that certificate's epoch
   */
  OutcomeCode verifyOutcome(long index, EpochChain epochs) {
    proof.verifyOutcome(index);
    boolean isLedger =
        ApplicationHistory.create(epochs.copyUntil(proof.order().checkpoint().epoch()))
            .isLedgerIndex(index);
    InvalidProofException.checkProof(
        isLedger == (schemaProof == null),
        "the outcome at index %d is of %s, but has %s schema proof",
        index,
        isLedger ? "the built-in ledger" : "a jar",
        isLedger ? "a" : "no");
    InvalidProofException.checkProof(
        schemaProof == null
            || schemaProof
                    .verifyQuery(SchemaTable.selectOutcomes(), proof.summary().applicationDigest())
                    .remainder()
                == null,
        "the schema proof omits outcome codes");
    return getOutcome(index);
  }

  /** Requires a successful {@link #verifyOutcome} for any index of the block. */
  OutcomeCode getOutcome(long index) {
    int code = proof.block().outcomes().getCode(index);
    return schemaProof == null
        ? Outcome.fromCode((byte) code).toOutcomeCode()
        : SchemaTable.verifyOutcome(schemaProof, code, proof.summary().applicationDigest());
  }
}
