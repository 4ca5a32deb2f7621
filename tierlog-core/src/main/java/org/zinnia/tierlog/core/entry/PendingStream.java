package org.zinnia.tierlog.core.entry;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** One stream's bundles that an entry replica has accepted and that are not in the log yet. */
final class PendingStream {
  /** Charged for each bundle besides its bytes, which bounds the number of small ones. */
  private static final long BUNDLE_OVERHEAD_BYTES = 2048;

  private static final long MAX_IN_FLIGHT_COST = 16L << 20;

  /** What a stream that has failed twice may have in flight, on all its lanes together. */
  private static final long PROBE_COST = 1L << 20;

  /** Overload never holds a stream below this, so a quiet one is not delayed. */
  private static final long MIN_OVERLOAD_COST = 128 << 10;

  private static final long UNSENT = Long.MAX_VALUE;

  private final NavigableMap<Long, Pending> bundles = new TreeMap<>();
  private List<Integer> lanes;
  private long cost;

  /** The sequence up to which the current lanes have been sent the stream. */
  private long sentSequence;

  /**
   * How much may be in flight. Without it, an overloaded stream would resend its whole backlog
   * after each refusal. It doubles each time that much is ordered, so at most half of what is sent
   * is refused.
   */
  private long maxInFlightCost = MAX_IN_FLIGHT_COST;

  private int forwarderSlot;
  private long forwarderExpiryMs = Long.MIN_VALUE;
  private int failureCount;
  private long lastProgressMs;

  private static final class Pending {
    final VerifiedBundle bundle;
    long sentMs = UNSENT;
    boolean wasSent;

    Pending(VerifiedBundle bundle) {
      this.bundle = bundle;
    }
  }

  /** Bundles to send now, and whether more could follow after a pause. */
  record Burst(List<VerifiedBundle> bundles, boolean hasMore) {}

  PendingStream(int lane, long nextSequence, long nowMs) {
    this.lanes = List.of(lane);
    this.sentSequence = nextSequence;
    this.lastProgressMs = nowMs;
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
   * Returns the bundles that continue what has been sent, until they reach {@code maxByteCount}.
   * One after a gap waits: it would only be dropped. Every copy but a bundle's first is charged to
   * {@code budget}.
   */
  Burst takeUnsent(long nowMs, int maxByteCount, ResendBudget budget) {
    List<VerifiedBundle> unsent = new ArrayList<>();
    long byteCount = 0;
    long inFlightCost = 0;
    for (Pending pending : bundles.values()) {
      BundleHeader header = pending.bundle.getHeader();
      if (header.firstSequence() > sentSequence || inFlightCost > getInFlightLimit()) {
        break;
      }
      boolean isUnsent = header.getEndSequence() > sentSequence;
      int extraCopyCount = isUnsent ? lanes.size() - (pending.wasSent ? 0 : 1) : 0;
      if (byteCount >= maxByteCount || (extraCopyCount > 0 && budget.getByteCount(nowMs) <= 0)) {
        return new Burst(unsent, true);
      }
      budget.onResent(extraCopyCount * getCost(pending.bundle));
      pending.wasSent = true;
      inFlightCost += getCost(pending.bundle);
      pending.sentMs = Math.min(pending.sentMs, nowMs);
      if (isUnsent) {
        sentSequence = header.getEndSequence();
        unsent.add(pending.bundle);
        byteCount += pending.bundle.getByteCount();
      }
    }
    return new Burst(unsent, false);
  }

  /**
   * A stream that keeps failing sends less each time, down to one bundle. The cause may be load,
   * and one bundle is enough to find a lane that works.
   */
  private long getInFlightLimit() {
    return failureCount < 2
        ? maxInFlightCost
        : Math.min(
            maxInFlightCost,
            (PROBE_COST >> Math.min(2 * (failureCount - 2), Integer.SIZE)) / lanes.size());
  }

  /** Doubles the limit with each flight. Called before {@link #onOrdered} drops the bundles. */
  void growLimit(long nextSequence) {
    maxInFlightCost = Math.min(MAX_IN_FLIGHT_COST, maxInFlightCost + getCostBefore(nextSequence));
  }

  /**
   * Under overload, moves the limit with each flight to what is ordered in {@code targetDelayMs}.
   * More would wait on the way to the leader, where nothing shares it fairly, and then be refused.
   */
  void adaptLimit(long nextSequence, long targetDelayMs, long nowMs) {
    Map.Entry<Long, Pending> newest = bundles.lowerEntry(nextSequence);
    if (newest != null && newest.getValue().sentMs < nowMs) {
      double gain = Math.min(2, (double) targetDelayMs / (nowMs - newest.getValue().sentMs));
      long limit = Math.min(maxInFlightCost, getCostBefore(sentSequence) * 3 / 2);
      maxInFlightCost =
          Math.clamp(
              limit + (long) ((gain - 1) * getCostBefore(nextSequence)),
              MIN_OVERLOAD_COST,
              MAX_IN_FLIGHT_COST);
    }
  }

  /** Starts over with the smallest limit. */
  void resetLimit() {
    maxInFlightCost = MIN_OVERLOAD_COST;
  }

  /** Counts everything below {@code sequence} as sent, and returns whether some of it was not. */
  boolean skipTo(long sequence) {
    boolean isAhead = sequence > sentSequence;
    sentSequence = Math.max(sentSequence, sequence);
    return isAhead;
  }

  /**
   * Drops what the log now has. If {@code lane} is one of the stream's, the stream stays on it
   * alone.
   */
  void onOrdered(long nextSequence, int lane, long nowMs) {
    for (Iterator<Pending> iterator = bundles.headMap(nextSequence).values().iterator();
        iterator.hasNext(); ) {
      VerifiedBundle bundle = iterator.next().bundle;
      if (bundle.getHeader().getEndSequence() <= nextSequence) {
        cost -= getCost(bundle);
        iterator.remove();
      }
    }
    sentSequence = Math.max(sentSequence, nextSequence);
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
  }

  /**
   * Keeps no more in flight than the leader accepted before it refused {@code sequence}, or than
   * half of what was.
   */
  void limitInFlight(long sequence) {
    maxInFlightCost = Math.max(getCostBefore(sequence), getCostBefore(sentSequence) / 2);
  }

  private long getCostBefore(long sequence) {
    return bundles.headMap(sequence).values().stream()
        .mapToLong(pending -> getCost(pending.bundle))
        .sum();
  }

  /** Starts over on other lanes, from the stream's first unordered sequence. */
  void moveTo(List<Integer> nextLanes, long nextSequence, boolean isFailure) {
    lanes = nextLanes;
    failureCount += isFailure ? 1 : 0;
    bundles.values().forEach(pending -> pending.sentMs = UNSENT);
    rewind(nextSequence);
  }
}
