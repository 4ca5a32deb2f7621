package org.zinnia.tierlog.gateway.payment;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;

/**
 * The answer to one submitted payment. {@code id} and {@code index} are those of the key, or null
 * and -1 if the key is refused.
 */
public record SubmitResult(
    String idempotencyKey, Status status, @Nullable InstructionId id, long index) {
  public static SubmitResult createRefusal(String idempotencyKey, Status status) {
    return new SubmitResult(idempotencyKey, status, null, -1);
  }

  /** Returns whether the log holds the submitted instruction itself. */
  public boolean isInLog() {
    return status == Status.SAVED || status == Status.REPLAYED;
  }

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
    CONFLICT,
    /** The key is dated before the cutoff. An earlier submission may have saved its payment. */
    OUTCOME_UNKNOWN,
    /** The key is new and dated in the future, so this submission has saved nothing. */
    FUTURE_KEY,
    /**
     * The key is new, and the cluster runs another application. This submission has saved nothing.
     */
    WRONG_APPLICATION;

    public boolean isRefusal() {
      return this == OUTCOME_UNKNOWN || this == FUTURE_KEY || this == WRONG_APPLICATION;
    }
  }
}
