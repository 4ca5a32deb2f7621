package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.LedgerEventTypes;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedHead;
import org.zinnia.tierlog.protocol.state.FeedProof;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * The event feeds of a {@link FakeLog}, as the ledger would write them for transfers. Immutable.
 */
final class FakeFeeds {
  /** Includes the first member to join. */
  private static final int MEMBER_COUNT = FakeCluster.MEMBER_COUNT + 1;

  static final FakeFeeds EMPTY =
      new FakeFeeds(
          Collections.nCopies(MEMBER_COUNT, List.of()),
          Collections.nCopies(MEMBER_COUNT, FeedHead.EMPTY));

  // Both are indexed by member.
  private final List<List<FeedBatch>> batches;
  private final List<FeedHead> heads;

  private FakeFeeds(List<List<FeedBatch>> batches, List<FeedHead> heads) {
    this.batches = new ArrayList<>(batches);
    this.heads = new ArrayList<>(heads);
  }

  FakeFeeds appendBlock(List<LogEntry> entries, Outcome outcome, long timestampMs) {
    FakeFeeds next = new FakeFeeds(batches, heads);
    for (int member = 0; member < MEMBER_COUNT; member++) {
      byte[] buffer = new byte[entries.size() * (FeedEvent.MAX_HEADER_BYTES + 1)];
      int byteCount = 0;
      long lastIndex = 0;
      for (LogEntry entry : entries) {
        if (!ExecutedPayment.listPayments(member, entry, outcome, 0).isEmpty()) {
          EventType type =
              outcome.isRejection()
                  ? LedgerEventTypes.TRANSFER_REJECTED
                  : LedgerEventTypes.EXECUTED;
          byte[] payload = outcome.isRejection() ? new byte[] {outcome.getCode()} : new byte[0];
          byteCount =
              FeedEvent.writeEvent(buffer, byteCount, lastIndex, entry.index(), type.id(), payload);
          lastIndex = entry.index();
        }
      }
      if (byteCount > 0) {
        FeedHead head = heads.get(member);
        FeedBatch batch =
            new FeedBatch(
                member,
                timestampMs,
                head.endIndex(),
                lastIndex + 1,
                Bytes.wrap(buffer, 0, byteCount));
        next.batches.set(
            member, Stream.concat(batches.get(member).stream(), Stream.of(batch)).toList());
        next.heads.set(
            member,
            new FeedHead(head.accumulator().appendLeaf(batch.computeLeafHash()), batch.endIndex()));
      }
    }
    return next;
  }

  Hash computeRoot() {
    return Decoder.decodeAll(encodeRows(new Encoder()), StateProof::decode).getRoot();
  }

  /**
   * Proves the batches that {@code cursor} needs, in a state with {@code sibling} left of the rows.
   */
  FeedProof proveBatches(int member, FeedCursor cursor, Hash sibling) {
    StateProof rows =
        Decoder.decodeAll(
            encodeRows(
                new Encoder()
                    .writeByte(StateProof.BRANCH_TAG)
                    .writeByte(StateProof.PRUNED_TAG)
                    .write(sibling)),
            StateProof::decode);
    if (!cursor.precedesHead(heads.get(member))) {
      return new FeedProof(rows, List.of(), null);
    }
    List<FeedBatch> feed = batches.get(member);
    int first = (int) cursor.batch();
    while (feed.get(first).endIndex() <= cursor.firstIndex()) {
      first++;
    }
    MerkleTree tree = new MerkleTree(feed.stream().map(FeedBatch::computeLeafHash).toList());
    return new FeedProof(
        rows,
        feed.subList(first, feed.size()),
        new MerkleRangeProof(tree.proveLeaf(first), tree.proveLeaf(feed.size() - 1)));
  }

  /**
   * A page of totals precedes the feeds, so the rows also prove that the tables between are empty.
   */
  private Bytes encodeRows(Encoder encoder) {
    byte[] totalKey = LongCodec.encodeKey(0);
    RowPage totals = RowPage.createEmpty(RowPage.createStem(LedgerTables.TOTALS, totalKey));
    totals.putValue(RowPage.getSlot(totalKey), new byte[6]);
    totals.freeze();
    encoder
        .writeByte(StateProof.BRANCH_TAG)
        .writeByte(StateProof.LEAF_TAG)
        .writeBytes(totals.toBytes());
    for (int member = 0; member < MEMBER_COUNT; member++) {
      byte[] key = FeedBatch.createAccumulatorKey(member);
      RowPage page = RowPage.createEmpty(RowPage.createStem(FeedBatch.ACCUMULATORS, key));
      page.putValue(RowPage.getSlot(key), heads.get(member).toBytes().toArray());
      page.freeze();
      if (member < MEMBER_COUNT - 1) {
        encoder.writeByte(StateProof.BRANCH_TAG);
      }
      encoder.writeByte(StateProof.LEAF_TAG).writeBytes(page.toBytes());
    }
    return encoder.toBytes();
  }
}
