package org.zinnia.tierlog.replica;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.service.Envelope;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Messages of the next epoch from peers that reached the boundary first. Above the total limit, the
 * sender that holds the most loses its newest, so each keeps at least an equal share.
 */
final class EarlyMessages {
  private static final int MAX_PER_SENDER = 32;
  private static final long MAX_BYTES = 32L << 20;

  private final Map<Integer, SenderQueue> queues = new LinkedHashMap<>();
  private long totalByteCount;

  private record Entry(Envelope envelope, int byteCount) {}

  private static final class SenderQueue {
    final Deque<Entry> entries = new ArrayDeque<>();
    long byteCount;
  }

  void add(Envelope envelope) {
    SenderQueue queue = queues.computeIfAbsent(envelope.sender(), _ -> new SenderQueue());
    if (queue.entries.size() >= MAX_PER_SENDER
        || envelope.message() instanceof OrderingMessage.BlockResponse
        || envelope.message() instanceof DisseminationMessage.InvalidBatchDelivery) {
      return;
    }
    int byteCount =
        PeerMessageCodec.encodeParts(envelope.message()).stream().mapToInt(Bytes::getLength).sum();
    queue.entries.add(new Entry(envelope, byteCount));
    queue.byteCount += byteCount;
    totalByteCount += byteCount;
    while (totalByteCount > MAX_BYTES) {
      SenderQueue largest =
          Collections.max(queues.values(), Comparator.comparingLong(other -> other.byteCount));
      int droppedByteCount = largest.entries.removeLast().byteCount();
      largest.byteCount -= droppedByteCount;
      totalByteCount -= droppedByteCount;
    }
  }

  /** Removes all messages. Each sender's are in the order of arrival. */
  List<Envelope> takeAll() {
    List<Envelope> taken =
        queues.values().stream()
            .flatMap(queue -> queue.entries.stream())
            .map(Entry::envelope)
            .toList();
    queues.clear();
    totalByteCount = 0;
    return taken;
  }
}
