package org.zinnia.tierlog.consensus;

import java.util.function.BooleanSupplier;

/**
 * The extra time that a leader gets under overload. Queues then make every leader look slow, and a
 * view change discards batches, which adds to the load. Overload alone earns nothing, since liars
 * can claim it. Each view change that has failed to end it earns half a timeout.
 */
final class OverloadTimeoutExtension {
  private static final int MAX_VIEW_CHANGE_COUNT = 14;

  /** The view changes are forgotten after this long without overload or a further one. */
  private static final int RESET_TIMEOUTS = 8;

  private final int timeoutMs;
  private final BooleanSupplier isOverloaded;
  private final Deadline reset;
  private int viewChangeCount;

  OverloadTimeoutExtension(int timeoutMs, BooleanSupplier isOverloaded, StepClock clock) {
    this.timeoutMs = timeoutMs;
    this.isOverloaded = isOverloaded;
    this.reset = new Deadline(clock);
  }

  void onNewRound() {
    viewChangeCount = reset.hasExpired() ? 1 : Math.min(viewChangeCount + 1, MAX_VIEW_CHANGE_COUNT);
    postponeReset();
  }

  /** Samples the overload, and returns the current timeout extension. */
  long pollExtensionMs() {
    if (reset.hasExpired() || !isOverloaded.getAsBoolean()) {
      return 0;
    }
    postponeReset();
    return (long) viewChangeCount * timeoutMs / 2;
  }

  private void postponeReset() {
    reset.restart((long) RESET_TIMEOUTS * timeoutMs);
  }
}
