package org.zinnia.tierlog.gateway.payment;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.SingleTransfer;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * An instruction that a gateway wrote. A payment is a transfer whose attachment starts with the
 * envelope and the key. A {@link KeyedInstruction} is followed by them. Any other record starts
 * with the envelope, so the ledger ignores it.
 *
 * <pre>
 * envelope = "TLG1" | kind (1) | timestamp in ms (8)
 * </pre>
 *
 * @param timestampMs not before the time at which the gateway created the record, except in a
 *     {@link Kind#CUTOFF}
 * @param payment present exactly if {@code kind} is {@link Kind#PAYMENT} or {@link Kind#MESSAGE}
 * @param rejection present exactly if {@code kind} is {@link Kind#REJECTION}
 * @param instruction present exactly if {@code kind} is {@link Kind#INSTRUCTION}
 */
public record GatewayRecord(
    Kind kind,
    long timestampMs,
    @Nullable Payment payment,
    @Nullable RejectionRecord rejection,
    @Nullable KeyedInstruction instruction) {
  private static final Bytes MAGIC = Bytes.encodeUtf8("TLG1");

  private static final int ENVELOPE_BYTES = 13;
  private static final int MAX_ENVELOPE_AND_KEY_BYTES =
      ENVELOPE_BYTES + Integer.BYTES + Payment.MAX_KEY_LENGTH;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** What a record means to {@link KeyRecovery}. */
  public enum Kind {
    PAYMENT('P'),
    /** A payment whose attachment is an encrypted pacs.008. */
    MESSAGE('M'),
    /** A {@link KeyedInstruction}. */
    INSTRUCTION('I'),
    /** A {@link RejectionRecord}. */
    REJECTION('X'),
    /** The member's gateways forget, and refuse, the {@link DatedKeys} below its timestamp. */
    CUTOFF('T'),

    /** Holds the digest of a {@link CheckpointFile}. */
    CHECKPOINT('K'),
    /** Announces a prefix that no earlier key has, for a table with a {@link KeyGap}. */
    KEY_PREFIX('N'),
    /** A {@link WriterStart}. */
    START('S'),
    /** Raises a counter of the {@link LogFingerprint}. */
    FINGERPRINT('G'),
    /** Releases before 0.4.0 fenced a stream with the last three kinds, which hold no key. */
    CLAIM('C'),

    FILLER('F'),

    RELEASE('R');

    private final char code;

    Kind(char code) {
      this.code = code;
    }

    private static Kind fromCode(int code) {
      for (Kind kind : values()) {
        if (kind.code == code) {
          return kind;
        }
      }
      throw new IllegalArgumentException(
          "record kind is " + code + ", expected P, M, I, X, T, K, N, S, G, C, F or R");
    }
  }

  static Bytes encodePayment(Payment payment, long timestampMs) {
    Transfer transfer = payment.transfer();
    Encoder encoder = new Encoder(MAX_ENVELOPE_AND_KEY_BYTES + transfer.attachment().getLength());
    Bytes attachment =
        writeEnvelope(encoder, payment.isEncrypted() ? Kind.MESSAGE : Kind.PAYMENT, timestampMs)
            .writeString(payment.idempotencyKey())
            .writeFixedBytes(transfer.attachment())
            .toBytes();
    return payment.encodeInstruction(attachment);
  }

  static Bytes encodeInstruction(KeyedInstruction keyed, long timestampMs) {
    return writeEnvelope(new Encoder().write(keyed.instruction()), Kind.INSTRUCTION, timestampMs)
        .writeString(keyed.idempotencyKey())
        .toBytes();
  }

  static Bytes encodeRejection(RejectionRecord rejection, long timestampMs) {
    return writeEnvelope(new Encoder(), Kind.REJECTION, timestampMs).write(rejection).toBytes();
  }

  /**
   * Appends a nonce, so that a {@link TableAnchor} tells this record from an equal cutoff that gets
   * its identifier and index after a recovery plan.
   */
  static Bytes encodeCutoff(long cutoffMs) {
    return writeEnvelope(new Encoder(), Kind.CUTOFF, cutoffMs)
        .writeLong(RANDOM.nextLong())
        .toBytes();
  }

  /** The nonce serves as that of {@link #encodeCutoff} does. */
  static Bytes encodeStart(Bytes payload, long timestampMs) {
    return writeEnvelope(new Encoder(), Kind.START, timestampMs)
        .writeFixedBytes(payload)
        .writeLong(RANDOM.nextLong())
        .toBytes();
  }

  /** Returns empty unless {@code instruction} is a {@link Kind#START}. */
  static Optional<Bytes> parseStartPayload(Bytes instruction) {
    return Optional.of(instruction)
        .filter(
            bytes -> bytes.getLength() == ENVELOPE_BYTES + WriterStart.PAYLOAD_BYTES + Long.BYTES)
        .flatMap(GatewayRecord::parse)
        .filter(parsed -> parsed.kind() == Kind.START)
        .map(_ -> instruction.slice(ENVELOPE_BYTES, WriterStart.PAYLOAD_BYTES));
  }

  static Bytes encodeFingerprint(long timestampMs) {
    return writeEnvelope(new Encoder(), Kind.FINGERPRINT, timestampMs)
        .writeLong(RANDOM.nextLong())
        .toBytes();
  }

  static Bytes encodeKeyPrefix(String prefix, long timestampMs) {
    return writeEnvelope(new Encoder(), Kind.KEY_PREFIX, timestampMs)
        .writeFixedBytes(Bytes.encodeUtf8(prefix))
        .toBytes();
  }

  /** Returns empty unless {@code instruction} is a {@link Kind#KEY_PREFIX}. */
  static Optional<String> parseKeyPrefix(Bytes instruction) {
    if (instruction.getLength() != ENVELOPE_BYTES + KeyGap.PREFIX_LENGTH
        || !hasMagicAt(instruction, 0)
        || instruction.getByte(MAGIC.getLength()) != Kind.KEY_PREFIX.code) {
      return Optional.empty();
    }
    return Optional.of(
            new String(
                instruction.slice(ENVELOPE_BYTES, KeyGap.PREFIX_LENGTH).toArray(),
                StandardCharsets.US_ASCII))
        .filter(prefix -> prefix.matches("[0-9a-f-]+"));
  }

  static Bytes encodeCheckpoint(Bytes digest, long timestampMs) {
    return writeEnvelope(new Encoder(), Kind.CHECKPOINT, timestampMs)
        .writeFixedBytes(digest)
        .toBytes();
  }

  /** Returns empty unless {@code instruction} is a {@link Kind#CHECKPOINT}. */
  static Optional<Bytes> parseCheckpointDigest(Bytes instruction) {
    return parse(instruction)
        .filter(parsed -> parsed.kind() == Kind.CHECKPOINT)
        .map(_ -> instruction.slice(ENVELOPE_BYTES, instruction.getLength() - ENVELOPE_BYTES));
  }

  /**
   * Returns empty for an instruction that no gateway wrote, and for one that is still encrypted.
   * {@link MessageCipher#readRecord} tells them apart.
   */
  public static Optional<GatewayRecord> parse(Bytes instruction) {
    try {
      if (hasMagicAt(instruction, 0)) {
        return Optional.of(decodeOwnRecord(instruction));
      }
      Transfer header = Transfer.parseHeader(instruction);
      if (header != null && hasMagicAt(instruction, header.getHeaderBytes())) {
        return Optional.of(
            decodePayment(new SingleTransfer(Transfer.parse(instruction), null, null)));
      }
      return Optional.ofNullable(KeyedInstruction.tryParseInstruction(instruction))
          .map(parsed -> decodeInstruction(parsed, instruction));
    } catch (DecodeException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Returns empty unless {@code instruction} is a {@link Kind#CUTOFF}. */
  static Optional<Long> parseCutoffMs(Bytes instruction) {
    return hasMagicAt(instruction, 0)
        ? parse(instruction)
            .filter(parsed -> parsed.kind() == Kind.CUTOFF)
            .map(GatewayRecord::timestampMs)
        : Optional.empty();
  }

  /** Returns the caller's idempotency key, or null if this is one of the gateway's own records. */
  public @Nullable String findKey() {
    KeyedRecord keyed = payment != null ? payment : instruction;
    return keyed == null ? null : keyed.idempotencyKey();
  }

  private static GatewayRecord decodeOwnRecord(Bytes bytes) {
    Decoder decoder = new Decoder(bytes);
    Kind kind = readKind(decoder);
    Checks.checkArgument(
        kind != Kind.PAYMENT && kind != Kind.MESSAGE && kind != Kind.INSTRUCTION,
        "a record of kind %s must start with an instruction",
        kind);
    return new GatewayRecord(
        kind,
        decoder.readLong(),
        null,
        kind == Kind.REJECTION ? RejectionRecord.decode(decoder) : null,
        null);
  }

  private static GatewayRecord decodePayment(SingleTransfer single) {
    Transfer transfer = single.transfer();
    Decoder decoder = new Decoder(transfer.attachment());
    Kind kind = readKind(decoder);
    Checks.checkArgument(
        kind == Kind.PAYMENT || kind == Kind.MESSAGE,
        "a transfer must be of kind PAYMENT or MESSAGE");
    long timestampMs = decoder.readLong();
    String key = decoder.readString(Payment.MAX_KEY_LENGTH);
    Bytes attachment =
        decoder.readFixedBytes(transfer.attachment().getLength() - decoder.getOffset());
    Payment payment =
        new Payment(
            key,
            transfer.withAttachment(attachment),
            single.currency(),
            kind == Kind.MESSAGE ? Bytes.EMPTY : null,
            null,
            single.agents());
    return new GatewayRecord(kind, timestampMs, payment, null, null);
  }

  /** {@code bytes} start with {@code instruction}. */
  private static GatewayRecord decodeInstruction(Encodable instruction, Bytes bytes) {
    int offset = instruction.toBytes().getLength();
    Bytes attachment = bytes.slice(offset, bytes.getLength() - offset);
    Decoder decoder = new Decoder(attachment);
    Kind kind = readKind(decoder);
    SingleTransfer single =
        instruction instanceof LedgerInstruction parsed
            ? SingleTransfer.tryConvert(parsed, bytes)
            : null;
    if (kind != Kind.INSTRUCTION && single != null) {
      return decodePayment(single);
    }
    Checks.checkArgument(kind == Kind.INSTRUCTION, "record kind is %s, expected INSTRUCTION", kind);
    return new GatewayRecord(
        kind,
        decoder.readLong(),
        null,
        null,
        new KeyedInstruction(decoder.readString(Payment.MAX_KEY_LENGTH), instruction));
  }

  private static Kind readKind(Decoder decoder) {
    Checks.checkArgument(
        decoder.readFixedBytes(MAGIC.getLength()).equals(MAGIC),
        "the envelope must start with TLG1");
    return Kind.fromCode(decoder.readByte());
  }

  private static boolean hasMagicAt(Bytes bytes, int offset) {
    return bytes.getLength() >= offset + MAGIC.getLength()
        && bytes.slice(offset, MAGIC.getLength()).equals(MAGIC);
  }

  private static Encoder writeEnvelope(Encoder encoder, Kind kind, long timestampMs) {
    return encoder.writeFixedBytes(MAGIC).writeByte(kind.code).writeLong(timestampMs);
  }
}
