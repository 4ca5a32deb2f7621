package org.zinnia.tierlog.core.message;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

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
  record StateRequest(long height, long offset, int length) implements Request {
    public static final int MAX_LENGTH = 2 << 20;

    public StateRequest {
      Checks.checkRange("offset", offset, 0, Limits.MAX_COUNTER);
      Checks.checkRange("length", length, 1, MAX_LENGTH);
    }
  }

  /** Answers {@code request}, with no bytes if the sender no longer has that state. */
  record StateRange(StateRequest request, Bytes bytes) implements SyncMessage {}

  /** Asks for the committed blocks above {@code height}, as soon as the receiver has one. */
  record FollowRequest(long height) implements Request {
    public FollowRequest {
      Checks.checkRange("height", height, 0, Limits.MAX_COUNTER);
    }
  }

  /**
   * Answers a {@link FollowRequest}.
   *
   * @param tipCertificate certifies the last block itself, so that a recovery plan can start there
   */
  record FollowResponse(Blocks blocks, @Nullable QuorumCertificate tipCertificate)
      implements SyncMessage {}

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

  /**
   * Asks for the runs, from {@code firstRun} on, of the first block from {@code height} on whose
   * commit record the receiver has.
   */
  record RunsRequest(long height, int firstRun) implements Request {
    public RunsRequest {
      Checks.checkRange("height", height, 1, Limits.MAX_COUNTER);
      Checks.checkRange("firstRun", firstRun, 0, Runs.MAX_BLOCK_RUNS);
    }
  }

  /**
   * Answers {@code request}.
   *
   * @param height that of the block, or 0 if the sender has none
   * @param leafCount the number of non-empty blocks up to it, or 0 if the sender does not know that
   * @param runCount the number of runs in the whole block
   * @param batches those of the block that the sender has
   */
  record Runs(
      RunsRequest request,
      long height,
      long leafCount,
      boolean hasAllBatches,
      int runCount,
      List<OfferedRun> runs,
      List<ProposalRef> batches)
      implements SyncMessage {
    public static final int MAX_RUNS = 1 << 11;
    public static final int MAX_BLOCK_RUNS = 1 << 20;
    public static final int MAX_BATCHES = 1 << 16;

    public Runs {
      Checks.checkRange("height", height, height == 0 ? 0 : request.height(), Limits.MAX_COUNTER);
      Checks.checkRange("leafCount", leafCount, 0, height);
      Checks.checkRange("runCount", runCount, 0, MAX_BLOCK_RUNS);
    }
  }

  /** Asks for the batch that holds run {@code runIndex} of the block at {@code height}. */
  record RunBatchRequest(long height, int runIndex) implements Request {
    public RunBatchRequest {
      Checks.checkRange("height", height, 1, Limits.MAX_COUNTER);
      Checks.checkRange("runIndex", runIndex, 0, Runs.MAX_BLOCK_RUNS - 1);
    }
  }

  /** Asks for one of the batches that {@link Runs} has listed for the block at {@code height}. */
  record ListedBatchRequest(long height, ProposalRef batch) implements Request {
    public ListedBatchRequest {
      Checks.checkRange("height", height, 1, Limits.MAX_COUNTER);
    }
  }

  /**
   * Asks for the outcome codes, from {@code offset} on, of a leaf that is too large for {@link
   * Leaves}.
   */
  record CodesRequest(long leafIndex, int offset) implements Request {
    public CodesRequest {
      Checks.checkRange("leafIndex", leafIndex, 0, Limits.MAX_COUNTER);
      Checks.checkRange("offset", offset, 0, Integer.MAX_VALUE);
    }
  }

  /** Answers {@code request} with as many codes as a message holds. */
  record Codes(CodesRequest request, Bytes codes) implements SyncMessage {
    public static final int MAX_LENGTH = Limits.MAX_BATCH_BYTES;
  }

  /** Asks which intact batches the receiver has whose commit records may be lost. */
  record OrphansRequest() implements Request {}

  /**
   * Answers an {@link OrphansRequest}. A {@link ListedBatchRequest} of any height gets each batch.
   */
  record Orphans(List<ProposalRef> batches) implements SyncMessage {}

  /**
   * Asks for the receiver's horizon if {@code height} is 0, and otherwise for a page of the state
   * there.
   *
   * @param cursor that of the page, or else the lowest block that the sender lacks
   */
  record BaseRequest(long height, long cursor) implements Request {}

  /**
   * Answers {@code request} with what it asks for, if the sender has that.
   *
   * @param nextHeight if the request is for the horizon: the sender's first block from the
   *     request's cursor on, or {@link Long#MAX_VALUE}
   */
  record BaseAnswer(
      BaseRequest request, @Nullable Horizon horizon, long nextHeight, @Nullable BasePage page)
      implements SyncMessage {}

  /**
   * Asks for a member's event batches from {@code firstBatch} to {@code endBatch}, exclusive, in
   * its feed of {@code feedSize} batches.
   */
  record EventsRequest(int member, long firstBatch, long endBatch, long feedSize)
      implements Request {
    public EventsRequest {
      Checks.checkRange("member", member, 0, Integer.MAX_VALUE);
      Checks.checkRange("feedSize", feedSize, 1, Limits.MAX_COUNTER);
      Checks.checkRange("firstBatch", firstBatch, 0, feedSize - 1);
      Checks.checkRange("endBatch", endBatch, firstBatch + 1, feedSize);
    }
  }

  /**
   * Answers {@code request} with a prefix of its batches.
   *
   * @param proof absent if there is no batch
   * @param nextBatch the first batch from the requested one on that the sender has, or {@link
   *     Long#MAX_VALUE}. It is the requested one also if the sender cannot prove that.
   */
  record Events(
      EventsRequest request,
      List<FeedBatch> batches,
      @Nullable MerkleRangeProof proof,
      long nextBatch)
      implements SyncMessage {
    /** Returns the batches if they are requested leaves of {@code feed}, and otherwise none. */
    public List<FeedLeaf> verifyLeaves(MerkleAccumulator feed) {
      List<Hash> hashes = batches.stream().map(FeedBatch::computeLeafHash).toList();
      if (proof == null
          || proof.first().index() != request.firstBatch()
          || proof.last().index() >= request.endBatch()
          || proof.first().leafCount() != feed.leafCount()
          || proof.getLength() != batches.size()
          || !proof.computeRoot(hashes).equals(feed.computeRoot())) {
        return List.of();
      }
      List<FeedLeaf> leaves = new ArrayList<>();
      MerkleAccumulator previous = proof.first().getPreviousAccumulator();
      for (int index = 0; index < hashes.size(); index++) {
        leaves.add(new FeedLeaf(previous, batches.get(index), hashes.get(index)));
        previous = previous.appendLeaf(hashes.get(index));
      }
      return leaves;
    }
  }

  /** A run, and whether the sender has the batch with its bundle. */
  record OfferedRun(Run run, boolean hasBatch) {}

  /** The accumulators that have one leaf for each non-empty block. */
  enum LeafType {
    LOG,
    OUTCOMES
  }

  /**
   * Asks for the leaves from {@code firstIndex} to {@code endIndex}, exclusive, of the accumulator
   * that has {@code leafCount} leaves.
   */
  record LeavesRequest(LeafType type, long firstIndex, long endIndex, long leafCount)
      implements Request {
    public static final int MAX_LEAVES = 1 << 14;

    public LeavesRequest {
      Checks.checkRange("leafCount", leafCount, 1, Limits.MAX_COUNTER);
      Checks.checkRange("firstIndex", firstIndex, 0, leafCount - 1);
      Checks.checkRange(
          "endIndex", endIndex, firstIndex + 1, Math.min(leafCount, firstIndex + MAX_LEAVES));
    }
  }

  /**
   * Answers {@code request} with a prefix of its leaves. Those of the log have only their hashes.
   *
   * @param proof absent if there is no leaf
   * @param nextOutcomesIndex the first leaf after these whose outcomes the sender has, or {@link
   *     Long#MAX_VALUE}. It is the requested leaf if that comes without its outcomes because they
   *     need {@link Codes}.
   */
  record Leaves(
      LeavesRequest request,
      List<OutcomeLeaf> leaves,
      @Nullable MerkleRangeProof proof,
      long nextOutcomesIndex)
      implements SyncMessage {
    public List<Hash> listHashes() {
      return leaves.stream().map(OutcomeLeaf::hash).toList();
    }

    /** Returns whether these are requested leaves of {@code accumulator}. */
    public boolean isProvenBy(MerkleAccumulator accumulator) {
      return proof != null
          && proof.first().index() == request.firstIndex()
          && proof.last().index() < request.endIndex()
          && proof.first().leafCount() == accumulator.leafCount()
          && proof.getLength() == leaves.size()
          && proof.computeRoot(listHashes()).equals(accumulator.computeRoot());
    }
  }

  @Override
  default void encode(Encoder encoder) {
    SyncMessageCodec.encode(this, encoder);
  }
}
