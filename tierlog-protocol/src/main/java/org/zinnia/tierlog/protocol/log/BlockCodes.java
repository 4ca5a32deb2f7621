package org.zinnia.tierlog.protocol.log;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.LeafKind;

/**
 * The outcomes of one non-empty block: a leaf under {@link StateSummary#outcomeRoot}. The leaf
 * names its log indexes, so a verifier need not trust its position in the accumulator.
 *
 * @param firstIndex the log index of the block's first instruction
 * @param codes one byte for each instruction of the block
 */
public record BlockCodes(long firstIndex, Bytes codes) implements Encodable {
  public BlockCodes {
    Checks.checkRange("firstIndex", firstIndex, 0, Limits.MAX_COUNTER);
    Checks.checkRange("outcome count", codes.getLength(), 1, Integer.MAX_VALUE);
  }

  public static BlockCodes decode(Decoder decoder) {
    return new BlockCodes(decoder.readLong(), decoder.readBytes(Integer.MAX_VALUE));
  }

  /** Returns the log index that follows the block. */
  public long getEndIndex() {
    return firstIndex + codes.getLength();
  }

  public boolean containsIndex(long index) {
    return index >= firstIndex && index < getEndIndex();
  }

  public int getCode(long index) {
    Checks.checkRange("index", index, firstIndex, getEndIndex() - 1);
    return Byte.toUnsignedInt(codes.getByte((int) (index - firstIndex)));
  }

  public Hash computeLeafHash() {
    return LeafKind.OUTCOMES.hashLeaf(toBytes());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeLong(firstIndex).writeBytes(codes);
  }
}
