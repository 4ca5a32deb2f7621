package org.zinnia.tierlog.core.lane;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * How many bytes a lane's leader may have proposed without a certificate. Every replica verifies
 * and stores a batch even if its view then fails, so a leader that outruns its voters would lose
 * its view and leave them more work for the next. Each view therefore starts small, or at the rate
 * that the lane has just carried. The window grows, at most twofold in a round trip, while
 * certificates take less than a target delay, and shrinks in proportion when they take much longer.
 * It is spread evenly over a round trip.
 */
final class VoteWindow {
  /** The first window, at the shortest lane interval. Slower machines get less. */
  private static final long INITIAL_BYTES = 512 << 10;

  private static final int MIN_WINDOW_DIVISOR = 4;

  /** The target delay, as a share of the timeout. It covers 1.8 round trips. */
  private static final double TARGET_SHARE = 0.4;

  /** Up to this share of the timeout, a longer delay may be the network's and not a queue's. */
  private static final double TOLERATED_SHARE = 0.5;

  /** Lets the batches fill the window although some are late or small. */
  private static final double PACING_GAIN = 1.25;

  private final long initialByteCount;
  private final int intervalMs;
  private final int timeoutMs;
  private final int roundTripMs;
  private final DoubleSupplier recentBytesPerMs;
  private final Deque<Flight> flights = new ArrayDeque<>();

  private @Nullable View view;
  private long maxByteCount;

  /** How long the last batch waited for its certificate. */
  private double delayMs;

  private record Flight(long height, long byteCount, long proposedMs, boolean isLimited) {}

  VoteWindow(Parameters parameters, DoubleSupplier recentBytesPerMs) {
    this.recentBytesPerMs = recentBytesPerMs;
    this.roundTripMs = parameters.roundTripMs();
    this.initialByteCount = (long) (INITIAL_BYTES * parameters.computeRelativeSpeed());
    this.intervalMs = parameters.laneIntervalMs();
    this.timeoutMs = parameters.laneTimeoutMs();
  }

  /** Follows the engine's view and its highest certificate. */
  void update(View currentView, Rank certified, long nowMs) {
    if (!currentView.equals(view)) {
      view = currentView;
      flights.clear();
      double bytesPerMs = recentBytesPerMs.getAsDouble();
      maxByteCount = Math.max(initialByteCount, (long) (bytesPerMs * (roundTripMs + intervalMs)));
      delayMs = Math.min(TARGET_SHARE * timeoutMs, maxByteCount / bytesPerMs);
    }
    while (!flights.isEmpty()
        && certified.view().equals(view)
        && flights.getFirst().height() <= certified.height()) {
      Flight flight = flights.removeFirst();
      delayMs = (double) Math.max(1, nowMs - flight.proposedMs());
      double growth =
          flight.isLimited() ? Math.clamp(TARGET_SHARE * timeoutMs / delayMs - 1, 0, 1) : 0;
      double reduction = Math.max(0, 1 - TOLERATED_SHARE * timeoutMs / delayMs);
      maxByteCount =
          Math.max(
              maxByteCount + (long) ((growth - reduction) * flight.byteCount()),
              initialByteCount / MIN_WINDOW_DIVISOR);
    }
  }

  /** Returns how many bytes the next batch may have, or at most 0 if none may be proposed. */
  long getRoom() {
    return Math.min(
        maxByteCount - flights.stream().mapToLong(Flight::byteCount).sum(),
        (long) (PACING_GAIN * maxByteCount * intervalMs / Math.max(delayMs, 2.0 * intervalMs)));
  }

  void onProposed(long height, long byteCount, long nowMs) {
    flights.add(new Flight(height, byteCount, nowMs, 2 * byteCount > getRoom()));
  }
}
