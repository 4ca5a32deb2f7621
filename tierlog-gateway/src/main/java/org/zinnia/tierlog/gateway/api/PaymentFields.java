package org.zinnia.tierlog.gateway.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** A payment as a caller sent it, not yet validated. */
public record PaymentFields(
    @Nullable String idempotencyKey,
    @Nullable String from,
    @Nullable String to,
    @Nullable Long amount,
    @Nullable String currency,
    @Nullable Bytes attachment,
    @Nullable String expiresAt) {
  public Payment toPayment() {
    return new Payment(
        Fields.requireField("idempotency_key", idempotencyKey),
        new Transfer(
            Fields.parseAccount("from", from),
            Fields.parseAccount("to", to),
            Fields.requireField("amount", amount),
            attachment == null ? Bytes.EMPTY : attachment,
            Fields.parseExpiryMs(expiresAt)),
        currency == null ? null : Fields.parseCurrency(currency),
        null,
        null);
  }
}
