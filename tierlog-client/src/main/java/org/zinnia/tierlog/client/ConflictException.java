package org.zinnia.tierlog.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The log holds other bytes, or another writer's instruction, under the instruction's identifier.
 * It will therefore never be ordered under that identifier.
 */
public final class ConflictException extends TierlogException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable Receipt winner;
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

  /** For a winner that was pruned before the instruction can have been. */
  ConflictException(InstructionId id) {
    super("conflict: identifier " + id + " was used by another instruction, which is pruned");
    this.winner = null;
    this.isOwnToken = false;
  }

  /**
   * Returns whether the winner has this submission's own retry token, and is not the empty
   * instruction of a {@link PreparedSubmission} that was closed unsent. An earlier attempt has then
   * been saved with other bytes, and submitting the payment again would pay twice.
   */
  public boolean isOwnToken() {
    return isOwnToken;
  }

  /** Returns the verified receipt of the instruction that holds the identifier, unless pruned. */
  public Optional<Receipt> findWinner() {
    return Optional.ofNullable(winner);
  }

  /**
   * Like {@link #findWinner}. The conflict of a retry or of {@link TierlogClient#submitBundle}
   * always has a winner.
   *
   * @throws IllegalStateException if the winner is pruned
   */
  public Receipt getWinner() {
    return findWinner().orElseThrow(() -> new IllegalStateException(getMessage()));
  }
}
