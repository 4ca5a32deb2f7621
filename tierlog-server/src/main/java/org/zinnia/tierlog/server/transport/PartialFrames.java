package org.zinnia.tierlog.server.transport;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of all partly received frames. Above the bound it evicts the frame with the
 * largest product of size and age, so a peer that leaves frames unfinished loses its connection
 * before one that sends a large frame quickly. Thread-safe.
 */
final class PartialFrames {
  /** A connection. It is told of an eviction on any thread, and must then discard its frame. */
  interface Holder {
    void onEvicted();
  }

  private record Charge(int byteCount, long startNs) {
    double computeByteNs(long nowNs) {
      return (double) byteCount * (nowNs - startNs);
    }
  }

  private final long maxByteCount;
  private final Map<Holder, Charge> charges = new HashMap<>();
  private long totalByteCount;

  PartialFrames(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Records that the holder's frame occupies {@code byteCount} bytes, or 0 once it is gone. */
  synchronized void setByteCount(Holder holder, int byteCount, long nowNs) {
    Charge previous = charges.remove(holder);
    totalByteCount += byteCount - (previous == null ? 0 : previous.byteCount());
    if (byteCount > 0) {
      charges.put(holder, new Charge(byteCount, previous == null ? nowNs : previous.startNs()));
    }
    while (totalByteCount > maxByteCount) {
      Map.Entry<Holder, Charge> evicted =
          Collections.max(
              charges.entrySet(),
              Comparator.comparingDouble(entry -> entry.getValue().computeByteNs(nowNs)));
      totalByteCount -= evicted.getValue().byteCount();
      charges.remove(evicted.getKey());
      evicted.getKey().onEvicted();
    }
  }
}
