package org.zinnia.tierlog.gateway.payment;

import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Where the log holds the payment of an idempotency key.
 *
 * @param index or {@link #UNKNOWN_INDEX}
 * @param digest of the transfer as the caller gave it
 */
public record SavedPayment(InstructionId id, long index, Bytes digest) {
  /** The log has pruned the payment before any gateway read its index. */
  static final long UNKNOWN_INDEX = -1;

  public boolean hasIndex() {
    return index != UNKNOWN_INDEX;
  }

  static SavedPayment selectLater(SavedPayment first, SavedPayment second) {
    return first.index > second.index ? first : second;
  }
}
