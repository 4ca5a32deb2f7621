package org.zinnia.tierlog.gateway.payment;

import org.zinnia.tierlog.protocol.codec.Bytes;

/** A payment that is ready to be signed. Request threads create it, to spare the writer thread. */
record EncodedPayment(String key, Bytes instruction, Bytes digest) {
  static EncodedPayment encode(Payment payment, long timestampMs) {
    return new EncodedPayment(
        payment.idempotencyKey(),
        GatewayRecord.encodePayment(payment, timestampMs),
        payment.computeDigest());
  }
}
