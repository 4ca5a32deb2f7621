package org.zinnia.tierlog.lab.network;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One direction of one connection: a FIFO queue whose items first wait for bandwidth, then travel.
 * It has no clock or thread; its owner calls it from one event loop and bounds what it adds.
 *
 * <p>A line reserves one slice of bandwidth at a time, so connections share a saturated limiter in
 * turn, as packets do, and a large write does not delay another connection by its whole length. A
 * blocked path keeps its items, as TCP keeps unacknowledged bytes, so the stream is intact after
 * healing.
 */
final class DelayLine<T> {
  static final long NEVER = Long.MAX_VALUE;

  private static final class Entry<T> {
    final T item;
    final int byteCount;

    /** When the entry arrives, once it is in flight. */
    long dueNs = NEVER;

    Entry(T item, int byteCount) {
      this.item = item;
      this.byteCount = byteCount;
    }
  }

  private final BandwidthLimiter limiter;
  private final RandomGenerator random;
  private final ArrayDeque<Entry<T>> waiting = new ArrayDeque<>(2);
  private final ArrayDeque<Entry<T>> inFlight = new ArrayDeque<>(2);
  private PathModel path = PathModel.DIRECT;
  private long byteCount;

  /** The waiting bytes that have no reservation, and those whose reservation has passed. */
  private long unreservedBytes;

  private long transmittedBytes;

  /** The current reservation, and when it passes. */
  private int sliceBytes;

  private long sliceDueNs = NEVER;

  DelayLine(BandwidthLimiter limiter, RandomGenerator random) {
    this.limiter = limiter;
    this.random = random;
  }

  PathModel getPath() {
    return path;
  }

  /** Also drops the line's reservation, since the limiter's rate may have changed with the path. */
  void setPath(PathModel path) {
    this.path = path;
    unreservedBytes += sliceBytes;
    sliceBytes = 0;
    sliceDueNs = NEVER;
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isEmpty() {
    return waiting.isEmpty() && inFlight.isEmpty();
  }

  boolean hasItemsInFlight() {
    return !inFlight.isEmpty();
  }

  void addItem(T item, int itemBytes) {
    waiting.add(new Entry<>(item, itemBytes));
    byteCount += itemBytes;
    unreservedBytes += itemBytes;
  }

  /** Passes on the items that have arrived, and returns whether there were any. Reentrant. */
  boolean deliverArrivedItems(long nowNs, Consumer<T> receiver) {
    transmitItems(nowNs);
    boolean hasDelivered = false;
    while (!inFlight.isEmpty() && inFlight.getFirst().dueNs <= nowNs) {
      deliverFirstItem(inFlight, receiver);
      hasDelivered = true;
    }
    return hasDelivered;
  }

  /** Passes on every item at once, in order. */
  void drainItems(Consumer<T> receiver) {
    while (!isEmpty()) {
      deliverFirstItem(inFlight.isEmpty() ? waiting : inFlight, receiver);
    }
    unreservedBytes = transmittedBytes = sliceBytes = 0;
    sliceDueNs = NEVER;
  }

  /** Returns when {@link #deliverArrivedItems} next has work, or {@link #NEVER}. */
  long getNextEventNs() {
    return Math.min(sliceDueNs, inFlight.isEmpty() ? NEVER : inFlight.getFirst().dueNs);
  }

  private void transmitItems(long nowNs) {
    if (path.isBlocked() || waiting.isEmpty()) {
      return;
    }
    // Items that leave together share one jitter sample, and so one timer expiry.
    long arrivalNs = nowNs + path.sampleDelayNs(random);
    while (!waiting.isEmpty()) {
      Entry<T> entry = waiting.getFirst();
      while (transmittedBytes < entry.byteCount) {
        if (!transmitSlice(nowNs)) {
          return;
        }
      }
      transmittedBytes -= entry.byteCount;
      entry.dueNs = arrivalNs + path.sampleRetransmissionDelayNs(entry.byteCount, random);
      inFlight.add(waiting.remove());
    }
  }

  /** Returns false if the slice has to wait. */
  private boolean transmitSlice(long nowNs) {
    if (sliceBytes == 0) {
      sliceBytes = (int) Math.min(unreservedBytes, limiter.getSliceBytes());
      unreservedBytes -= sliceBytes;
      sliceDueNs = limiter.reserveBytes(sliceBytes, nowNs);
    }
    if (sliceDueNs > nowNs) {
      return false;
    }
    transmittedBytes += sliceBytes;
    sliceBytes = 0;
    sliceDueNs = NEVER;
    return true;
  }

  private void deliverFirstItem(ArrayDeque<Entry<T>> queue, Consumer<T> receiver) {
    Entry<T> entry = queue.remove();
    byteCount -= entry.byteCount;
    receiver.accept(entry.item);
  }
}
