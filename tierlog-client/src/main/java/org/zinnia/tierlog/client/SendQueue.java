package org.zinnia.tierlog.client;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.RecentVolume;

/**
 * The bundles that wait for a result, by request id in the order of arrival. Only the oldest, which
 * fit the <em>window</em>, may be sent. A bundle's wait counts from when it enters the window, so a
 * backlog alone is no stall, and a replica cannot postpone one by refusing or by reading slowly.
 */
final class SendQueue {
  /** Below what an entry replica holds for a member, so that a correct one refuses nothing. */
  private static final long WINDOW_COST = 40 << 20;

  /** What a hedge may send of a queue that has had no results. */
  private static final long MIN_HEDGE_COST = 64 << 10;

  /** A hedge may send this multiple of what got results in a resend timeout. */
  private static final int HEDGE_GAIN = 2;

  private record WindowEntry(PendingBundle bundle, long enteredMs) {}

  private final RecentVolume resolved;
  private final NavigableMap<Long, WindowEntry> window = new TreeMap<>();

  /** Its request ids are above those of the window. */
  private final NavigableMap<Long, PendingBundle> backlog = new TreeMap<>();

  private long windowCost;
  private long nextRequestId;

  SendQueue(long resendTimeoutMs) {
    this.resolved = new RecentVolume(resendTimeoutMs);
  }

  boolean isEmpty() {
    return window.isEmpty();
  }

  NavigableSet<Long> getWindowRequestIds() {
    return Collections.unmodifiableNavigableSet(window.navigableKeySet());
  }

  @Nullable PendingBundle findBundle(long requestId) {
    WindowEntry entry = window.get(requestId);
    return entry != null ? entry.bundle() : backlog.get(requestId);
  }

  void addBundle(PendingBundle bundle, long nowMs) {
    backlog.put(nextRequestId++, bundle);
    fillWindow(nowMs);
  }

  /** Drops a bundle whose instructions all have a result. */
  void removeBundle(long requestId, long nowMs) {
    backlog.remove(requestId);
    WindowEntry entry = window.remove(requestId);
    if (entry != null) {
      long cost = entry.bundle().getCost();
      resolved.addCost(cost, nowMs);
      windowCost -= cost;
      fillWindow(nowMs);
    }
  }

  /**
   * Returns the last request id that a hedge may send. Hedges are thus proportional to the results:
   * they cost little while the cluster is overloaded, and multiply the rate with each commit if
   * only the first replica is slow.
   */
  long findLastHedgedRequestId() {
    long room = MIN_HEDGE_COST + HEDGE_GAIN * resolved.getCost();
    for (Map.Entry<Long, WindowEntry> entry : window.entrySet()) {
      room -= entry.getValue().bundle().getCost();
      if (room <= 0) {
        return entry.getKey();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns how long the oldest bundle has been in the window, or 0 if there is none. */
  long getLongestWaitMs(long nowMs) {
    return window.isEmpty() ? 0 : nowMs - window.firstEntry().getValue().enteredMs();
  }

  void failBundles(Throwable error) {
    window.values().forEach(entry -> entry.bundle().fail(error));
    backlog.values().forEach(bundle -> bundle.fail(error));
  }

  private void fillWindow(long nowMs) {
    while (!backlog.isEmpty() && windowCost < WINDOW_COST) {
      Map.Entry<Long, PendingBundle> oldest = backlog.pollFirstEntry();
      window.put(oldest.getKey(), new WindowEntry(oldest.getValue(), nowMs));
      windowCost += oldest.getValue().getCost();
    }
  }
}
