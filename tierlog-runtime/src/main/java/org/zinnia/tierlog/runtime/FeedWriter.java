package org.zinnia.tierlog.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedHead;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.runtime.state.MerkleState;

/** Collects events by member, and appends them to the feed accumulators in the state. */
final class FeedWriter {
  private static final int INITIAL_BUFFER_BYTES = 512;
  private static final byte[] NO_BYTES = new byte[0];

  /** Larger buffers are not reused, so a burst does not occupy memory permanently. */
  private static final int MAX_REUSED_BUFFER_BYTES = 64 << 10;

  /** An event of the current transaction. Instances are reused. */
  private static final class PendingEvent {
    int member;
    long index;
    int typeId;
    byte[] payload = NO_BYTES;
  }

  /** {@code lastIndex} is the index of the last event, or {@link FeedEvent#NO_INDEX}. */
  private record EncodedEvents(Bytes bytes, long lastIndex) {}

  /** One member's committed events of the current block. */
  private static final class MemberEvents {
    final List<EncodedEvents> batches = new ArrayList<>();
    byte[] buffer = NO_BYTES;
    int byteCount;
    long lastIndex;
    long lastEventIndex;

    void appendEvent(long index, int typeId, byte[] payload) {
      int maxBytes = FeedEvent.MAX_HEADER_BYTES + payload.length;
      if (byteCount + maxBytes > FeedBatch.MAX_BYTES) {
        endBatch();
      }
      if (byteCount + maxBytes > buffer.length) {
        buffer = Arrays.copyOf(buffer, Math.max(INITIAL_BUFFER_BYTES, 2 * (byteCount + maxBytes)));
      }
      byteCount = FeedEvent.writeEvent(buffer, byteCount, lastIndex, index, typeId, payload);
      lastIndex = Math.max(lastIndex, index);
      lastEventIndex = index;
    }

    void endBatch() {
      batches.add(new EncodedEvents(Bytes.wrap(Arrays.copyOf(buffer, byteCount)), lastEventIndex));
      buffer = buffer.length <= MAX_REUSED_BUFFER_BYTES ? buffer : NO_BYTES;
      byteCount = 0;
      lastIndex = 0;
    }
  }

  private final MemberEvents[] eventsByMember;
  private final List<PendingEvent> pendingEvents = new ArrayList<>();
  private int pendingCount;

  FeedWriter(int memberCount) {
    eventsByMember =
        Stream.generate(MemberEvents::new).limit(memberCount).toArray(MemberEvents[]::new);
  }

  void appendEvent(int member, long index, EventType type, byte[] payload) {
    Checks.checkRange("member of an event", member, 0, eventsByMember.length - 1);
    Checks.checkRange("event size in bytes", payload.length, 0, BlockContext.MAX_EVENT_BYTES);
    if (pendingCount == pendingEvents.size()) {
      pendingEvents.add(new PendingEvent());
    }
    PendingEvent event = pendingEvents.get(pendingCount++);
    event.member = member;
    event.index = index;
    event.typeId = type.id();
    event.payload = payload.length == 0 ? NO_BYTES : payload.clone();
  }

  void commitEvents() {
    for (int position = 0; position < pendingCount; position++) {
      PendingEvent event = pendingEvents.get(position);
      eventsByMember[event.member].appendEvent(event.index, event.typeId, event.payload);
    }
    pendingCount = 0;
  }

  /** Requires that no transaction has pending events. */
  void commitEmptyEvent(int member, long index, EventType type) {
    eventsByMember[member].appendEvent(index, type.id(), NO_BYTES);
  }

  void rollBackEvents() {
    pendingCount = 0;
  }

  /** Ends the batch of each member that has events, and returns the batches in member order. */
  List<FeedLeaf> flushBatches(long timestampMs, long logSize, MerkleState state) {
    List<FeedLeaf> leaves = new ArrayList<>();
    for (int member = 0; member < eventsByMember.length; member++) {
      MemberEvents events = eventsByMember[member];
      if (events.byteCount == 0) {
        continue;
      }
      events.endBatch();
      byte[] key = FeedBatch.createAccumulatorKey(member);
      FeedHead head = FeedHead.parseRow(state.getValue(FeedBatch.ACCUMULATORS, key));
      for (EncodedEvents encoded : events.batches) {
        long lastPosition =
            encoded.lastIndex() == FeedEvent.NO_INDEX ? logSize : encoded.lastIndex();
        FeedBatch batch =
            new FeedBatch(member, timestampMs, head.endIndex(), lastPosition + 1, encoded.bytes());
        leaves.add(new FeedLeaf(head.accumulator(), batch, batch.computeLeafHash()));
        head =
            new FeedHead(head.accumulator().appendLeaf(leaves.getLast().hash()), batch.endIndex());
      }
      events.batches.clear();
      state.replaceValue(FeedBatch.ACCUMULATORS, key, head.toBytes().toArray());
    }
    return leaves;
  }
}
