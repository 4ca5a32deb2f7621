package org.zinnia.tierlog.client.failover;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.RecentVolume;

/**
 * The bundles that wait for a result, by request id in the order of arrival. Only the oldest, which
 * fit the <em>window</em>, may be sent. A bundle's wait counts from when it enters the window, so a
 * backlog does not make it late, and a replica cannot postpone that by refusing or reading slowly.
 */
final class SendQueue<B extends SubmitFailover.QueuedBundle> {
  /** Below what an entry replica holds for a member, so that a correct one refuses nothing. */
  private static final long MIN_WINDOW_COST = 40 << 20;

  private static final long MIN_RESEND_COST = 1 << 20;

  /** Covers what arrives while the client detects a censoring replica, and one commit more. */
  private static final int RESEND_HORIZON_COUNT = 4;

  /** Stands for the work that a bundle causes on every replica, whatever its size. */
  private static final long SIGNATURE_COST = 8 << 10;

  private record WindowEntry<B>(B bundle, long enteredMs) {}

  private final RecentVolume resolved;
  private final RecentVolume offered;
  private final NavigableMap<Long, WindowEntry<B>> window = new TreeMap<>();

  /** Its request ids are above those of the window. */
  private final NavigableMap<Long, B> backlog = new TreeMap<>();

  private long maxGrowthCost = Long.MAX_VALUE;
  private long windowCost;
  private long nextRequestId;

  /** The window grows by what has got results in about the last {@code horizonMs}. */
  SendQueue(long horizonMs) {
    this.resolved = new RecentVolume(horizonMs);
    this.offered = new RecentVolume(horizonMs);
  }

  /** A replica holds more than twice the least window only for its own member. */
  void setGrowthUnlimited(boolean isUnlimited) {
    maxGrowthCost = isUnlimited ? Long.MAX_VALUE : MIN_WINDOW_COST;
  }

  int getWindowSize() {
    return window.size();
  }

  /** Returns the window's first request id from {@code requestId} on, or null. */
  @Nullable Long findWindowRequestId(long requestId) {
    return window.ceilingKey(requestId);
  }

  /**
   * Returns the last request id that a new call may repeat now. That follows the rate of results,
   * so a move does not fill a slow link with the backlog of an outage. Until the first result, it
   * follows the offered rate.
   */
  long findLastResendableRequestId() {
    RecentVolume volume = resolved.getCost() > 0 ? resolved : offered;
    long room = MIN_RESEND_COST + RESEND_HORIZON_COUNT * volume.getCost();
    if (room < windowCost) {
      for (Map.Entry<Long, WindowEntry<B>> entry : window.entrySet()) {
        room -= getCost(entry.getValue().bundle());
        if (room <= 0) {
          return entry.getKey();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  @Nullable B findBundle(long requestId) {
    WindowEntry<B> entry = window.get(requestId);
    return entry != null ? entry.bundle() : backlog.get(requestId);
  }

  List<B> listBundles() {
    return Stream.concat(
            window.values().stream().map(WindowEntry::bundle), backlog.values().stream())
        .toList();
  }

  void addBundle(B bundle, long nowMs) {
    backlog.put(nextRequestId++, bundle);
    fillWindow(nowMs);
  }

  void removeBundle(long requestId, long nowMs) {
    backlog.remove(requestId);
    WindowEntry<B> entry = window.remove(requestId);
    if (entry != null) {
      resolved.addCost(getCost(entry.bundle()), nowMs);
      windowCost -= getCost(entry.bundle());
      fillWindow(nowMs);
    }
  }

  /** Returns how long the oldest bundle has been in the window, or 0 if there is none. */
  long getLongestWaitMs(long nowMs) {
    return window.isEmpty() ? 0 : nowMs - window.firstEntry().getValue().enteredMs();
  }

  private void fillWindow(long nowMs) {
    long maxCost = MIN_WINDOW_COST + Math.min(resolved.getCost(), maxGrowthCost);
    while (!backlog.isEmpty() && windowCost < maxCost) {
      Map.Entry<Long, B> oldest = backlog.pollFirstEntry();
      window.put(oldest.getKey(), new WindowEntry<>(oldest.getValue(), nowMs));
      windowCost += getCost(oldest.getValue());
      offered.addCost(getCost(oldest.getValue()), nowMs);
    }
  }

  private long getCost(B bundle) {
    return bundle.getByteCount() + SIGNATURE_COST;
  }
}
