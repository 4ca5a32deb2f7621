package org.zinnia.tierlog.server.transport;

import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.zinnia.tierlog.core.message.PeerMessage;

/** Messages and bytes since the start, by direction and message type. Thread-safe. */
public final class TrafficCounters {
  /** What happened to a message. A multicast counts once for each recipient. */
  public enum Direction {
    /** Passed to TLS in full. */
    SENT,
    /** Decoded. */
    RECEIVED,
    /** Not sent, because it was too large, a queue was full or the peer was unreachable. */
    DROPPED
  }

  /** A total. Its bytes include the length prefixes, and exclude the overhead of TLS. */
  public record Count(long messageCount, long byteCount) {}

  private record Key(Direction direction, Class<?> type) {}

  private record Counter(LongAdder messages, LongAdder bytes) {}

  private final Map<Key, Counter> counters = new ConcurrentHashMap<>();

  TrafficCounters() {}

  /** Returns the totals by the simple name of the message type, such as {@code Vote}. */
  public SortedMap<String, Count> getCounts(Direction direction) {
    SortedMap<String, Count> counts = new TreeMap<>();
    counters.forEach(
        (key, counter) -> {
          if (key.direction() == direction) {
            counts.put(
                key.type().getSimpleName(),
                new Count(counter.messages().sum(), counter.bytes().sum()));
          }
        });
    return counts;
  }

  /** Returns the total of all message types. */
  public Count getTotal(Direction direction) {
    Collection<Count> counts = getCounts(direction).values();
    return new Count(
        counts.stream().mapToLong(Count::messageCount).sum(),
        counts.stream().mapToLong(Count::byteCount).sum());
  }

  static Class<?> getType(PeerMessage message) {
    return message instanceof PeerMessage.Agreement agreement
        ? agreement.message().getClass()
        : message.getClass();
  }

  void countMessage(Direction direction, Class<?> type, int frameBytes) {
    Counter counter =
        counters.computeIfAbsent(
            new Key(direction, type), _ -> new Counter(new LongAdder(), new LongAdder()));
    counter.messages().increment();
    counter.bytes().add(frameBytes);
  }
}
