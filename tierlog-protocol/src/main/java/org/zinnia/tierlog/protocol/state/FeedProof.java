package org.zinnia.tierlog.protocol.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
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
   * Returns the batches from {@code firstBatch} on: at least one, unless the feed ends before it.
   *
   * @throws InvalidProofException unless this proves them in the state with {@code
   *     applicationDigest}
   */
  public EventPage verifyBatches(int member, long firstBatch, Hash applicationDigest) {
    MerkleAccumulator feed = verifyAccumulator(member, applicationDigest);
    InvalidProofException.checkProof(
        range == null
            ? batches.isEmpty() && firstBatch >= feed.leafCount()
            : range.first().index() == firstBatch
                && range.first().leafCount() == feed.leafCount()
                && range.getLength() == batches.size()
                && range
                    .computeRoot(batches.stream().map(FeedBatch::computeLeafHash).toList())
                    .equals(feed.computeRoot()),
        "the events are not those of member %d from batch %d of %d",
        member,
        firstBatch,
        feed.leafCount());
    return new EventPage(firstBatch, batches, feed.leafCount());
  }

  /** Returns the size of the feed, for a proof without batches. */
  public long verifyBatchCount(int member, Hash applicationDigest) {
    return verifyAccumulator(member, applicationDigest).leafCount();
  }

  private MerkleAccumulator verifyAccumulator(int member, Hash applicationDigest) {
    List<Row> rows =
        accumulator.verifyAllRows(FeedBatch.selectAccumulator(member), applicationDigest);
    return FeedHead.parseRow(rows.isEmpty() ? null : rows.getFirst().getValue()).accumulator();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(accumulator).writeList(batches).writeOptional(range);
  }
}
