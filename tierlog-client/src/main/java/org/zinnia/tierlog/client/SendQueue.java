package org.zinnia.tierlog.client;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The bundles that wait for a result, by request id in the order of arrival. Only the oldest, which
 * fit the <em>window</em>, may be sent. A bundle's wait counts from when it enters the window, so a
 * backlog alone is no stall, and a replica cannot postpone one by refusing or by reading slowly.
 */
final class SendQueue {
  private static final long MIN_WINDOW_COST = 1 << 20;
  private static final long MAX_WINDOW_COST = 64 << 20;

  /** In one round trip the window grows by at least 1/32, and at most fourfold. */
  private static final double MIN_GROWTH = 1.0 / 32;

  private static final double MAX_GROWTH = 3;

  private record WindowEntry(PendingBundle bundle, long enteredMs) {}

  private final long targetLatencyMs;
  private final NavigableMap<Long, WindowEntry> window = new TreeMap<>();

  /** Its request ids are above those of the window. */
  private final NavigableMap<Long, PendingBundle> backlog = new TreeMap<>();

  private long windowCost;
  private long maxWindowCost = MAX_WINDOW_COST;
  private long nextRequestId;

  /** The window grows quickly while results take less than {@code targetLatencyMs}. */
  SendQueue(long targetLatencyMs) {
    this.targetLatencyMs = targetLatencyMs;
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
      double headroom = (double) targetLatencyMs / Math.max(1, nowMs - entry.enteredMs()) - 1;
      long growth = (long) (cost * Math.clamp(headroom, MIN_GROWTH, MAX_GROWTH));
      maxWindowCost = Math.min(MAX_WINDOW_COST, maxWindowCost + growth);
      windowCost -= cost;
      fillWindow(nowMs);
    }
  }

  /** Cuts the window to two thirds of what it holds. The newest bundles return to the backlog. */
  void shrinkWindow() {
    maxWindowCost = Math.max(MIN_WINDOW_COST, windowCost * 2 / 3);
    while (window.size() > 1 && windowCost > maxWindowCost) {
      Map.Entry<Long, WindowEntry> newest = window.pollLastEntry();
      backlog.put(newest.getKey(), newest.getValue().bundle());
      windowCost -= newest.getValue().bundle().getCost();
    }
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
    while (!backlog.isEmpty() && windowCost < maxWindowCost) {
      Map.Entry<Long, PendingBundle> oldest = backlog.pollFirstEntry();
      window.put(oldest.getKey(), new WindowEntry(oldest.getValue(), nowMs));
      windowCost += oldest.getValue().getCost();
    }
  }
}
