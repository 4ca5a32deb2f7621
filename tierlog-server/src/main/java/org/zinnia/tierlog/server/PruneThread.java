package org.zinnia.tierlog.server;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.Pruner;
import org.zinnia.tierlog.storage.SegmentStore;

/** Runs the {@link Pruner}. */
final class PruneThread implements AutoCloseable {
  private static final long STEP_INTERVAL_MS = 500;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("prune").daemon().factory());

  PruneThread(SegmentStore store, EpochChain epochs, StateTransfer states, Lifecycle lifecycle) {
    Pruner pruner = new Pruner(store, store.getRetention(), epochs, states, getMonotonicMs());
    var _ =
        thread.scheduleWithFixedDelay(
            lifecycle.guardTask("pruning", () -> pruner.runStep(getMonotonicMs())),
            0,
            STEP_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Waits for the current step, since an interrupt would close a file channel. */
  @Override
  public void close() {
    thread.close();
  }

  /**
   * Unlike the boot clock, it leaves out a suspend, whose length the kernel may take from a wall
   * clock.
   */
  private static long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
