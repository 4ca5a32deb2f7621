package org.zinnia.tierlog.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.core.port.BlockSource;
import org.zinnia.tierlog.core.port.OrderedBlock;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.api.ReadBlocksRequest;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse.BlockPart;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Downloads one replica's blocks, up to the first height of at least {@code minHeight} that it
 * reports, or else to its end.
 */
final class ReplicaBlockSource implements BlockSource {
  private static final long TIMEOUT_MS = 60_000;
  private static final int MAX_LAG_S = 10;

  /** Far above what a valid cut orders, and a bound on what a faulty replica can make this hold. */
  private static final long MAX_BLOCK_BYTES = 1L << 30;

  private final TierlogClient client;
  private final int replica;
  private final ReplicaBaseSource base;
  private final long minHeight;
  private final Deque<BlockPart> parts = new ArrayDeque<>();
  private long nextHeight;
  private long lastHeight = Long.MAX_VALUE;

  ReplicaBlockSource(ReplicaBaseSource base, long firstHeight, long minHeight) {
    this.minHeight = minHeight;
    this.nextHeight = firstHeight;
    this.base = base;
    this.client = base.client();
    this.replica = base.replica();
  }

  @Override
  public @Nullable OrderedBlock readNextBlock() {
    if (nextHeight > lastHeight && !awaitMinHeight()) {
      return null;
    }
    List<Bytes> batches = new ArrayList<>();
    long byteCount = 0;
    while (true) {
      BlockPart part = takePart(batches.size());
      part.getBatchesList().forEach(batch -> batches.add(Bytes.wrap(batch.toByteArray())));
      byteCount += part.getSerializedSize();
      if (!part.getBlock().isEmpty()) {
        nextHeight++;
        return new OrderedBlock(
            WireBytes.decodeField(part.getBlock(), OrderedBlock::decodeBlock), batches);
      }
      Checks.checkState(
          part.getBatchesCount() > 0 && byteCount <= MAX_BLOCK_BYTES,
          "replica %d does not complete block %d",
          replica,
          nextHeight);
    }
  }

  /** Lets a replica that lags a little catch up. Returns whether there are more blocks to read. */
  private boolean awaitMinHeight() {
    for (int attempt = 0; lastHeight < minHeight && attempt < MAX_LAG_S; attempt++) {
      ByteString checkpoint = client.fetchReplicaStatus(replica, TIMEOUT_MS).join().getCheckpoint();
      long height = WireBytes.decodeField(checkpoint, Checkpoint::decode).height();
      if (height >= minHeight) {
        lastHeight = height;
        return true;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
    return false;
  }

  private BlockPart takePart(int skippedCount) {
    if (parts.isEmpty()) {
      ReadBlocksRequest request =
          ReadBlocksRequest.newBuilder()
              .setFirstHeight(nextHeight)
              .setSkippedBatchCount(skippedCount)
              .build();
      ReadBlocksResponse response;
      try {
        response = client.fetchReplicaBlocks(replica, request, TIMEOUT_MS).join();
      } catch (CompletionException e) {
        base.checkNotPruned(nextHeight);
        throw new IllegalStateException(
            "replica %d did not supply block %d: %s"
                .formatted(replica, nextHeight, ErrorReporter.findRootCause(e).getMessage()),
            e);
      }
      Checks.checkState(
          response.getPartsCount() > 0, "replica %d did not supply block %d", replica, nextHeight);
      lastHeight = Math.min(lastHeight, response.getCommittedHeight());
      parts.addAll(response.getPartsList());
    }
    return parts.removeFirst();
  }
}
