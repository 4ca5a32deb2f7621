package org.zinnia.tierlog.replica.sync;

import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Stops the commits of a replica whose execution waits for its archive. A snapshot must be above
 * the committed height, and every certified state is below the end of the log. During the pause the
 * {@link SnapshotFetcher} sees a stalled replay, and accepts any later state.
 */
public final class CommitPause {
  /** How long execution waits before a pause, in block timeouts. */
  private static final int DELAY_TIMEOUTS = 2;

  /** The time to notice the stall and to ask several sources, in block timeouts. */
  private static final int SEARCH_TIMEOUTS = 16;

  private static final long NOT_WAITING = -1;

  private final StateTransfer states;
  private final SnapshotFetcher fetcher;
  private final SyncOptions options;
  private final Deadline deadline;
  private boolean isPaused;

  /** The certified height when execution began to wait, or the last pause ended. */
  private long certifiedHeight = NOT_WAITING;

  public CommitPause(
      StepClock clock, StateTransfer states, SnapshotFetcher fetcher, SyncOptions options) {
    this.states = states;
    this.fetcher = fetcher;
    this.options = options;
    this.deadline = new Deadline(clock);
  }

  public boolean isPaused() {
    return isPaused;
  }

  public void resumeCommits() {
    isPaused = false;
    certifiedHeight = NOT_WAITING;
  }

  public void poll(Parameters parameters, TopLayer topLayer) {
    long timeoutMs = parameters.blockTimeoutMs();
    long latestHeight = topLayer.getCheckpoint().executedHeight();
    if (!states.isWaitingForArchive()
        || (isPaused && deadline.hasExpired() && !fetcher.isDownloading())) {
      resumeCommits();
    } else if (certifiedHeight == NOT_WAITING) {
      certifiedHeight = latestHeight;
      deadline.restart(DELAY_TIMEOUTS * timeoutMs);
    } else if (!isPaused
        && deadline.hasExpired()
        && !topLayer.isCatchingUp()
        // Otherwise no later state will come, and the log may need this replica for empty blocks.
        && latestHeight > certifiedHeight) {
      isPaused = true;
      deadline.restart(SEARCH_TIMEOUTS * timeoutMs + options.computePinMs(parameters));
    }
  }
}
