package org.zinnia.tierlog.protocol.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.LeafKind;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The events of one block, or of one change of the configuration, for one member.
 *
 * <p>A member's batches are the leaves of its own {@link MerkleAccumulator}, which is a row of the
 * certified state. Consecutive leaf indexes up to the certified leaf count therefore prove that no
 * event is missing, at a cost that does not depend on other members' traffic.
 *
 * <p>The <em>position</em> of an event is the index of its instruction, or for a hook that of the
 * log's next instruction. Positions never decrease, so the two indexes prove where a feed continues
 * from any log index, without an earlier batch.
 *
 * @param previousEndIndex the {@code endIndex} of the member's previous batch, or 0
 * @param endIndex 1 above the position of the last event, which every event of a hook shares
 * @param encodedEvents the concatenated {@link FeedEvent}s
 */
public record FeedBatch(
    int member, long timestampMs, long previousEndIndex, long endIndex, Bytes encodedEvents)
    implements Encodable {
  /** The limit on {@code encodedEvents}. A block with more has several batches for the member. */
  public static final int MAX_BYTES = 256 << 10;

  /** The encoded size without {@code encodedEvents}. */
  public static final int HEADER_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

  /** Each member's {@link FeedHead}. A member without events has no row. */
  public static final Table ACCUMULATORS = new Table(Schema.MAX_ID + 2, "feeds", Integer.BYTES + 1);

  /** The constant last byte gives each accumulator a page of its own. */
  public static byte[] createAccumulatorKey(int member) {
    return ByteBuffer.allocate(ACCUMULATORS.keyBytes()).putInt(member).array();
  }

  public static Query selectAccumulator(int member) {
    return Query.selectKey(ACCUMULATORS, createAccumulatorKey(member));
  }

  public static FeedBatch decode(Decoder decoder) {
    return new FeedBatch(
        decoder.readInt(),
        decoder.readLong(),
        decoder.readLong(),
        decoder.readLong(),
        decoder.readBytes(MAX_BYTES));
  }

  public List<FeedEvent> decodeEvents() {
    List<FeedEvent> events = new ArrayList<>();
    long lastIndex = 0;
    for (Decoder decoder = new Decoder(encodedEvents); decoder.hasRemaining(); ) {
      events.add(FeedEvent.decode(decoder, lastIndex));
      lastIndex = Math.max(lastIndex, events.getLast().index());
    }
    return events;
  }

  public long getPosition(FeedEvent event) {
    return event.index() == FeedEvent.NO_INDEX ? endIndex - 1 : event.index();
  }

  public Hash computeLeafHash() {
    return LeafKind.FEED_BATCH.hashLeaf(toBytes());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeInt(member)
        .writeLong(timestampMs)
        .writeLong(previousEndIndex)
        .writeLong(endIndex)
        .writeBytes(encodedEvents);
  }
}
