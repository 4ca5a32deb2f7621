package org.zinnia.tierlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;
import org.zinnia.tierlog.server.transport.TransportSettings.QueueBounds;

/**
 * The unsent frames of one traffic class, by peer. Thread-safe: a sender enqueues on its own
 * thread, so the bounds hold even while an event loop is busy.
 *
 * <p>A full queue drops new frames. When all queues together exceed their bound, the longest one is
 * cleared, so that stalled peers cannot take the memory that healthy ones need.
 */
final class SendQueues {
  /** Roughly what a frame occupies on the heap besides its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final QueueBounds bounds;
  private final TrafficCounters counters;
  private final List<PeerQueue> queues = new ArrayList<>();
  private long totalBytes;

  private static final class Entry {
    final Frame frame;
    final long enqueuedNs = System.nanoTime();
    int queueCount;

    Entry(Frame frame) {
      this.frame = frame;
    }

    int getCostBytes() {
      return frame.length() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private static final class PeerQueue {
    final ArrayDeque<Entry> entries = new ArrayDeque<>(0);
    long frameBytes;
    long pushedBytes;

    /** How much of the first frame the current connection has taken. */
    int headOffset;

    /** Whether a frame was dropped after the current connection had taken a part of it. */
    boolean isTruncated;

    long getCostBytes() {
      return frameBytes + (long) entries.size() * ENTRY_OVERHEAD_BYTES;
    }
  }

  SendQueues(int memberCount, QueueBounds bounds, TrafficCounters counters) {
    this.bounds = bounds;
    this.counters = counters;
    extendTo(memberCount);
  }

  /** Adds the queues of new member ids. */
  synchronized void extendTo(int memberCount) {
    while (queues.size() < memberCount) {
      queues.add(new PeerQueue());
    }
  }

  synchronized void enqueueFrame(Frame frame, Collection<Integer> peers) {
    Entry entry = new Entry(frame);
    for (int peer : peers) {
      PeerQueue queue = queues.get(peer);
      if (queue.entries.isEmpty()
          || queue.getCostBytes() + entry.getCostBytes() <= bounds.peerBytes()) {
        queue.entries.add(entry);
        queue.frameBytes += frame.length();
        queue.pushedBytes += frame.isPushed() ? frame.length() : 0;
        entry.queueCount++;
      } else {
        counters.countMessage(Direction.DROPPED, frame.type(), frame.length());
      }
    }
    if (entry.queueCount > 0) {
      totalBytes += entry.getCostBytes();
    }
    while (totalBytes > bounds.totalBytes()) {
      PeerQueue longest =
          Collections.max(queues, Comparator.comparingLong(PeerQueue::getCostBytes));
      longest.isTruncated |= longest.headOffset > 0;
      while (!longest.entries.isEmpty()) {
        removeHead(longest, Direction.DROPPED);
      }
    }
  }

  /** Takes the next bytes for the peer's connection, or returns null if there are none. */
  synchronized @Nullable ByteBuf takeChunk(int peer, ByteBufAllocator allocator, int maxBytes) {
    PeerQueue queue = queues.get(peer);
    if (queue.entries.isEmpty() || queue.isTruncated) {
      return null;
    }
    int chunkBytes = (int) Math.min(maxBytes, queue.frameBytes - queue.headOffset);
    ByteBuf chunk = allocator.directBuffer(chunkBytes, chunkBytes);
    while (chunk.isWritable()) {
      Frame frame = queue.entries.getFirst().frame;
      queue.headOffset = frame.copyTo(chunk, queue.headOffset);
      if (queue.headOffset == frame.length()) {
        removeHead(queue, Direction.SENT);
      }
    }
    return chunk;
  }

  /** Prepares for a new connection, on which a partly taken frame starts again. */
  synchronized void rewindQueue(int peer) {
    PeerQueue queue = queues.get(peer);
    queue.headOffset = 0;
    queue.isTruncated = false;
  }

  /**
   * Drops the frames enqueued before {@code cutoffNs}, and returns whether there were any. The peer
   * must have no connection.
   */
  synchronized boolean expireFrames(int peer, long cutoffNs) {
    PeerQueue queue = queues.get(peer);
    int previousCount = queue.entries.size();
    while (!queue.entries.isEmpty() && queue.entries.getFirst().enqueuedNs - cutoffNs < 0) {
      removeHead(queue, Direction.DROPPED);
    }
    return queue.entries.size() < previousCount;
  }

  synchronized long getQueuedBytes(int peer) {
    PeerQueue queue = queues.get(peer);
    return queue.frameBytes - queue.headOffset;
  }

  /** Returns the length of the queued frames for which {@link Frame#isPushed} holds. */
  synchronized long getPushedBytes(int peer) {
    return queues.get(peer).pushedBytes;
  }

  synchronized boolean hasFrames(int peer) {
    return !queues.get(peer).entries.isEmpty();
  }

  /** Returns whether the bytes taken so far end with a whole frame. */
  synchronized boolean isAtFrameBoundary(int peer) {
    PeerQueue queue = queues.get(peer);
    return queue.headOffset == 0 && !queue.isTruncated;
  }

  /** Returns whether the connection must be closed, because its last frame cannot be completed. */
  synchronized boolean isTruncated(int peer) {
    return queues.get(peer).isTruncated;
  }

  synchronized long getTotalBytes() {
    return totalBytes;
  }

  private void removeHead(PeerQueue queue, Direction direction) {
    Entry entry = queue.entries.removeFirst();
    queue.frameBytes -= entry.frame.length();
    queue.pushedBytes -= entry.frame.isPushed() ? entry.frame.length() : 0;
    queue.headOffset = 0;
    if (--entry.queueCount == 0) {
      totalBytes -= entry.getCostBytes();
    }
    counters.countMessage(direction, entry.frame.type(), entry.frame.length());
  }
}
