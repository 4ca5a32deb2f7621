package org.zinnia.tierlog.core.context;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;

/**
 * Notices a data disk that hangs. It reports no error, and commits are still applied in memory, but
 * the replica cannot vote: a vote needs a sync, and the state that its block certifies.
 */
public final class DiskMonitor {
  /** One sync of the store makes several of the disk, so this leaves room for a slow one. */
  public static final int MIN_HANG_TIMEOUT_MS = 8000;

  /** A longer time between two polls is a pause of the whole process, and does not count. */
  private static final int POLL_INTERVAL_MS = 1000;

  private final StepClock clock;
  private final SyncQueue syncQueue;
  private final StallTimer syncStall = new StallTimer();
  private final StallTimer executionStall = new StallTimer();
  private int timeoutMs = MIN_HANG_TIMEOUT_MS;

  public DiskMonitor(StepClock clock, SyncQueue syncQueue) {
    this.clock = clock;
    this.syncQueue = syncQueue;
  }

  /**
   * Times pending work. Execution is timed only below {@code certifiedHeight}, which a quorum has
   * executed, so a block or a snapshot that takes long on every replica does not count.
   */
  public void poll(int blockTimeoutMs, long executedHeight, long certifiedHeight) {
    timeoutMs = Math.max(MIN_HANG_TIMEOUT_MS, blockTimeoutMs);
    syncStall.updateDuration(syncQueue.isSyncPending(), syncQueue.getSyncedPosition());
    executionStall.updateDuration(executedHeight < certifiedHeight, executedHeight);
  }

  public boolean isDiskHung() {
    return Math.max(syncStall.durationMs, executionStall.durationMs) >= timeoutMs;
  }

  /** Returns what hangs, or null. */
  public @Nullable String findFault() {
    if (syncStall.durationMs >= timeoutMs) {
      return "the data disk has completed no sync for over " + timeoutMs + " ms";
    }
    return isDiskHung()
        ? "execution has not advanced from height %d for over %d ms"
            .formatted(executionStall.position, timeoutMs)
        : null;
  }

  /** Measures for how long work has been pending at one position. */
  private final class StallTimer {
    private boolean wasPending;
    private long position;
    private long lastPollMs;
    private long durationMs;

    void updateDuration(boolean isPending, long currentPosition) {
      long nowMs = clock.getNowMs();
      durationMs =
          isPending && wasPending && currentPosition == position
              ? durationMs + Math.min(nowMs - lastPollMs, POLL_INTERVAL_MS)
              : 0;
      wasPending = isPending;
      position = currentPosition;
      lastPollMs = nowMs;
      if (isPending) {
        clock.schedulePoll(nowMs + POLL_INTERVAL_MS);
      }
    }
  }
}
