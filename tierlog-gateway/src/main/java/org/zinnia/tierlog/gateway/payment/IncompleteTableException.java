package org.zinnia.tierlog.gateway.payment;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;

/** Nothing shows that the key table has every key of the log, so the gateway must not pay. */
final class IncompleteTableException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable InstructionId missingId;

  private IncompleteTableException(String cause, @Nullable InstructionId missingId) {
    super(
        cause
            + ". This gateway does not become the writer until the block is restored, its --checkpoints has"
            + " a checkpoint that covers it, or its --data is replaced by a copy from a stopped gateway of the member that can. If the record is pruned, it soon goes on without its key");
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
            + ", which may be a payment under any key",
        id);
  }

  static IncompleteTableException forLostAnchor(TableAnchor anchor) {
    return new IncompleteTableException(
        "cannot verify the key table: no replica returns its last record, at index "
            + anchor.index(),
        null);
  }
}
