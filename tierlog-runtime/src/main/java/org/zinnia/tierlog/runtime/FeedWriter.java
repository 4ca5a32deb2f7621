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
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedEvent;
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
  List<FeedBatch> flushBatches(long timestampMs, MerkleState state) {
    List<FeedBatch> batches = new ArrayList<>();
    for (int member = 0; member < buffers.length; member++) {
      ByteBuffer buffer = buffers[member];
      if (buffer != null && buffer.position() > 0) {
        byte[] events = new byte[buffer.position()];
        buffer.get(0, events).clear();
        buffers[member] = buffer.capacity() <= MAX_REUSED_BUFFER_BYTES ? buffer : null;
        batches.add(new FeedBatch(member, timestampMs, Bytes.wrap(events)));
        appendBatch(batches.getLast(), state);
      }
    }
    return batches;
  }

  private static void appendBatch(FeedBatch batch, MerkleState state) {
    byte[] key = FeedBatch.createAccumulatorKey(batch.member());
    byte[] value = state.getValue(FeedBatch.ACCUMULATORS, key);
    MerkleAccumulator previous =
        value == null
            ? MerkleAccumulator.EMPTY
            : Decoder.decodeAll(Bytes.wrap(value), MerkleAccumulator::decode);
    MerkleAccumulator next = previous.appendLeaf(batch.computeLeafHash());
    state.replaceValue(FeedBatch.ACCUMULATORS, key, next.toBytes().toArray());
  }
}
