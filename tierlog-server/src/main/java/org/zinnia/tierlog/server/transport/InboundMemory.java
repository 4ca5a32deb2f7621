package org.zinnia.tierlog.server.transport;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of all peers' partly received and queued frames. Above the bound it evicts the
 * holder with the largest product of size and time without progress, so a peer that leaves frames
 * unfinished or exceeds its CPU budget loses its connection before one whose large frames pass
 * quickly. Thread-safe.
 */
final class InboundMemory {
  static final String EVICTION_CAUSE =
      "its frames are the costliest, and memory for frames is full";

  /**
   * A connection or an inbox. It is told of an eviction on any thread, and then frees its bytes.
   */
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

  InboundMemory(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /**
   * Returns whether links should stop reading ahead, to leave room for the frames they have begun.
   */
  synchronized boolean isScarce() {
    return totalByteCount > maxByteCount / 4;
  }

  /** Records that the holder occupies {@code byteCount} bytes. A decrease counts as progress. */
  synchronized void setByteCount(Holder holder, int byteCount, long nowNs) {
    Charge previous = charges.remove(holder);
    totalByteCount += byteCount - (previous == null ? 0 : previous.byteCount());
    if (byteCount > 0) {
      long startNs =
          previous == null || byteCount < previous.byteCount() ? nowNs : previous.startNs();
      charges.put(holder, new Charge(byteCount, startNs));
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
