package org.zinnia.tierlog.gateway.api;

import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ExecutedPayment;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.attachment.RecordCipher;
import org.zinnia.tierlog.gateway.iso20022.MessageCheck;
import org.zinnia.tierlog.gateway.payment.LoggedRecord;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AgentHistory;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.SingleTransfer;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * A transfer in a member's feed.
 *
 * @param idempotencyKey that of the member in {@code id}, if it has used a gateway and is the payer
 *     or the feed's member, and if the gateway can decrypt it; otherwise null
 * @param attachment as the payer's caller sent it; empty if it is encrypted for other keys
 * @param time of the block that ordered it
 * @param leg with {@code currency}, null unless it is one leg of the instruction at {@code index}
 */
public record FeedPayment(
    long index,
    InstructionId id,
    @Nullable String idempotencyKey,
    AccountId from,
    AccountId to,
    long amount,
    Bytes attachment,
    MessageCheck messageCheck,
    @Nullable Instant expiresAt,
    Outcome outcome,
    Instant time,
    @Nullable Integer leg,
    @Nullable String currency) {
  /** The last time that RFC 3339 can express in UTC. Any payer can write a later expiry. */
  private static final long MAX_TIME_MS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  /** {@code executed} is in the feed of {@code member}. */
  static FeedPayment fromExecuted(
      int member,
      ExecutedPayment executed,
      MessageCipher cipher,
      AgentHistory agentHistory,
      @Nullable CurrencyCode defaultCurrency) {
    LogEntry entry = executed.entry();

    LoggedRecord logged = cipher.readRecord(entry.instruction());
    Payment payment = logged.findPayment();
    Transfer transfer = payment == null ? executed.transfer() : payment.transfer();
    SingleTransfer single = SingleTransfer.tryParse(entry.instruction());
    Optional<Bytes> attachment =
        payment == null ? findOtherAttachment(logged, transfer) : cipher.readAttachment(payment);
    // Another member's post or defunding has a key of that member's choice.
    int signer = entry.id().member();
    boolean showsKey = signer == transfer.payer().member() || signer == member;
    return new FeedPayment(
        entry.index(),
        entry.id(),
        showsKey ? logged.findKey() : null,
        transfer.payer(),
        transfer.payee(),
        transfer.amount(),
        attachment.orElse(Bytes.EMPTY),
        attachment
            .map(
                bytes ->
                    single == null
                        ? MessageCheck.NO_MESSAGE
                        : MessageCheck.checkAttachment(
                            single,
                            executed.outcome(),
                            bytes,
                            agentHistory.findDirectory(entry.index()),
                            defaultCurrency))
            .orElse(MessageCheck.UNREADABLE),
        convertExpiry(transfer.expiresAtMs()),
        executed.outcome(),
        Instant.ofEpochMilli(executed.timestampMs()),
        executed.leg() == null ? null : executed.leg().index(),
        executed.leg() == null ? null : executed.leg().currency().toString());
  }

  /** Returns the attachment of what is no gateway's payment, or empty if it cannot be decrypted. */
  private static Optional<Bytes> findOtherAttachment(LoggedRecord logged, Transfer transfer) {
    Bytes instruction = logged.instruction();
    if (instruction == null) {
      return RecordCipher.hasEncryptedAttachment(transfer.attachment())
          ? Optional.empty()
          : Optional.of(Bytes.EMPTY);
    }
    if (logged.content().isPresent()) {
      return Optional.of(Bytes.EMPTY);
    }
    return Optional.of(
        (Transfer.parseHeader(instruction) == null ? transfer : Transfer.parse(instruction))
            .attachment());
  }

  static @Nullable Instant convertExpiry(long expiresAtMs) {
    return expiresAtMs == Transfer.NO_EXPIRY
        ? null
        : Instant.ofEpochMilli(Math.min(expiresAtMs, MAX_TIME_MS));
  }
}
