package org.zinnia.tierlog.core.service;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;

/**
 * Times the syncs. Notices a data disk that hangs, and execution that lags. Neither reports an
 * error, and commits are still applied in memory, but the replica cannot vote: a vote needs a sync,
 * and the state that its block certifies.
 */
public final class DiskMonitor {
  /** One sync of the store makes several of the disk, so this leaves room for a slow one. */
  public static final int MIN_HANG_TIMEOUT_MS = 8000;

  /** A longer time between two polls is a pause of the whole process, and does not count. */
  private static final int POLL_INTERVAL_MS = 1000;

  /** A vote needs the certified state, so the log would wait for a replica that lags by more. */
  private static final int MAX_EXECUTION_LAG_BLOCKS = 64;

  /** The time to execute the blocks that were committed during a pause of the process. */
  private static final int RESUME_GRACE_MS = 3000;

  /** A receipt takes about ten syncs in series, so clients time out if a quorum needs this disk. */
  private static final int MIN_SLOW_SYNC_MS = 1000;

  private static final int SYNC_SAMPLE_COUNT = 5;

  private final StepClock clock;
  private final SyncQueue syncQueue;
  private final StallTimer syncStall = new StallTimer();
  private final StallTimer executionStall = new StallTimer();
  private final long[] syncSamplesMs = new long[SYNC_SAMPLE_COUNT];
  private int timeoutMs = MIN_HANG_TIMEOUT_MS;
  private int slowSyncMs = MIN_SLOW_SYNC_MS;
  private long executionLagBlocks;
  private long resumeGraceEndMs = Long.MIN_VALUE;
  private boolean hasExecutionCaughtUp;
  private int nextSampleIndex;
  private long medianSyncMs;
  private boolean hasTimedSync;
  private boolean hasTimedFastSync;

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
    slowSyncMs = Math.max(MIN_SLOW_SYNC_MS, blockTimeoutMs);
    if (syncStall.wasPending && syncStall.position != syncQueue.getSyncedPosition()) {
      recordSync(syncStall.computeDurationMs());
    }
    if (syncQueue.hasSyncedNewRecords() && syncStall.position != syncQueue.getSyncedPosition()) {
      hasTimedSync = true;
      hasTimedFastSync |= syncStall.computeDurationMs() < slowSyncMs;
    }
    syncStall.updateDuration(syncQueue.isSyncPending(), syncQueue.getSyncedPosition());
    if (hasExecutionCaughtUp && clock.getNowMs() - executionStall.lastPollMs >= timeoutMs) {
      resumeGraceEndMs = clock.getNowMs() + RESUME_GRACE_MS;
    }
    executionLagBlocks = certifiedHeight - executedHeight;
    hasExecutionCaughtUp = executedHeight > 0 && executionLagBlocks <= MAX_EXECUTION_LAG_BLOCKS;
    executionStall.updateDuration(executionLagBlocks > 0, executedHeight);
  }

  private void recordSync(long durationMs) {
    syncSamplesMs[nextSampleIndex] = durationMs;
    nextSampleIndex = (nextSampleIndex + 1) % SYNC_SAMPLE_COUNT;
    medianSyncMs = Arrays.stream(syncSamplesMs).sorted().toArray()[SYNC_SAMPLE_COUNT / 2];
  }

  /** Returns the median duration of the latest syncs, which one stall does not raise. */
  public long getMedianSyncMs() {
    return medianSyncMs;
  }

  /** Returns whether {@link #isDiskSlow} rests on at least one sync of this process. */
  public boolean hasTimedSync() {
    return hasTimedSync;
  }

  /**
   * Returns whether this replica, although it votes, cannot stand in for another one. After a
   * start, one slow sync suffices until there has been a fast one.
   */
  public boolean isDiskSlow() {
    return medianSyncMs >= slowSyncMs
        || (!hasTimedFastSync && (hasTimedSync || syncStall.durationMs >= slowSyncMs));
  }

  public boolean isDiskHung() {
    return syncStall.durationMs >= timeoutMs;
  }

  /** Returns why syncs keep this replica from voting, or null. */
  public @Nullable String findSyncFault() {
    return isDiskHung()
        ? "the data disk has completed no sync for over " + timeoutMs + " ms"
        : null;
  }

  /** Returns why execution keeps this replica from voting in tier 2, or null. */
  public @Nullable String findExecutionFault() {
    if (executionStall.durationMs >= timeoutMs) {
      return "execution has not advanced from height %d for over %d ms"
          .formatted(executionStall.position, timeoutMs);
    }
    return executionLagBlocks > MAX_EXECUTION_LAG_BLOCKS && clock.getNowMs() >= resumeGraceEndMs
        ? "execution is " + executionLagBlocks + " blocks below the certified state"
        : null;
  }

  /** Measures for how long work has been pending at one position. */
  private final class StallTimer {
    private boolean wasPending;
    private long position;
    private long lastPollMs;
    private long durationMs;

    long computeDurationMs() {
      return durationMs + Math.min(clock.getNowMs() - lastPollMs, POLL_INTERVAL_MS);
    }

    void updateDuration(boolean isPending, long currentPosition) {
      long nowMs = clock.getNowMs();
      durationMs = isPending && wasPending && currentPosition == position ? computeDurationMs() : 0;
      wasPending = isPending;
      position = currentPosition;
      lastPollMs = nowMs;
      if (isPending) {
        clock.schedulePoll(nowMs + POLL_INTERVAL_MS);
      }
    }
  }
}
