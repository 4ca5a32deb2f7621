package org.zinnia.tierlog.gateway.payment;

import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Where the log holds the payment of an idempotency key.
 *
 * @param digest of the transfer as the caller gave it
 */
public record SavedPayment(InstructionId id, long index, Bytes digest) {
  static SavedPayment selectLater(SavedPayment first, SavedPayment second) {
    return first.index > second.index ? first : second;
  }
}
