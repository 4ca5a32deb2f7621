package org.zinnia.tierlog.gateway.payment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.attachment.AttachmentCipher;
import org.zinnia.tierlog.client.attachment.RecordCipher;
import org.zinnia.tierlog.gateway.iso20022.BusinessHeader;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Encrypts and decrypts a member's records, and the pacs.008 messages in them. Thread-safe. */
public final class MessageCipher {
  private static final String TRANSACTION_TAG = "<CdtTrfTxInf>";

  private final AttachmentCipher cipher;
  private final RecordCipher records;
  private final List<Bytes> publicKeys;
  private final Supplier<Configuration> configuration;

  public MessageCipher(List<Bytes> decryptionSecrets, Supplier<Configuration> configuration) {
    this.cipher = new AttachmentCipher(decryptionSecrets);
    this.records = new RecordCipher(decryptionSecrets);
    this.publicKeys =
        decryptionSecrets.stream()
            .map(secret -> new NativeEd25519Scheme().createSigner(secret).getPublicKey())
            .toList();
    this.configuration = configuration;
  }

  /** Returns an error unless it can decrypt the messages that are now sent to {@code member}. */
  public Optional<String> findMissingKey(int member) {
    return Collections.disjoint(
            publicKeys, configuration.get().getMember(member).listRecipientKeys())
        ? Optional.of(
            "no key decrypts the messages to member %d: copy its current decryption.key into the directory of --key, and restart"
                .formatted(member))
        : Optional.empty();
  }

  /** Returns the number of the configuration for whose keys it now encrypts. */
  public long getConfigurationNumber() {
    return configuration.get().number();
  }

  /** See {@link AttachmentCipher#canEncryptFor}. */
  public boolean canEncryptFor(Transfer transfer) {
    return cipher.canEncryptFor(transfer, configuration.get());
  }

  /** The attachment of {@code transfer} is the message. */
  public Payment encryptPayment(
      String key, Transfer transfer, @Nullable CurrencyCode currency, @Nullable Bytes rejectionId) {
    Bytes ciphertext = cipher.encryptAttachment(transfer, configuration.get());
    return new Payment(
        key,
        transfer.withAttachment(ciphertext),
        currency,
        digestTransaction(transfer.attachment()),
        rejectionId);
  }

  /** Returns a result of {@link #encryptPayment} with a changed message, for the current keys. */
  public Payment encryptAgain(Payment payment, UnaryOperator<Bytes> changeMessage) {
    Bytes message =
        readAttachment(payment)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the gateway lacks the member's current decryption key"));
    return encryptPayment(
            payment.idempotencyKey(),
            payment.transfer().withAttachment(changeMessage.apply(message)),
            payment.currency(),
            payment.rejectionId())
        .withAgents(payment.agents());
  }

  /** Returns what {@code instruction}, an entry of the log, holds for this member. */
  public LoggedRecord readRecord(Bytes instruction) {
    return records
        .decryptRecord(instruction)
        .map(
            plain ->
                new LoggedRecord(
                    plain.instruction(), GatewayRecord.parse(plain.instruction()), plain.caller()))
        .orElse(LoggedRecord.UNREADABLE);
  }

  /**
   * Returns the {@code instruction} of {@code keyed} as {@code member} signs it. It stays plain
   * while gateways of an earlier release may have to read it.
   */
  Bytes encryptRecord(KeyedRecord keyed, Bytes instruction, int member, @Nullable String caller) {
    Configuration current = configuration.get();
    if (current.version() < ProtocolVersion.ENCRYPTED_RECORDS) {
      return instruction;
    }

    return records.encryptRecord(
        new RecordCipher.Plaintext(instruction, caller),
        member,
        selectPayee(keyed, member),
        current);
  }

  /**
   * Returns the one other member that {@code keyed} pays, or else {@code member}. Each new set of
   * several payees would cost a public-key operation for each of them.
   */
  private static int selectPayee(KeyedRecord keyed, int member) {
    if (keyed instanceof KeyedInstruction(_, LedgerInstruction instruction)) {
      List<Integer> payees =
          instruction.listSettledLegs(member).stream()
              .filter(leg -> leg.payer().member() == member)
              .map(leg -> leg.payee().member())
              .filter(payee -> payee != member)
              .distinct()
              .toList();
      return payees.size() == 1 ? payees.getFirst() : member;
    }
    return keyed instanceof Payment payment ? payment.transfer().payee().member() : member;
  }

  /** Returns the attachment as the payer's caller sent it, or empty if it cannot be decrypted. */
  public Optional<Bytes> readAttachment(Payment payment) {
    return payment.isEncrypted()
        ? cipher.decryptAttachment(payment.transfer())
        : Optional.of(payment.transfer().attachment());
  }

  /**
   * The log omits the message's digest, with which any member could test guesses of the message.
   */
  public Payment restoreDigest(Payment logged) {
    if (!logged.isEncrypted()) {
      return logged;
    }
    Bytes digest = readAttachment(logged).map(MessageCipher::digestTransaction).orElse(Bytes.EMPTY);
    return new Payment(
        logged.idempotencyKey(),
        logged.transfer(),
        logged.currency(),
        digest,
        null,
        logged.agents());
  }

  /**
   * Skips the headers and their envelope, because a transaction may be sent again in another file.
   */
  private static Bytes digestTransaction(Bytes message) {
    String text = new String(message.toArray(), ISO_8859_1);
    int offset = Math.max(0, text.indexOf(TRANSACTION_TAG));
    int endOffset =
        text.length()
            - (text.endsWith(BusinessHeader.ENVELOPE_END)
                ? BusinessHeader.ENVELOPE_END.length()
                : 0);
    return Payment.digestBytes(message.slice(offset, endOffset - offset));
  }
}
