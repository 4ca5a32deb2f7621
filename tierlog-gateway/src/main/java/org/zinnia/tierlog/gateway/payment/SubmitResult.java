package org.zinnia.tierlog.gateway.payment;

import org.zinnia.tierlog.client.InstructionId;

/** The answer to one submitted payment. {@code id} and {@code index} are those of the key. */
public record SubmitResult(String idempotencyKey, Status status, InstructionId id, long index) {
  /** How the submitted payment relates to the one that the log holds under the key. */
  public enum Status {
    /** This submission saved it. */
    SAVED,
    /** An earlier submission saved the same payment. */
    REPLAYED,
    /**
     * An earlier submission saved another payment or a {@link RejectionRecord}, so this one is not
     * in the log.
     */
    CONFLICT
  }
}
