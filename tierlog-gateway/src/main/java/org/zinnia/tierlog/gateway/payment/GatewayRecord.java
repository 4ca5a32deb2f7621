package org.zinnia.tierlog.gateway.payment;

import java.security.SecureRandom;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * An instruction that a gateway wrote. A payment is a transfer whose attachment starts with the
 * envelope and the key. Any other record starts with the envelope, so the ledger ignores it.
 *
 * <pre>
 * envelope = "TLG1" | kind (1) | timestamp in ms (8)
 * </pre>
 *
 * @param timestampMs not before the time at which the gateway created the record, except in a
 *     {@link Kind#CUTOFF}
 * @param payment present exactly if {@code kind} is {@link Kind#PAYMENT} or {@link Kind#MESSAGE}
 * @param rejection present exactly if {@code kind} is {@link Kind#REJECTION}
 */
public record GatewayRecord(
    Kind kind, long timestampMs, @Nullable Payment payment, @Nullable RejectionRecord rejection) {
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
    /** A {@link RejectionRecord}. */
    REJECTION('X'),
    /** The member's gateways forget, and refuse, the {@link DatedKeys} below its timestamp. */
    CUTOFF('T'),

    /** Holds the digest of a {@link CheckpointFile}. */
    CHECKPOINT('K'),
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
          "record kind is " + code + ", expected P, M, X, T, K, C, F or R");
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
    return transfer.withAttachment(attachment).toBytes();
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

  /** Returns empty for an instruction that no gateway wrote. */
  public static Optional<GatewayRecord> parse(Bytes instruction) {
    try {
      if (hasMagicAt(instruction, 0)) {
        return Optional.of(decode(instruction, null));
      }
      Transfer header = Transfer.parseHeader(instruction);
      if (header != null && hasMagicAt(instruction, header.getHeaderBytes())) {
        Transfer transfer = Transfer.parse(instruction);
        return Optional.of(decode(transfer.attachment(), transfer));
      }
      return Optional.empty();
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

  private static GatewayRecord decode(Bytes bytes, @Nullable Transfer transfer) {
    Decoder decoder = new Decoder(bytes);
    decoder.skipBytes(MAGIC.getLength());
    Kind kind = Kind.fromCode(decoder.readByte());
    long timestampMs = decoder.readLong();
    Checks.checkArgument(
        (kind == Kind.PAYMENT || kind == Kind.MESSAGE) == (transfer != null),
        "only a transfer can be of kind PAYMENT or MESSAGE");
    if (transfer == null) {
      return new GatewayRecord(
          kind, timestampMs, null, kind == Kind.REJECTION ? RejectionRecord.decode(decoder) : null);
    }
    String key = decoder.readString(Payment.MAX_KEY_LENGTH);
    Bytes attachment = decoder.readFixedBytes(bytes.getLength() - decoder.getOffset());
    return new GatewayRecord(
        kind,
        timestampMs,
        new Payment(
            key,
            transfer.withAttachment(attachment),
            kind == Kind.MESSAGE ? Bytes.EMPTY : null,
            null),
        null);
  }

  private static boolean hasMagicAt(Bytes bytes, int offset) {
    return bytes.getLength() >= offset + MAGIC.getLength()
        && bytes.slice(offset, MAGIC.getLength()).equals(MAGIC);
  }

  private static Encoder writeEnvelope(Encoder encoder, Kind kind, long timestampMs) {
    return encoder.writeFixedBytes(MAGIC).writeByte(kind.code).writeLong(timestampMs);
  }
}
