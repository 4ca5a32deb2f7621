package org.zinnia.tierlog.replica.sync;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.message.SyncMessage.StateRequest;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Requests the next ranges of a large state from all its holders at once. It only speeds a download
 * up: a peer that is late or short once gets no further range, and without any peer the source is
 * asked for one range at a time. The window grows with each range, so a slow link ends it early.
 */
final class RangeWindow {
  /** A smaller state arrives within a few round trips anyway. */
  static final int MIN_STATE_BYTES = 8 << 20;

  private static final int MAX_RANGES = 8;

  /** A range in flight, or one that waits for the earlier ones. */
  static final class Range {
    final StateRequest request;
    int peer;
    long deadlineMs;
    @Nullable Bytes bytes;

    private Range(StateRequest request) {
      this.request = request;
    }
  }

  private final StepClock clock;
  private final Outbox outbox;
  private final SnapshotManifest manifest;
  private final int rangeBytes;
  private final Deque<Range> ranges = new ArrayDeque<>();
  private final Set<Integer> failedPeers = new HashSet<>();
  private int maxRangeCount;

  RangeWindow(StepClock clock, Outbox outbox, SnapshotManifest manifest, int rangeBytes) {
    this.clock = clock;
    this.outbox = outbox;
    this.manifest = manifest;
    this.rangeBytes = rangeBytes;
  }

  /** Follows a range that the source has sent in time. */
  void open() {
    maxRangeCount = manifest.byteCount() < MIN_STATE_BYTES ? 0 : Math.max(2, maxRangeCount);
  }

  /** Keeps the ranges from {@code offset} on in flight, and returns false if no peer is left. */
  boolean requestRanges(long offset, List<Integer> holders, long timeoutMs) {
    for (Range range : ranges) {
      if (range.bytes == null && clock.isDue(range.deadlineMs)) {
        failedPeers.add(range.peer);
      }
    }
    List<Integer> peers = holders.stream().filter(peer -> !failedPeers.contains(peer)).toList();
    if (peers.isEmpty() || maxRangeCount == 0) {
      ranges.clear();
      return false;
    }
    for (Range range : ranges) {
      if (range.bytes == null && failedPeers.contains(range.peer)) {
        sendRequest(range, peers, timeoutMs);
      }
    }
    long nextOffset = offset + (long) ranges.size() * rangeBytes;
    for (;
        ranges.size() < maxRangeCount && nextOffset < manifest.byteCount();
        nextOffset += rangeBytes) {
      int length = (int) Math.min(rangeBytes, manifest.byteCount() - nextOffset);
      Range range = new Range(new StateRequest(manifest.getHeight(), nextOffset, length));
      sendRequest(range, peers, timeoutMs);
      ranges.add(range);
    }
    return true;
  }

  private void sendRequest(Range range, List<Integer> peers, long timeoutMs) {
    range.peer = peers.stream().min(Comparator.comparingLong(this::countPending)).orElseThrow();
    range.deadlineMs = clock.getNowMs() + timeoutMs;
    clock.schedulePoll(range.deadlineMs);
    outbox.send(range.peer, new PeerMessage.Sync(range.request));
  }

  private long countPending(int peer) {
    return ranges.stream().filter(range -> range.peer == peer && range.bytes == null).count();
  }

  void onRange(int sender, StateRange answer) {
    for (Range range : ranges) {
      if (range.peer == sender && range.bytes == null && range.request.equals(answer.request())) {
        if (answer.bytes().getLength() == range.request.length()) {
          range.bytes = answer.bytes();
          maxRangeCount = Math.min(MAX_RANGES, maxRangeCount + 1);
        } else {
          failedPeers.add(sender);
        }
      }
    }
  }

  /** Removes and returns the first range, if it has arrived. */
  @Nullable Range takeRange() {
    return ranges.isEmpty() || ranges.getFirst().bytes == null ? null : ranges.removeFirst();
  }
}
