package org.zinnia.tierlog.client.failover;

import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which bundle of a queue's window one call sends next. Each stream is sent in order, also after a
 * refusal.
 */
final class SendCursor {
  private final SendQueue<?> queue;

  /** The streams with request ids below {@link #nextRequestId} that were refused or skipped. */
  private final Map<Integer, DeferredStream> deferredStreams = new TreeMap<>();

  /** Earlier calls have sent the request ids below this. */
  private final long resendEndId;

  private long nextRequestId;

  private static final class DeferredStream {
    final NavigableSet<Long> requestIds = new TreeSet<>();
    long pausedUntilMs = Long.MIN_VALUE;
  }

  SendCursor(SendQueue<?> queue) {
    this(queue, 0);
  }

  private SendCursor(SendQueue<?> queue, long resendEndId) {
    this.queue = queue;
    this.resendEndId = resendEndId;
  }

  /** Returns the cursor of the next call, which starts at the oldest bundle. */
  SendCursor rewind() {
    return new SendCursor(queue, Math.max(resendEndId, nextRequestId));
  }

  /** Takes the next unsent request id of an unpaused stream, or returns null. */
  @Nullable Long pollUnsent(long nowMs) {
    deferredStreams.values().removeIf(stream -> stream.requestIds.isEmpty());
    for (DeferredStream stream : deferredStreams.values()) {
      while (stream.pausedUntilMs <= nowMs && !stream.requestIds.isEmpty()) {
        long requestId = stream.requestIds.removeFirst();
        if (queue.findBundle(requestId) != null) {
          return requestId;
        }
      }
    }
    for (Long requestId = queue.findWindowRequestId(nextRequestId);
        requestId != null;
        requestId = queue.findWindowRequestId(nextRequestId)) {
      if (requestId < resendEndId && requestId > queue.findLastResendableRequestId()) {
        return null;
      }
      nextRequestId = requestId + 1;
      DeferredStream stream = deferredStreams.get(getStream(requestId));
      if (stream == null || stream.requestIds.isEmpty()) {
        return requestId;
      }
      stream.requestIds.add(requestId);
    }
    return null;
  }

  /** Pauses the stream of a bundle that has been sent. It then continues with this bundle. */
  void recordRefusal(long requestId, long pausedUntilMs) {
    if (requestId < nextRequestId && queue.findBundle(requestId) != null) {
      DeferredStream stream =
          deferredStreams.computeIfAbsent(getStream(requestId), _ -> new DeferredStream());
      stream.requestIds.add(requestId);
      stream.pausedUntilMs = Math.max(stream.pausedUntilMs, pausedUntilMs);
    }
  }

  private int getStream(long requestId) {
    return Objects.requireNonNull(queue.findBundle(requestId)).getStream();
  }
}
