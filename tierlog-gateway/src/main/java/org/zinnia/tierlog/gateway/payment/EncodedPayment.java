package org.zinnia.tierlog.gateway.payment;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A payment that is ready to be signed. Request threads create it, to spare the writer thread. */
record EncodedPayment(
    String key, Bytes instruction, Bytes digest, @Nullable String rejectionKey, boolean isMessage) {
  /** Identifies a pending cutoff record. No caller's key is empty. */
  static final String CUTOFF_KEY = "";

  /** Identifies a pending checkpoint record. No caller's key has an outer space. */
  static final String CHECKPOINT_KEY = " ";

  /** Identifies a pending record of a key prefix. */
  static final String PREFIX_KEY = " prefix";

  /** {@code signed} is {@code instruction} itself, or its encryption. */
  EncodedPayment withSignedInstruction(Bytes signed) {
    return signed.equals(instruction)
        ? this
        : new EncodedPayment(
            KeySpellings.foldMixedCase(key), signed, digest, rejectionKey, isMessage);
  }

  SignedKeys.Key toSignedKey() {
    return new SignedKeys.Key(key, key.equals(CUTOFF_KEY) ? instruction : digest, isMessage);
  }

  static EncodedPayment encodeKeyPrefix(String prefix, long timestampMs) {
    return new EncodedPayment(
        PREFIX_KEY, GatewayRecord.encodeKeyPrefix(prefix, timestampMs), Bytes.EMPTY, null, false);
  }

  static EncodedPayment encodeCutoff(long cutoffMs) {
    return new EncodedPayment(
        CUTOFF_KEY, GatewayRecord.encodeCutoff(cutoffMs), Bytes.EMPTY, null, false);
  }

  static EncodedPayment encode(KeyedRecord keyed, long timestampMs) {
    return switch (keyed) {
      case Payment payment ->
          new EncodedPayment(
              payment.idempotencyKey(),
              GatewayRecord.encodePayment(payment, timestampMs),
              payment.computeDigest(),
              payment.rejectionId() == null
                  ? null
                  : RejectionRecord.formatKey(payment.rejectionId()),
              payment.isEncrypted());
      case KeyedInstruction instruction ->
          new EncodedPayment(
              instruction.idempotencyKey(),
              GatewayRecord.encodeInstruction(instruction, timestampMs),
              instruction.computeDigest(),
              null,
              false);
      case RejectionRecord rejection ->
          new EncodedPayment(
              rejection.idempotencyKey(),
              GatewayRecord.encodeRejection(rejection, timestampMs),
              RejectionRecord.DIGEST,
              null,
              false);
    };
  }
}
