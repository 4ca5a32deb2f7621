package org.zinnia.tierlog.storage;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Describes the synced outcomes of one span. It needs neither the log nor the execution snapshot,
 * so the outcomes outlive damage to both.
 *
 * @param baseLogSize the log index of the first outcome
 * @param lostLeaves leaf {@code i} has no outcomes if this set contains {@code i + 1}
 * @param mergedHeight the later spans whose base is at most this high have their outcomes and
 *     snapshot here too
 */
record OutcomeCheckpoint(
    long baseHeight,
    long baseLogSize,
    MerkleAccumulator baseAccumulator,
    MerkleAccumulator accumulator,
    long dataBytes,
    HeightRanges lostLeaves,
    long mergedHeight)
    implements Encodable {
  /** The two copies, in the order in which they are written. */
  static final List<String> FILE_NAMES =
      List.of("outcomes-checkpoint", "outcomes-spare-checkpoint");

  static OutcomeCheckpoint create(SpanBase base, MerkleAccumulator accumulator, long dataBytes) {
    return new OutcomeCheckpoint(
        base.height(),
        base.entry().logSize(),
        base.outcomeAccumulator(),
        accumulator,
        dataBytes,
        new HeightRanges(),
        0);
  }

  static OutcomeCheckpoint decode(Decoder in) {
    // A checkpoint of release 0.3.0 lacks the last field.
    return new OutcomeCheckpoint(
        in.readLong(),
        in.readLong(),
        MerkleAccumulator.decode(in),
        MerkleAccumulator.decode(in),
        in.readLong(),
        decodeRanges(in),
        in.hasRemaining() ? in.readLong() : 0);
  }

  private static HeightRanges decodeRanges(Decoder in) {
    HeightRanges ranges = new HeightRanges();
    ranges.decodeRanges(in);
    return ranges;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(baseHeight)
        .writeLong(baseLogSize)
        .write(baseAccumulator)
        .write(accumulator)
        .writeLong(dataBytes)
        .write(lostLeaves)
        .writeLong(mergedHeight);
  }
}
