package org.zinnia.tierlog.server;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.storage.Scrub;
import org.zinnia.tierlog.storage.SegmentStore;

/**
 * Reads the whole store at a limited rate, so that damage in old history is repaired while peers
 * still have that history. The first pass starts soon after the replica, and each later one a day
 * after the previous has ended.
 */
final class ScrubThread implements AutoCloseable {
  private static final long PAUSE_STEPS = TimeUnit.DAYS.toMillis(1) / ScrubRate.STEP_INTERVAL_MS;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("scrub").daemon().factory());
  private final SegmentStore store;
  private final BooleanSupplier hasCaughtUp;
  private final ScrubDelay delay = new ScrubDelay();
  private final ScrubRate rate = new ScrubRate();
  private @Nullable Scrub scrub;
  private long remainingPauseSteps;

  ScrubThread(SegmentStore store, BooleanSupplier hasCaughtUp, Lifecycle lifecycle) {
    this.hasCaughtUp = hasCaughtUp;
    this.store = store;
    var _ =
        thread.scheduleWithFixedDelay(
            lifecycle.guardTask("the scrub", this::runStep),
            ScrubRate.STEP_INTERVAL_MS,
            ScrubRate.STEP_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Waits for the current step, since an interrupt would close a file channel. */
  @Override
  public void close() {
    thread.close();
  }

  private void runStep() {
    long stepBytes = rate.computeStepBytes(store.getAppendedBytes());
    if (!delay.countStep(hasCaughtUp.getAsBoolean())) {
      return;
    }
    if ((scrub == null || scrub.isStalled()) && remainingPauseSteps-- <= 0) {
      boolean isStalled = scrub != null;
      scrub = store.startScrub();
      remainingPauseSteps = PAUSE_STEPS;
      if (isStalled) {
        scrub.resetPosition();
      }
    }
    if (scrub != null && !scrub.checkNextBytes(stepBytes)) {
      scrub = null;
      remainingPauseSteps = PAUSE_STEPS;
    }
  }
}
