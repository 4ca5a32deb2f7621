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
 * @param amount in minor units
 * @param attachment opaque to the ledger, such as an ISO 20022 message
 */
public record Transfer(AccountId payer, AccountId payee, long amount, Bytes attachment)
    implements Encodable {
  public static final int VERSION = 1;
  public static final int PAYER_MEMBER_OFFSET = 1;
  public static final int PAYER_INDEX_OFFSET = 5;
  public static final int PAYEE_MEMBER_OFFSET = 9;
  public static final int PAYEE_INDEX_OFFSET = 13;
  public static final int AMOUNT_OFFSET = 17;
  public static final int HEADER_BYTES = 25;
  public static final int MAX_ATTACHMENT_BYTES = Limits.MAX_INSTRUCTION_BYTES - HEADER_BYTES;

  public Transfer {
    Checks.checkRange("amount", amount, 1, Long.MAX_VALUE);
    Checks.checkRange("attachment size in bytes", attachment.getLength(), 0, MAX_ATTACHMENT_BYTES);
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
          Checks.checkRange("transfer version", decoder.readByte(), VERSION, VERSION);
          return new Transfer(
              AccountId.decode(decoder),
              AccountId.decode(decoder),
              decoder.readLong(),
              decoder.readFixedBytes(instruction.getLength() - HEADER_BYTES));
        });
  }

  /**
   * Returns whether {@code instruction} could move money if {@code member} signed it. The ledger
   * reads every instruction, so a caller checks this before it submits bytes that are not meant as
   * a payment.
   */
  public static boolean isPaymentBy(int member, Bytes instruction) {
    Transfer header = parseHeader(instruction);
    return header != null && header.payer().member() == member;
  }

  /** Returns the transfer without its attachment, or null if {@code instruction} is not one. */
  public static @Nullable Transfer parseHeader(Bytes instruction) {
    if (instruction.getLength() < HEADER_BYTES || instruction.getByte(0) != VERSION) {
      return null;
    }
    try {
      return parse(instruction.slice(0, HEADER_BYTES));
    } catch (DecodeException _) {
      return null;
    }
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeByte(VERSION)
        .write(payer)
        .write(payee)
        .writeLong(amount)
        .writeFixedBytes(attachment);
  }

  @Override
  public Bytes toBytes() {
    return new Encoder(HEADER_BYTES + attachment.getLength()).write(this).toBytes();
  }
}
