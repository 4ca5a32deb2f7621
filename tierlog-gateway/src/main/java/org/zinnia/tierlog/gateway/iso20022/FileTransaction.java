package org.zinnia.tierlog.gateway.iso20022;

import com.prowidesoftware.swift.model.mx.dic.PaymentIdentification7;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.RejectionRecord;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * One transaction of a pacs.008. Exactly one of {@code payment} and {@code rejection} is present.
 *
 * @param position counts from 1
 * @param identification only those identifiers that a pacs.002 can hold
 * @param key under which this or an earlier version of the gateway would pay it; null if invalid
 * @param accounts the payer and the payee, also of a rejected transaction; empty if either is
 *     unknown
 */
public record FileTransaction(
    int position,
    PaymentIdentification7 identification,
    @Nullable String key,
    ContentDigest digest,
    Hash agentsDigest,
    List<AccountId> accounts,
    Bytes rejectionId,
    @Nullable Payment payment,
    @Nullable Rejection rejection) {
  FileTransaction withRejection(Rejection cause) {
    return new FileTransaction(
        position, identification, key, digest, agentsDigest, accounts, rejectionId, null, cause);
  }

  FileTransaction withPayment(Payment other) {
    return new FileTransaction(
        position, identification, key, digest, agentsDigest, accounts, rejectionId, other, null);
  }

  /**
   * Returns whether this is a retry of {@code saved}, whose attachment is its decrypted message.
   * The expiry may differ, and so may either the accounts or the group header's names for them.
   */
  public boolean isRetryOf(Transfer saved) {
    ParsedTransaction stored = StoredMessage.parseFirstTransaction(saved.attachment());
    return digest.matchesStored(stored.transaction().digest())
        && (agentsDigest.equals(stored.digestAgentNames())
            || accounts.equals(List.of(saved.payer(), saved.payee())));
  }

  /**
   * Returns the record that makes a rejection final, unless every attempt repeats it anyway. A
   * valid transaction can be rejected only for its key.
   */
  public Optional<RejectionRecord> createRejectionRecord() {
    Rejection.Reason reason =
        rejection == null ? Rejection.Reason.DUPLICATE : rejection.getReason();
    return reason == Rejection.Reason.INVALID_FORMAT
        ? Optional.empty()
        : Optional.of(new RejectionRecord(rejectionId, reason.code));
  }

  /** Returns the size of the parts whose length the caller chose. */
  int countBytes() {
    return (rejection == null ? 0 : String.valueOf(rejection.getMessage()).length())
        + (payment == null ? 0 : payment.transfer().attachment().getLength());
  }
}
