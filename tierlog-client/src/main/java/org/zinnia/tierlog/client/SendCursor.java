package org.zinnia.tierlog.client;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which bundle of a queue's window one call sends next. Each stream is sent in order, also after a
 * refusal. A new call starts slowly, since most of what it would repeat after a short stall of the
 * whole log gets its result first.
 */
final class SendCursor {
  private static final long INITIAL_COST = 256 << 10;

  /** After this many doublings the allowance exceeds any window, and slow start ends. */
  private static final int SLOW_START_INTERVALS = 10;

  private final SendQueue queue;
  private final long startMs;
  private final long doublingIntervalMs;

  /** The request ids below {@link #nextRequestId} that were refused or not yet sent. */
  private final NavigableSet<Long> unsent = new TreeSet<>();

  private final Map<Integer, Long> pausedUntilMsByStream = new HashMap<>();
  private long nextRequestId;
  private long sentCost;

  SendCursor(SendQueue queue, long startMs, long doublingIntervalMs) {
    this.queue = queue;
    this.startMs = startMs;
    this.doublingIntervalMs = doublingIntervalMs;
  }

  /** Takes the oldest unsent request id, up to {@code lastRequestId}, of the unpaused streams. */
  @Nullable Long pollUnsent(long lastRequestId, long nowMs) {
    if (isPaced(nowMs)) {
      return null;
    }
    for (long requestId : queue.getWindowRequestIds().tailSet(nextRequestId)) {
      unsent.add(requestId);
      nextRequestId = requestId + 1;
    }
    for (Iterator<Long> iterator = unsent.iterator(); iterator.hasNext(); ) {
      long requestId = iterator.next();
      PendingBundle bundle = queue.findBundle(requestId);
      if (bundle == null) {
        iterator.remove();
      } else if (requestId > lastRequestId) {
        return null;
      } else if (pausedUntilMsByStream.getOrDefault(bundle.getStream(), nowMs) <= nowMs) {
        iterator.remove();
        sentCost += bundle.getCost();
        return requestId;
      }
    }
    return null;
  }

  /** Returns whether slow start allows nothing more until its next doubling. */
  boolean isPaced(long nowMs) {
    long doublingCount = (nowMs - startMs) / doublingIntervalMs;
    return doublingCount < SLOW_START_INTERVALS && sentCost >= INITIAL_COST << doublingCount;
  }

  long getNextDoublingDelayMs(long nowMs) {
    return doublingIntervalMs - (nowMs - startMs) % doublingIntervalMs;
  }

  /** Pauses the bundle's stream, which then continues with this bundle. */
  void recordRefusal(long requestId, long pausedUntilMs) {
    int stream = Objects.requireNonNull(queue.findBundle(requestId)).getStream();
    unsent.add(requestId);
    pausedUntilMsByStream.merge(stream, pausedUntilMs, Math::max);
  }
}
