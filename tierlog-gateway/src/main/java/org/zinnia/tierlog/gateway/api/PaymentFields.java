package org.zinnia.tierlog.gateway.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.Times;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** A payment as a caller sent it, not yet validated. */
public record PaymentFields(
    @Nullable String idempotencyKey,
    @Nullable String from,
    @Nullable String to,
    @Nullable Long amount,
    @Nullable Bytes attachment,
    @Nullable String expiresAt) {
  /** Validates one payment of a batch, and names its position in any error. */
  public Payment toPaymentAt(int position) {
    try {
      return toPayment();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("payments[" + position + "]: " + e.getMessage(), e);
    }
  }

  public Payment toPayment() {
    return new Payment(
        requireField("idempotency_key", idempotencyKey),
        new Transfer(
            parseAccount("from", from),
            parseAccount("to", to),
            requireField("amount", amount),
            attachment == null ? Bytes.EMPTY : attachment,
            expiresAt == null
                ? Transfer.NO_EXPIRY
                : Times.parseTimeMs("field expires_at", expiresAt)));
  }

  private static AccountId parseAccount(String name, @Nullable String text) {
    String present = requireField(name, text);
    try {
      return AccountId.parse(present);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("field " + name + ": " + e.getMessage(), e);
    }
  }

  private static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("field " + name + " is missing");
    }
    return value;
  }
}
