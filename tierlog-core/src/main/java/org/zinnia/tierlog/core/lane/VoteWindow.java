package org.zinnia.tierlog.core.lane;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * How many bytes a lane's leader may have proposed without a certificate. Every replica verifies
 * and stores a batch even if its view then fails, so a leader that outruns its voters would lose
 * its view and leave them more work for the next. Each view therefore starts small. The window
 * doubles with each round trip that is well inside the timeout, and halves with one that is not.
 */
final class VoteWindow {
  /** The first window, at the shortest lane interval. Slower machines get less. */
  private static final long INITIAL_BYTES = 512 << 10;

  private static final int MIN_WINDOW_DIVISOR = 4;

  private final long initialByteCount;
  private final int timeoutMs;
  private final Deque<Flight> flights = new ArrayDeque<>();

  private @Nullable View view;
  private long maxByteCount;
  private long reducedMs = Long.MIN_VALUE;

  private record Flight(long height, long byteCount, long proposedMs) {}

  VoteWindow(Parameters parameters) {
    this.initialByteCount = (long) (INITIAL_BYTES * parameters.computeRelativeSpeed());
    this.timeoutMs = parameters.laneTimeoutMs();
  }

  /** Follows the engine's view and its highest certificate. */
  void update(View currentView, Rank certified, long nowMs) {
    if (!currentView.equals(view)) {
      view = currentView;
      flights.clear();
      maxByteCount = initialByteCount;
    }
    while (!flights.isEmpty()
        && certified.view().equals(view)
        && flights.getFirst().height() <= certified.height()) {
      boolean isLimiting = getRoom() < maxByteCount / 2;
      Flight flight = flights.removeFirst();
      long delayMs = nowMs - flight.proposedMs();
      if (delayMs <= timeoutMs / 2 && isLimiting) {
        maxByteCount += flight.byteCount();
      } else if (delayMs > timeoutMs * 3L / 4 && flight.proposedMs() >= reducedMs) {
        reducedMs = nowMs;
        maxByteCount = Math.max(maxByteCount / 2, initialByteCount / MIN_WINDOW_DIVISOR);
      }
    }
  }

  /** Returns how many bytes the next batch may have, or at most 0 if none may be proposed. */
  long getRoom() {
    return maxByteCount - flights.stream().mapToLong(Flight::byteCount).sum();
  }

  void onProposed(long height, long byteCount, long nowMs) {
    flights.add(new Flight(height, byteCount, nowMs));
  }
}
