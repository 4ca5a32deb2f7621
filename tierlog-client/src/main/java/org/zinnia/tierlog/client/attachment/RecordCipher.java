package org.zinnia.tierlog.client.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.MessageRecipients;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.state.JarInstruction;

/**
 * Encrypts what follows the envelope of a gateway's record, such as its idempotency key and
 * attachment, for the signer's member and the payee's. The instruction before it stays readable,
 * because every replica executes it. docs/reference/formats.md specifies the result. Thread-safe.
 *
 * <pre>
 * plain     = instruction | "TLG1" | kind (1) | timestamp (8) | body | message
 * encrypted = instruction | "TLG1" | outer kind (1) | timestamp (8) | length (4) | field | message
 * </pre>
 *
 * <p>Only kind {@code M} has a message, which {@link AttachmentCipher} has already encrypted.
 */
public final class RecordCipher {
  private static final Bytes MAGIC = Bytes.encodeUtf8("TLG1");
  private static final int KIND_OFFSET = 4;
  private static final int ENVELOPE_BYTES = KIND_OFFSET + 1 + Long.BYTES;
  private static final char MESSAGE_KIND = 'M';
  private static final char PAYMENT_KIND = 'P';

  /** An attachment without an idempotency key. Its plain form has no envelope. */
  private static final char ATTACHMENT_KIND = 'A';

  /** The other outer kinds are the plain ones in lower case. */
  private static final String LOWER_CASE_KINDS = "paix";

  /** A message without recipients, with which the ledger refuses to settle a transfer. */
  private static final Bytes UNREADABLE_MESSAGE =
      Bytes.wrap(new byte[] {MessageRecipients.ENCRYPTION_VERSION, 0});

  /** A caller's name is padded to a multiple of this, so that its length says little. */
  private static final int CALLER_BLOCK_BYTES = 32;

  private static final int MAX_CALLER_BYTES = 1024;

  /**
   * A decrypted record.
   *
   * @param instruction the record as it was before its encryption
   * @param caller null if the record names none, or if the reader is not the signer's member
   */
  public record Plaintext(Bytes instruction, @Nullable String caller) {}

  private final FieldCipher fields;

  /** {@code secrets}, current or retired, are needed only to decrypt. */
  public RecordCipher(List<Bytes> secrets) {
    fields = new FieldCipher(secrets);
  }

  /**
   * Returns {@code transfer} with its attachment encrypted for the payer's and the payee's members.
   * Each call returns other bytes, so store the result for retries.
   */
  public Transfer encryptAttachment(Transfer transfer, Configuration configuration) {
    Bytes attachment =
        new Encoder()
            .writeFixedBytes(MAGIC)
            .writeByte(ATTACHMENT_KIND)
            .writeLong(0)
            .writeFixedBytes(transfer.attachment())
            .toBytes();
    return Transfer.parse(
        encryptRecord(
            new Plaintext(transfer.withAttachment(attachment).toBytes(), null),
            transfer.payer().member(),
            transfer.payee().member(),
            configuration));
  }

  /**
   * Encrypts a record of kind {@code P}, {@code M}, {@code I} or {@code X}. If the payee has no
   * usable key, as when it joins later, a payment with an attachment cannot settle.
   *
   * @param payee equals {@code signer} if no other member may read the record
   */
  public Bytes encryptRecord(
      Plaintext plaintext, int signer, int payee, Configuration configuration) {
    Bytes plain = plaintext.instruction();
    int offset = findEnvelope(plain).orElseThrow();
    int bodyOffset = offset + ENVELOPE_BYTES;
    char kind = (char) plain.getByte(offset + KIND_OFFSET);
    Bytes body = sliceFrom(plain, bodyOffset);
    Bytes message = Bytes.EMPTY;
    int outerKind = Ascii.toLowerCase(kind);
    FieldCipher.Readers readers =
        new FieldCipher.Readers(
            listKeys(configuration, signer),
            payee == signer ? List.of() : listKeys(configuration, payee));
    if (kind == MESSAGE_KIND) {
      message = sliceFrom(body, countKeyBytes(body));
      body = body.slice(0, countKeyBytes(body));
      outerKind = MESSAGE_KIND;
    } else if (payee != signer && hasAttachment(kind, body) && !fields.hasOtherRecipient(readers)) {
      message = UNREADABLE_MESSAGE;
      outerKind = MESSAGE_KIND;
    }
    Checks.checkArgument(
        outerKind == MESSAGE_KIND || LOWER_CASE_KINDS.indexOf(outerKind) >= 0,
        "record kind is %s, expected P, M, I or X",
        kind);
    Bytes header = replaceKind(plain.slice(0, bodyOffset), outerKind);
    Bytes sharedPart =
        new Encoder(1 + body.getLength()).writeByte(kind).writeFixedBytes(body).toBytes();
    Bytes field =
        fields.encryptField(
            new FieldCipher.Plaintext(encodeCaller(plaintext.caller()), sharedPart),
            readers,
            header);
    return new Encoder(bodyOffset + Integer.BYTES + field.getLength() + message.getLength())
        .writeFixedBytes(header)
        .writeBytes(field)
        .writeFixedBytes(message)
        .toBytes()
        .markForLedger();
  }

  /**
   * Returns {@code instruction} itself if it is no encrypted record, and empty if it is one that
   * none of the secrets decrypts.
   */
  public Optional<Plaintext> decryptRecord(Bytes instruction) {
    int offset = findEnvelope(instruction).orElse(-1);
    if (offset < 0 || !isEncrypted(sliceFrom(instruction, offset))) {
      return Optional.of(new Plaintext(instruction, null));
    }
    Bytes header = instruction.slice(0, offset + ENVELOPE_BYTES);
    Decoder decoder = new Decoder(instruction);
    try {
      decoder.skipBytes(header.getLength());
      Bytes field = decoder.readBytes(instruction.getLength());
      Bytes message = sliceFrom(instruction, decoder.getOffset());
      return fields
          .decryptField(field, header)
          .filter(parts -> !parts.sharedPart().isEmpty())
          .map(
              parts ->
                  new Plaintext(
                      joinRecord(header, parts.sharedPart(), message),
                      decodeCaller(parts.privatePart())));
    } catch (DecodeException _) {
      return Optional.empty();
    }
  }

  /** Returns whether the {@code attachment} of a logged transfer hides the payer's own. */
  public static boolean hasEncryptedAttachment(Bytes attachment) {
    return isEncrypted(attachment) && attachment.getByte(KIND_OFFSET) != 'i';
  }

  private static Bytes joinRecord(Bytes header, Bytes sharedPart, Bytes message) {
    int kind = Byte.toUnsignedInt(sharedPart.getByte(0));
    return new Encoder(header.getLength() + sharedPart.getLength() + message.getLength())
        .writeFixedBytes(
            kind == ATTACHMENT_KIND
                ? header.slice(0, header.getLength() - ENVELOPE_BYTES)
                : replaceKind(header, kind))
        .writeFixedBytes(sliceFrom(sharedPart, 1))
        .writeFixedBytes(kind == MESSAGE_KIND ? message : Bytes.EMPTY)
        .toBytes();
  }

  private static List<Bytes> listKeys(Configuration configuration, int member) {
    return configuration.isActive(member)
        ? configuration.getMember(member).listRecipientKeys()
        : List.of();
  }

  private static OptionalInt findEnvelope(Bytes instruction) {
    int offset = hasEnvelope(instruction) ? 0 : countInstructionBytes(instruction);
    return hasEnvelope(sliceFrom(instruction, offset))
        ? OptionalInt.of(offset)
        : OptionalInt.empty();
  }

  /** Returns the size of the instruction with which {@code bytes} start, or 0 if there is none. */
  private static int countInstructionBytes(Bytes bytes) {
    Transfer header = Transfer.parseHeader(bytes);
    if (header != null) {
      return header.getHeaderBytes();
    }
    Encodable instruction = LedgerInstruction.tryParse(bytes);
    instruction = instruction != null ? instruction : JarInstruction.tryParse(bytes);
    return instruction == null ? 0 : Math.min(instruction.toBytes().getLength(), bytes.getLength());
  }

  private static boolean hasEnvelope(Bytes bytes) {
    return bytes.getLength() >= ENVELOPE_BYTES && bytes.slice(0, KIND_OFFSET).equals(MAGIC);
  }

  /** {@code bytes} follow a record's instruction. */
  private static boolean isEncrypted(Bytes bytes) {
    int fieldOffset = ENVELOPE_BYTES + Integer.BYTES;
    return hasEnvelope(bytes)
        && (LOWER_CASE_KINDS.indexOf(bytes.getByte(KIND_OFFSET)) >= 0
            || (bytes.getByte(KIND_OFFSET) == MESSAGE_KIND
                && bytes.getLength() > fieldOffset
                && bytes.getByte(fieldOffset) == FieldCipher.VERSION));
  }

  private static boolean hasAttachment(char kind, Bytes body) {
    return kind == ATTACHMENT_KIND
        || (kind == PAYMENT_KIND && body.getLength() > countKeyBytes(body));
  }

  private static int countKeyBytes(Bytes body) {
    return Integer.BYTES + new Decoder(body).readInt();
  }

  /** {@code header} ends with an envelope. */
  private static Bytes replaceKind(Bytes header, int kind) {
    byte[] bytes = header.toArray();
    bytes[bytes.length - ENVELOPE_BYTES + KIND_OFFSET] = (byte) kind;
    return Bytes.wrap(bytes);
  }

  private static Bytes encodeCaller(@Nullable String caller) {
    byte[] name = caller == null ? new byte[0] : caller.getBytes(UTF_8);
    int paddedLength = Math.ceilDiv(name.length, CALLER_BLOCK_BYTES) * CALLER_BLOCK_BYTES;
    return Bytes.wrap(Arrays.copyOf(name, Math.min(paddedLength, MAX_CALLER_BYTES)));
  }

  private static @Nullable String decodeCaller(Bytes padded) {
    int length = padded.getLength();
    while (length > 0 && padded.getByte(length - 1) == 0) {
      length--;
    }
    return length == 0 ? null : new String(padded.slice(0, length).toArray(), UTF_8);
  }

  private static Bytes sliceFrom(Bytes bytes, int offset) {
    return bytes.slice(offset, bytes.getLength() - offset);
  }
}
