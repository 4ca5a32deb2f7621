package org.zinnia.tierlog.gateway.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.gateway.payment.GatewayRecord;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * A settled transfer.
 *
 * @param idempotencyKey the payer's, or null if the payer used no gateway
 * @param attachment without the envelope of the payer's gateway; empty if it is encrypted for other
 *     keys
 */
public record IncomingPayment(
    long index,
    InstructionId id,
    @Nullable String idempotencyKey,
    AccountId from,
    AccountId to,
    long amount,
    Bytes attachment) {
  static IncomingPayment fromEntry(LogEntry entry, MessageCipher cipher) {
    Payment payment =
        GatewayRecord.parse(entry.instruction()).map(GatewayRecord::payment).orElse(null);
    Transfer transfer = payment == null ? Transfer.parse(entry.instruction()) : payment.transfer();
    return new IncomingPayment(
        entry.index(),
        entry.id(),
        payment == null ? null : payment.idempotencyKey(),
        transfer.payer(),
        transfer.payee(),
        transfer.amount(),
        payment == null
            ? transfer.attachment()
            : cipher.readAttachment(payment).orElse(Bytes.EMPTY));
  }
}
