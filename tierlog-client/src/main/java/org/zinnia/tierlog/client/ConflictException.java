package org.zinnia.tierlog.client;

import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The log holds other bytes, or another writer's instruction, under the instruction's identifier.
 * It will therefore never be ordered under that identifier.
 */
public final class ConflictException extends TierlogException {
  private static final long serialVersionUID = 1;

  private final transient Receipt winner;
  private final boolean isOwnToken;

  ConflictException(Receipt winner, boolean isOwnToken) {
    super(
        "conflict: identifier "
            + winner.getId()
            + " is at index "
            + winner.getIndex()
            + " with another instruction, whose retry token is "
            + winner.getRetryToken()
            + " and whose SHA-256 is "
            + Hash.compute(winner.getInstruction()));
    this.winner = winner;
    this.isOwnToken = isOwnToken;
  }

  /**
   * Returns whether the winner has this submission's own retry token, and is not the empty
   * instruction of a {@link PreparedSubmission} that was closed unsent. An earlier attempt has then
   * been saved with other bytes, and submitting the payment again would pay twice.
   */
  public boolean isOwnToken() {
    return isOwnToken;
  }

  /** Returns the verified receipt of the instruction that holds the identifier. */
  public Receipt getWinner() {
    return winner;
  }
}
