package org.zinnia.tierlog.server.api;

import com.google.protobuf.UnsafeByteOperations;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.OrderedBlock;
import org.zinnia.tierlog.execution.query.ProofBuilder;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse.BlockPart;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Reads whole blocks with their batches for an audit, in responses of bounded size. */
record BlockPages(LogStore log) {
  /** Returns the blocks from {@code firstHeight} up to {@code lastHeight} at most. */
  ReadBlocksResponse readPage(long firstHeight, int skippedCount, long lastHeight) {
    ReadBlocksResponse.Builder response =
        ReadBlocksResponse.newBuilder().setCommittedHeight(lastHeight);
    long byteCount = 0;
    for (long height = firstHeight;
        height <= lastHeight && byteCount < ProofBuilder.RANGE_BYTES;
        height++) {
      CommittedBlock block = log.readBlock(height);
      BlockPart.Builder part = BlockPart.newBuilder();
      int index = height == firstHeight ? skippedCount : 0;
      for (; index < block.batches().size() && byteCount < ProofBuilder.RANGE_BYTES; index++) {
        Bytes batch =
            OrderedBlock.encodeBatch(log.readBatch(block.batches().get(index).position()));
        part.addBatches(UnsafeByteOperations.unsafeWrap(batch.asByteBuffer()));
        byteCount += batch.getLength();
      }
      if (index >= block.batches().size()) {
        Bytes encoding = OrderedBlock.encodeBlock(block);
        part.setBlock(UnsafeByteOperations.unsafeWrap(encoding.asByteBuffer()));
        byteCount += encoding.getLength();
      }
      response.addParts(part);
    }
    return response.build();
  }
}
