package org.zinnia.tierlog.cli;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.core.audit.BlockSource;
import org.zinnia.tierlog.core.audit.OrderedBlock;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.api.ReadBlocksRequest;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse.BlockPart;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Downloads one replica's blocks, up to the height that it reports in its first answer. */
final class ReplicaBlockSource implements BlockSource {
  private static final long TIMEOUT_MS = 60_000;

  /** Far above what a valid cut orders, and a bound on what a faulty replica can make this hold. */
  private static final long MAX_BLOCK_BYTES = 1L << 30;

  private final TierlogClient client;
  private final int replica;
  private final Deque<BlockPart> parts = new ArrayDeque<>();
  private long nextHeight;
  private long lastHeight = Long.MAX_VALUE;

  ReplicaBlockSource(TierlogClient client, int replica, long firstHeight) {
    this.nextHeight = firstHeight;
    this.client = client;
    this.replica = replica;
  }

  @Override
  public @Nullable OrderedBlock readNextBlock() {
    if (nextHeight > lastHeight) {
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
