package org.zinnia.tierlog.core.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * A message of snapshot transfer or of backfill. These belong to no epoch, and an answer proves
 * itself against what its receiver already trusts.
 */
public sealed interface SyncMessage extends Encodable {
  /** A message that is answered from the store. */
  sealed interface Request extends SyncMessage {}

  /**
   * Asks for a certified state.
   *
   * @param epoch the first epoch whose boundary the requester lacks
   * @param minHeight the lowest height that is worth a transfer
   */
  record SnapshotRequest(long epoch, long minHeight) implements Request {
    public SnapshotRequest {
      Checks.checkRange("epoch", epoch, 0, Limits.MAX_COUNTER);
    }
  }

  /**
   * Answers a {@link SnapshotRequest}. It is empty if the sender has no such state.
   *
   * @param boundaries those from the requested epoch up to that of the manifest's certificate
   * @param manifest absent if further boundaries follow these
   */
  record SnapshotOffer(List<OrderCertificate> boundaries, @Nullable SnapshotManifest manifest)
      implements SyncMessage {
    public static final int MAX_BOUNDARIES = 64;
    public static final SnapshotOffer EMPTY = new SnapshotOffer(List.of(), null);
  }

  /** Asks for a range of the encoded state that was offered for {@code height}. */
  record StateRequest(long height, int offset, int length) implements Request {
    public static final int MAX_LENGTH = 2 << 20;

    public StateRequest {
      Checks.checkRange("offset", offset, 0, Integer.MAX_VALUE);
      Checks.checkRange("length", length, 1, MAX_LENGTH);
    }
  }

  /** Answers {@code request}, with no bytes if the sender no longer has that state. */
  record StateRange(StateRequest request, Bytes bytes) implements SyncMessage {}

  /** Asks for the committed blocks above {@code height}, within one epoch. */
  record BlocksRequest(long height) implements Request {
    public BlocksRequest {
      Checks.checkRange("height", height, 0, Limits.MAX_COUNTER);
    }
  }

  /**
   * Answers a {@link BlocksRequest}, with no blocks if the sender lacks them.
   *
   * @param certificate commits the last block; absent if the sender has none for any of them
   */
  record Blocks(long height, List<Proposal> blocks, @Nullable QuorumCertificate certificate)
      implements SyncMessage {
    public Blocks {
      Checks.checkRange("height", height, 0, Limits.MAX_COUNTER);
    }
  }

  /**
   * Asks for the batches that the blocks from {@code firstHeight} to {@code lastHeight} order. Each
   * block's batches come in reverse order, so that a trusted hash names each one when it arrives.
   *
   * @param skippedCount how many batches of the first block the requester has
   * @param firstBatch the batch that follows those. A source that has lost the block sends it
   *     alone.
   */
  record BatchesRequest(long firstHeight, int skippedCount, ProposalRef firstBatch, long lastHeight)
      implements Request {
    public static final int MAX_BLOCKS = 256;

    public BatchesRequest {
      Checks.checkRange("firstHeight", firstHeight, 1, Limits.MAX_COUNTER);
      Checks.checkRange("skippedCount", skippedCount, 0, Integer.MAX_VALUE);
      Checks.checkRange("lastHeight", lastHeight, firstHeight, firstHeight + MAX_BLOCKS - 1);
    }
  }

  /** One batch of the answer to a {@link BatchesRequest}. */
  record OrderedBatch(Proposal proposal, Bytes body) implements SyncMessage {}

  /**
   * What {@link MessageReader} makes of an {@link OrderedBatch} that matches its digest. A quorum
   * has checked the signatures of an ordered batch, so they are not checked again.
   */
  record HashedBatch(OrderedBatch batch, List<HashedBundle> bundles) implements SyncMessage {}

  /** A bundle of a {@link HashedBatch}, with the size of its encoding. */
  record HashedBundle(BundleHeader header, int byteCount) {}

  /** Follows the last batch, if any, that answers {@code request}. */
  record BatchesEnd(BatchesRequest request) implements SyncMessage {}

  /** Asks for a start of a span between two heights. A peer that knows none does not answer. */
  record SpanStartRequest(long baseHeight, long endHeight) implements Request {}

  /** Answers {@code request} with an encoded {@code SpanStart}, which does not prove itself. */
  record SpanStartOffer(SpanStartRequest request, Bytes encodedStart) implements SyncMessage {
    public static final int MAX_LENGTH = Limits.MAX_BATCH_BYTES;
  }

  @Override
  default void encode(Encoder encoder) {
    SyncMessageCodec.encode(this, encoder);
  }
}
