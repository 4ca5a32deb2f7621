package org.zinnia.tierlog.protocol.state;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * A member's row of {@link FeedBatch#ACCUMULATORS}.
 *
 * @param endIndex that of the last batch, or 0
 */
public record FeedHead(MerkleAccumulator accumulator, long endIndex) implements Encodable {
  public static final FeedHead EMPTY = new FeedHead(MerkleAccumulator.EMPTY, 0);

  /** {@code value} is null if the member has no row. */
  public static FeedHead parseRow(byte @Nullable [] value) {
    return value == null
        ? EMPTY
        : Decoder.decodeAll(
            Bytes.wrap(value), in -> new FeedHead(MerkleAccumulator.decode(in), in.readLong()));
  }

  public long getBatchCount() {
    return accumulator.leafCount();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(accumulator).writeLong(endIndex);
  }
}
