package org.zinnia.tierlog.core.entry;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** One stream's bundles that an entry replica has accepted and that are not in the log yet. */
final class PendingStream {
  /** Charged for each bundle besides its bytes, which bounds the number of small ones. */
  private static final long BUNDLE_OVERHEAD_BYTES = 2048;

  private static final long UNSENT = Long.MAX_VALUE;

  private final NavigableMap<Long, Pending> bundles = new TreeMap<>();
  private final StreamWindow window;
  private List<Integer> lanes;
  private long cost;

  /** The sequence up to which the current lanes have been sent the stream. */
  private long sentSequence;

  /** The sequence up to which the log, or the batches of a current lane, have the stream. */
  private long takenSequence;

  private int forwarderSlot;
  private long forwarderExpiryMs = Long.MIN_VALUE;
  private int failureCount;
  private long lastProgressMs;
  private long lastTakenMs;
  private long lastSentMs;

  /** Whether a probe has followed the last bundle that the window allowed. */
  private boolean isProbed;

  private boolean hasSentDuplicate;
  private long maxSentSequence;

  private static final class Pending {
    final VerifiedBundle bundle;
    long sentMs = UNSENT;

    /** Whether this replica has sent the bundle since the last loss. */
    boolean isInFlight;

    Pending(VerifiedBundle bundle) {
      this.bundle = bundle;
    }
  }

  /** Creates a stream of which the log or {@code lane} has everything below {@code sequence}. */
  PendingStream(int lane, long sequence, StreamWindow window, long nowMs) {
    this.lanes = List.of(lane);
    this.sentSequence = sequence;
    this.takenSequence = sequence;
    this.window = window;
    this.lastProgressMs = nowMs;
    this.lastTakenMs = nowMs;
    this.lastSentMs = nowMs;
  }

  static long getCost(VerifiedBundle bundle) {
    return bundle.getByteCount() + BUNDLE_OVERHEAD_BYTES;
  }

  long getCost() {
    return cost;
  }

  boolean isEmpty() {
    return bundles.isEmpty();
  }

  /** Returns the lanes that carry the stream: one, unless it has failed repeatedly. */
  List<Integer> getLanes() {
    return lanes;
  }

  /** Returns the committee slot that is sent the bundles besides each lane's leader, or -1. */
  int getForwarderSlot(long nowMs) {
    return nowMs < forwarderExpiryMs ? forwarderSlot : -1;
  }

  void setForwarderSlot(int slot, long expiryMs) {
    forwarderSlot = slot;
    forwarderExpiryMs = expiryMs;
  }

  /** Returns how often the stream has been resent since any of it was last ordered. */
  int getFailureCount() {
    return failureCount;
  }

  long getLastProgressMs() {
    return lastProgressMs;
  }

  /** Returns when a batch of a current lane last continued the stream. */
  long getLastTakenMs() {
    return lastTakenMs;
  }

  boolean isAuthorized(Epoch epoch) {
    return bundles.values().stream().allMatch(pending -> pending.bundle.isAuthorized(epoch));
  }

  VerifiedBundle getFirstBundle() {
    return bundles.firstEntry().getValue().bundle;
  }

  /** Returns how long ago the first bundle at or after {@code sequence} was sent, or 0. */
  long getInFlightMs(long sequence, long nowMs) {
    Map.Entry<Long, Pending> first = bundles.ceilingEntry(sequence);
    return first == null ? 0 : Math.max(0, nowMs - first.getValue().sentMs);
  }

  /** Adds a bundle, unless one that starts at the same sequence covers it. */
  void add(VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    Pending existing = bundles.get(header.firstSequence());
    if (existing == null
        || existing.bundle.getHeader().instructionCount() < header.instructionCount()) {
      cost += getCost(bundle) - (existing == null ? 0 : getCost(existing.bundle));
      bundles.put(header.firstSequence(), new Pending(bundle));
    }
  }

  /**
   * Returns the bundles that continue what has been sent, as far as the window allows on all lanes
   * together. One after a gap waits: it would only be dropped.
   */
  List<VerifiedBundle> takeUnsent(boolean isLaneCongested, long nowMs) {
    List<VerifiedBundle> unsent = new ArrayList<>();
    long room = window.getCost(isLaneCongested) / lanes.size();
    for (Pending pending : bundles.values()) {
      BundleHeader header = pending.bundle.getHeader();
      if (header.firstSequence() > sentSequence || room < 0) {
        break;
      }
      pending.sentMs = Math.min(pending.sentMs, nowMs);
      if (header.getEndSequence() > takenSequence) {
        room -= getCost(pending.bundle);
      }
      if (header.getEndSequence() > sentSequence) {
        sentSequence = header.getEndSequence();
        maxSentSequence = Math.max(maxSentSequence, sentSequence);
        pending.isInFlight = true;
        unsent.add(pending.bundle);
        lastSentMs = nowMs;
        isProbed = false;
      }
    }
    return unsent;
  }

  /**
   * Returns a tail loss probe, once, if bundles are outstanding and none has been sent or taken for
   * {@code timeoutMs}: the next bundle, or else the last one again. A leader that lacks the earlier
   * ones answers it with the sequence that it expects.
   */
  @Nullable VerifiedBundle takeProbe(long timeoutMs, long nowMs) {
    Map.Entry<Long, Pending> last = bundles.floorEntry(sentSequence);
    if (last == null
        || isProbed
        || sentSequence <= takenSequence
        || nowMs - Math.max(lastSentMs, lastTakenMs) < timeoutMs) {
      return null;
    }
    Pending pending = last.getValue();
    isProbed = true;
    pending.isInFlight = true;
    pending.sentMs = Math.min(pending.sentMs, nowMs);
    skipTo(pending.bundle.getHeader().getEndSequence());
    return pending.bundle;
  }

  /**
   * Reports that the leader already had a bundle and expects {@code sequence}. Returns whether
   * another entry replica has been ahead repeatedly, which it is not while this one has sent more.
   */
  boolean recordDuplicate(long sequence) {
    boolean isBehind = sequence >= maxSentSequence;
    boolean isRepeated = isBehind && hasSentDuplicate;
    hasSentDuplicate |= isBehind;
    onLoss();
    return isRepeated;
  }

  /**
   * Reports a bundle in a batch of {@code lane}, and returns whether it continues the stream. A
   * leader admits no gap, so this also acknowledges what the lane took before the last rewind.
   */
  boolean onBatched(BundleHeader header, int lane, long nowMs) {
    boolean isContinuation =
        lanes.contains(lane)
            && header.firstSequence() <= sentSequence
            && header.getEndSequence() > takenSequence;
    if (isContinuation) {
      acknowledge(header.getEndSequence(), nowMs);
      lastTakenMs = nowMs;
    }
    return isContinuation;
  }

  /** Only what this replica has sent opens the window, and not another entry replica's copies. */
  private void acknowledge(long sequence, long nowMs) {
    for (Pending pending : bundles.headMap(sequence).values()) {
      if (pending.isInFlight) {
        pending.isInFlight = false;
        window.onTaken(getCost(pending.bundle), nowMs);
      }
    }
    takenSequence = Math.max(takenSequence, sequence);
    skipTo(sequence);
  }

  /** Counts everything below {@code sequence} as sent. */
  void skipTo(long sequence) {
    sentSequence = Math.max(sentSequence, sequence);
  }

  /**
   * Drops what the log now has. If {@code lane} is one of the stream's, the stream stays on it
   * alone.
   */
  void onOrdered(long nextSequence, int lane, long nowMs) {
    acknowledge(nextSequence, nowMs);
    for (Iterator<Pending> iterator = bundles.headMap(nextSequence).values().iterator();
        iterator.hasNext(); ) {
      VerifiedBundle bundle = iterator.next().bundle;
      if (bundle.getHeader().getEndSequence() <= nextSequence) {
        cost -= getCost(bundle);
        iterator.remove();
      }
    }
    lastProgressMs = nowMs;
    if (lanes.contains(lane)) {
      lanes = List.of(lane);
      failureCount = 0;
    }
  }

  /**
   * Sends everything from {@code sequence} on again. The timeout keeps running, so a leader cannot
   * hold a stream by refusing it.
   */
  void rewind(long sequence) {
    sentSequence = Math.min(sentSequence, sequence);
    takenSequence = Math.min(takenSequence, sequence);
    onLoss();
  }

  /** Reports that what is in flight was sent in vain. */
  void onLoss() {
    bundles.values().forEach(pending -> pending.isInFlight = false);
    window.onLoss();
  }

  /** Starts over on other lanes, from the stream's first unordered sequence. */
  void moveTo(List<Integer> nextLanes, long nextSequence, boolean isFailure) {
    lanes = nextLanes;
    failureCount += isFailure ? 1 : 0;
    bundles.values().forEach(pending -> pending.sentMs = UNSENT);
    rewind(nextSequence);
  }
}
