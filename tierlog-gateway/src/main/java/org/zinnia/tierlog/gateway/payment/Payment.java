package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * A caller's transfer, and the key under which it is saved at most once.
 *
 * @param currency null for a plain transfer, which moves the ledger's default currency
 * @param messageDigest null unless the attachment is an encrypted pacs.008. Then it is the digest
 *     of the transaction, or empty if the message has not been decrypted.
 * @param rejectionId of the {@link RejectionRecord} that would forbid this payment, if there can be
 *     one
 * @param agents present, with {@code currency}, if replicas check the accounts against them
 */
public record Payment(
    String idempotencyKey,
    Transfer transfer,
    @Nullable CurrencyCode currency,
    @Nullable Bytes messageDigest,
    @Nullable Bytes rejectionId,
    @Nullable PaymentAgents agents)
    implements KeyedRecord {
  public static final int MAX_KEY_LENGTH = 128;

  /** Leaves room in an instruction for the transfer's header and the gateway's envelope. */
  public static final int MAX_ATTACHMENT_BYTES = 1_000_000;

  public static final int DIGEST_BYTES = 16;

  public Payment {
    checkKey(idempotencyKey);
    Checks.checkRange(
        "attachment size in bytes", transfer.attachment().getLength(), 0, MAX_ATTACHMENT_BYTES);
  }

  /** Creates a payment that names no agents. */
  public Payment(
      String idempotencyKey,
      Transfer transfer,
      @Nullable CurrencyCode currency,
      @Nullable Bytes messageDigest,
      @Nullable Bytes rejectionId) {
    this(idempotencyKey, transfer, currency, messageDigest, rejectionId, null);
  }

  public Payment(String idempotencyKey, Transfer transfer) {
    this(idempotencyKey, transfer, null, null, null);
  }

  public Payment withAgents(@Nullable PaymentAgents otherAgents) {
    return new Payment(idempotencyKey, transfer, currency, messageDigest, rejectionId, otherAgents);
  }

  /** Returns the ledger's instruction: a plain transfer, or one leg if it names a currency. */
  Bytes encodeInstruction(Bytes attachment) {
    if (currency == null) {
      return transfer.withAttachment(attachment).toBytes();
    }
    Leg leg = new Leg(transfer.payer(), transfer.payee(), transfer.amount(), currency);
    return new Encoder(LedgerInstruction.LinkedTransfers.SINGLE_LEG_BYTES + attachment.getLength())
        .write(
            agents == null
                ? new LedgerInstruction.LinkedTransfers(transfer.expiresAtMs(), List.of(leg))
                : new LedgerInstruction.AgentPayment(transfer.expiresAtMs(), leg, agents))
        .writeFixedBytes(attachment)
        .toBytes();
  }

  /**
   * Returns the other spelling of a payment in {@code defaultCurrency}: with it if this one omits
   * it, and the reverse. Any other payment has only one.
   */
  Payment toggleDefaultCurrency(@Nullable CurrencyCode defaultCurrency) {
    if (currency != null && !currency.equals(defaultCurrency)) {
      return this;
    }
    return new Payment(
        idempotencyKey,
        transfer,
        currency == null ? defaultCurrency : null,
        messageDigest,
        rejectionId);
  }

  public boolean isEncrypted() {
    return messageDigest != null;
  }

  /** Throws {@link IllegalArgumentException} unless {@code key} is a valid idempotency key. */
  public static void checkKey(String key) {
    Checks.checkRange("idempotency key length", key.length(), 1, MAX_KEY_LENGTH);
    // HTTP removes the spaces around a header's value, and the path segments . and ..
    boolean isValid = !key.equals(".") && !key.equals("..") && key.equals(key.strip());
    for (int i = 0; i < key.length(); i++) {
      char c = key.charAt(i);
      isValid &= c >= ' ' && c <= '~' && c != '"' && c != '\\';
    }
    Checks.checkArgument(
        isValid,
        "idempotency key is \"%s\", expected printable ASCII without \", \\ or outer spaces, and not . or .. alone",
        key);
  }

  /** Returns the digest that distinguishes a retry from another payment under the same key. */
  Bytes computeDigest() {
    if (messageDigest == null) {
      return digestBytes(encodeInstruction(transfer.attachment()));
    }
    // Each retry has another ciphertext, and may follow the activation of agents. No transfer
    // starts
    // with the zero byte.
    Bytes header =
        new Encoder()
            .writeByte(0)
            .writeFixedBytes(withAgents(null).encodeInstruction(Bytes.EMPTY))
            .toBytes();
    return digestBytes(
        new Encoder(2 * DIGEST_BYTES)
            .writeFixedBytes(digestBytes(header))
            .writeFixedBytes(messageDigest)
            .toBytes());
  }

  static Bytes digestBytes(Bytes bytes) {
    return Hash.compute(bytes).toBytes().slice(0, DIGEST_BYTES);
  }

  @Override
  public boolean matchesApplication(@Nullable Hash jarSha256) {
    return jarSha256 == null;
  }
}
