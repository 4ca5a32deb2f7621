package org.zinnia.tierlog.gateway.payment;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;

/** Nothing shows that the key table has every key of the log, so the gateway must not pay. */
final class IncompleteTableException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable InstructionId missingId;

  private IncompleteTableException(String cause, @Nullable InstructionId missingId) {
    super(cause);
    this.missingId = missingId;
  }

  /** Returns the record that the table lacks, or empty if the table cannot be verified. */
  Optional<InstructionId> getMissingId() {
    return Optional.ofNullable(missingId);
  }

  static IncompleteTableException forLostRecord(InstructionId id) {
    return new IncompleteTableException(
        "cannot complete the key table: no replica returns instruction "
            + id
            + ", which may be a payment under any key. Unless its block is restored, or a checkpoint or another gateway has it, this gateway soon goes on without its key",
        id);
  }

  static IncompleteTableException forLostAnchor(TableAnchor anchor) {
    return new IncompleteTableException(
        "cannot verify the key table: no replica returns its last record, at index "
            + anchor.index()
            + ". This gateway does not become the writer until the block is restored, or the directory keys in its --data is moved away",
        null);
  }
}
