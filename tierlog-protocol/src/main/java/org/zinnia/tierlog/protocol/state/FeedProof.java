package org.zinnia.tierlog.protocol.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;

/**
 * Leads from consecutive batches of a member's feed to an application digest.
 *
 * @param accumulator proves the member's row of {@link FeedBatch#ACCUMULATORS}, or its absence
 * @param range null if there are no batches
 */
public record FeedProof(
    StateProof accumulator, List<FeedBatch> batches, @Nullable MerkleRangeProof range)
    implements Encodable {
  public static final int MAX_BATCHES = 1024;

  public static FeedProof decode(Decoder decoder) {
    return new FeedProof(
        StateProof.decode(decoder),
        decoder.readList(MAX_BATCHES, FeedBatch::decode),
        decoder.readOptional(MerkleRangeProof::decode));
  }

  /**
   * Returns consecutive batches before which {@code cursor} selects no event: at least one, unless
   * the feed ends before the cursor.
   *
   * @throws InvalidProofException unless this proves them in the state with {@code
   *     applicationDigest}
   */
  public EventPage verifyBatches(int member, FeedCursor cursor, Hash applicationDigest) {
    FeedHead head = verifyHead(member, applicationDigest);
    long batchCount = head.getBatchCount();
    long firstBatch = range == null ? Math.max(cursor.batch(), batchCount) : range.first().index();
    InvalidProofException.checkProof(
        range == null
            ? batches.isEmpty() && !cursor.precedesHead(head)
            : range.getLength() == batches.size()
                && (firstBatch == cursor.batch()
                    || (firstBatch > cursor.batch()
                        && batches.getFirst().previousEndIndex() <= cursor.firstIndex()))
                && range.first().leafCount() == batchCount
                && range
                    .computeRoot(batches.stream().map(FeedBatch::computeLeafHash).toList())
                    .equals(head.accumulator().computeRoot()),
        "the events are not those of member %d from cursor %s, in a feed of %d batches",
        member,
        cursor,
        batchCount);
    return new EventPage(firstBatch, batches, batchCount, head.endIndex());
  }

  /** Returns where the feed ends, without checking the batches. */
  public FeedHead verifyHead(int member, Hash applicationDigest) {
    List<Row> rows =
        accumulator.verifyAllRows(FeedBatch.selectAccumulator(member), applicationDigest);
    return FeedHead.parseRow(rows.isEmpty() ? null : rows.getFirst().getValue());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(accumulator).writeList(batches).writeOptional(range);
  }
}
