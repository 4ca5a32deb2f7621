package org.zinnia.tierlog.runtime;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.runtime.state.MerkleState;

/** Collects events by member, and appends them to the feed accumulators in the state. */
final class FeedWriter {
  private static final int INITIAL_BUFFER_BYTES = 512;

  /** Larger buffers are not reused, so a burst does not occupy memory permanently. */
  private static final int MAX_REUSED_BUFFER_BYTES = 128 << 10;

  /** Indexed by member. Null until its first event. */
  private final @Nullable ByteBuffer[] buffers;

  /** For each uncommitted event: its member, and the position of that buffer before it. */
  private int[] undoLog = new int[16];

  private int undoLength;

  FeedWriter(int memberCount) {
    buffers = new ByteBuffer[memberCount];
  }

  void appendEvent(int member, long index, EventType type, byte[] payload) {
    Checks.checkRange("member of an event", member, 0, buffers.length - 1);
    Checks.checkRange("event size in bytes", payload.length, 0, BlockContext.MAX_EVENT_BYTES);
    ByteBuffer buffer = reserveBytes(member, FeedEvent.HEADER_BYTES + payload.length);
    if (undoLength == undoLog.length) {
      undoLog = Arrays.copyOf(undoLog, 2 * undoLength);
    }
    undoLog[undoLength++] = member;
    undoLog[undoLength++] = buffer.position();
    FeedEvent.writeEvent(buffer, index, type.id(), payload);
  }

  private ByteBuffer reserveBytes(int member, int byteCount) {
    ByteBuffer buffer = buffers[member];
    if (buffer == null) {
      buffer = ByteBuffer.allocate(Math.max(INITIAL_BUFFER_BYTES, byteCount));
      buffers[member] = buffer;
    } else if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(2 * (buffer.position() + byteCount)).put(buffer.flip());
      buffers[member] = buffer;
    }
    return buffer;
  }

  void commitEvents() {
    undoLength = 0;
  }

  void rollBackEvents() {
    for (; undoLength > 0; undoLength -= 2) {
      Objects.requireNonNull(buffers[undoLog[undoLength - 2]]).position(undoLog[undoLength - 1]);
    }
  }

  /** Ends the batch of each member that has events, and returns the batches in member order. */
  List<FeedLeaf> flushBatches(long timestampMs, MerkleState state) {
    List<FeedLeaf> leaves = new ArrayList<>();
    for (int member = 0; member < buffers.length; member++) {
      ByteBuffer buffer = buffers[member];
      if (buffer == null || buffer.position() == 0) {
        continue;
      }
      byte[] key = FeedBatch.createAccumulatorKey(member);
      MerkleAccumulator feed =
          FeedBatch.decodeAccumulator(state.getValue(FeedBatch.ACCUMULATORS, key));
      for (int start = 0; start < buffer.position(); ) {
        int end = findBatchEnd(buffer, start);
        byte[] events = new byte[end - start];
        buffer.get(start, events);
        FeedBatch batch = new FeedBatch(member, timestampMs, Bytes.wrap(events));
        leaves.add(new FeedLeaf(feed, batch, batch.computeLeafHash()));
        feed = feed.appendLeaf(leaves.getLast().hash());
        start = end;
      }
      state.replaceValue(FeedBatch.ACCUMULATORS, key, feed.toBytes().toArray());
      buffers[member] = buffer.capacity() <= MAX_REUSED_BUFFER_BYTES ? buffer.clear() : null;
    }
    return leaves;
  }

  /** Returns the end of the last event that fits into a batch from the offset {@code start}. */
  private static int findBatchEnd(ByteBuffer buffer, int start) {
    if (buffer.position() - start <= FeedBatch.MAX_BYTES) {
      return buffer.position();
    }
    int end = start;
    while (FeedEvent.readEndOffset(buffer, end) - start <= FeedBatch.MAX_BYTES) {
      end = FeedEvent.readEndOffset(buffer, end);
    }
    return end;
  }
}
