package org.zinnia.tierlog.server;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.server.config.ArchiveConfig;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.TieredDisk;

/**
 * Runs the {@link Archiver} at a limited rate, so that it does not delay the group commit. The rate
 * grows with the number of pending segments, so it keeps up with any load that the archive can
 * take. A failure of the archive is logged and retried, and never stops the replica.
 */
final class ArchiveThread implements AutoCloseable {
  private static final int STEP_BYTES = 1 << 20;

  /** With one pending segment: 125 steps a second, half of which copy and half compare. */
  private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
  private static final long IDLE_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(10);
  private static final System.Logger LOGGER = System.getLogger(ArchiveThread.class.getName());

  private final Archiver archiver;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Thread thread;

  ArchiveThread(TieredDisk disk, ArchiveConfig config, SegmentStore store) {
    archiver = new Archiver(disk, config.localSegmentCount(), STEP_BYTES, store::tryReleaseSegment);
    thread = Thread.ofPlatform().name("archive").daemon().start(this::runSteps);
  }

  Archiver getArchiver() {
    return archiver;
  }

  /**
   * Waits for the current step, since the next opening of the store must not race with it. A step
   * that hangs in the archive is left behind: what it finishes later, the next archiver compares
   * again.
   */
  @Override
  public void close() {
    stopSignal.countDown();
    try {
      thread.join(CLOSE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSteps() {
    try {
      long dueNs = System.nanoTime();
      while (!stopSignal.await(dueNs - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        dueNs = Math.max(dueNs, System.nanoTime() - STEP_INTERVAL_NS) + runStep();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      archiver.abandonTransfer();
    }
  }

  /** Returns the time from the start of this step to that of the next, in nanoseconds. */
  private long runStep() {
    try {
      return archiver.runStep()
          ? STEP_INTERVAL_NS / Math.max(1, archiver.getPendingSegmentCount())
          : IDLE_NS;
    } catch (RuntimeException e) {
      LOGGER.log(Level.WARNING, "cannot archive, and will retry: " + e.getMessage());
      return RETRY_NS;
    }
  }
}
