package org.zinnia.tierlog.protocol.ledger;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The ledger's instruction. Its header has fixed offsets, so a replica reads it without decoding:
 *
 * <pre>
 * version (1) | payer member (4) | payer index (4) | payee member (4) | payee index (4) |
 * amount (8) | attachment, to the end of the instruction
 * </pre>
 *
 * <p>A transfer that expires has version 2, and {@code tag (8) | expiry (8)} before its attachment.
 * The tag keeps other records that start with that byte from becoming transfers.
 *
 * @param amount in minor units
 * @param attachment opaque to the ledger, such as an ISO 20022 message
 * @param expiresAtMs the latest block timestamp, in Unix time, at which it can settle; or {@link
 *     #NO_EXPIRY}
 */
public record Transfer(
    AccountId payer, AccountId payee, long amount, Bytes attachment, long expiresAtMs)
    implements Encodable {
  public static final int VERSION = 1;
  public static final int PAYER_MEMBER_OFFSET = 1;
  public static final int PAYER_INDEX_OFFSET = 5;
  public static final int PAYEE_MEMBER_OFFSET = 9;
  public static final int PAYEE_INDEX_OFFSET = 13;
  public static final int AMOUNT_OFFSET = 17;
  public static final int HEADER_BYTES = 25;
  public static final int MAX_ATTACHMENT_BYTES = Limits.MAX_INSTRUCTION_BYTES - HEADER_BYTES;

  public static final long NO_EXPIRY = Long.MAX_VALUE;
  public static final int EXPIRING_VERSION = 2;
  public static final int EXPIRY_TAG_OFFSET = 25;
  public static final int EXPIRY_OFFSET = 33;
  public static final int EXPIRING_HEADER_BYTES = 41;

  /** "TLEXPIRY" in ASCII. */
  public static final long EXPIRY_TAG = 0x544c_4558_5049_5259L;

  public Transfer {
    Checks.checkRange("amount", amount, 1, Long.MAX_VALUE);
    Checks.checkRange(
        "attachment size in bytes",
        attachment.getLength(),
        0,
        Limits.MAX_INSTRUCTION_BYTES - getHeaderBytes(expiresAtMs));
    Checks.checkRange("expiresAtMs", expiresAtMs, 0, NO_EXPIRY);
  }

  /** Creates a transfer that never expires. */
  public Transfer(AccountId payer, AccountId payee, long amount, Bytes attachment) {
    this(payer, payee, amount, attachment, NO_EXPIRY);
  }

  public Transfer withAttachment(Bytes otherAttachment) {
    return new Transfer(payer, payee, amount, otherAttachment, expiresAtMs);
  }

  /** Returns the offset of the attachment in the encoding. */
  public int getHeaderBytes() {
    return getHeaderBytes(expiresAtMs);
  }

  private static int getHeaderBytes(long expiresAtMs) {
    return expiresAtMs == NO_EXPIRY ? HEADER_BYTES : EXPIRING_HEADER_BYTES;
  }

  /** Returns whether these are valid fields of a header of {@link #EXPIRING_VERSION}. */
  public static boolean isValidExpiry(long tag, long expiresAtMs) {
    return tag == EXPIRY_TAG && expiresAtMs >= 0 && expiresAtMs != NO_EXPIRY;
  }

  private static long decodeExpiry(Decoder decoder) {
    long tag = decoder.readLong();
    long expiresAtMs = decoder.readLong();
    Checks.checkArgument(
        isValidExpiry(tag, expiresAtMs), "tag %x with expiry %d is invalid", tag, expiresAtMs);
    return expiresAtMs;
  }

  /**
   * Parses a whole instruction.
   *
   * @throws DecodeException if it is not a transfer
   */
  public static Transfer parse(Bytes instruction) {
    return Decoder.decodeAll(
        instruction,
        decoder -> {
          int version = decoder.readByte();
          Checks.checkRange("transfer version", version, VERSION, EXPIRING_VERSION);
          AccountId payer = AccountId.decode(decoder);
          AccountId payee = AccountId.decode(decoder);
          long amount = decoder.readLong();
          long expiresAtMs = version == VERSION ? NO_EXPIRY : decodeExpiry(decoder);
          Bytes attachment = decoder.readFixedBytes(instruction.getLength() - decoder.getOffset());
          return new Transfer(payer, payee, amount, attachment, expiresAtMs);
        });
  }

  /**
   * Returns whether {@code instruction} could move money if {@code member} signed it. The ledger
   * reads every instruction, so a caller checks this before it submits bytes that are not meant as
   * a payment.
   */
  public static boolean isPaymentBy(int member, Bytes instruction) {
    Transfer header = parseHeader(instruction);
    return header == null
        ? LedgerInstruction.tryParse(instruction) != null
        : header.payer().member() == member;
  }

  /** Returns the transfer without its attachment, or null if {@code instruction} is not one. */
  public static @Nullable Transfer parseHeader(Bytes instruction) {
    if (instruction.getLength() < HEADER_BYTES
        || (instruction.getByte(0) != VERSION && instruction.getByte(0) != EXPIRING_VERSION)) {
      return null;
    }
    try {
      return parse(instruction.slice(0, Math.min(instruction.getLength(), EXPIRING_HEADER_BYTES)))
          .withAttachment(Bytes.EMPTY);
    } catch (DecodeException _) {
      return null;
    }
  }

  @Override
  public void encode(Encoder encoder) {
    boolean expires = expiresAtMs != NO_EXPIRY;
    encoder
        .writeByte(expires ? EXPIRING_VERSION : VERSION)
        .write(payer)
        .write(payee)
        .writeLong(amount);
    if (expires) {
      encoder.writeLong(EXPIRY_TAG).writeLong(expiresAtMs);
    }
    encoder.writeFixedBytes(attachment);
  }

  @Override
  public Bytes toBytes() {
    return new Encoder(getHeaderBytes() + attachment.getLength())
        .write(this)
        .toBytes()
        .markForLedger();
  }
}
