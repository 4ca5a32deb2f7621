package org.zinnia.tierlog.replica;

import org.zinnia.tierlog.core.service.ClockMonitor;
import org.zinnia.tierlog.core.service.DiskMonitor;
import org.zinnia.tierlog.ordering.block.ExecutedStates;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Watches the disk, the execution and the clock of a replica's host. */
record HostHealth(
    EpochChain epochs, DiskMonitor disk, ClockMonitor clock, ExecutedStates executedStates) {
  /**
   * Polls the monitors. {@code committed} is the last checkpoint of the replica, which is in {@code
   * epoch}.
   */
  void poll(Epoch epoch, Checkpoint committed) {
    // The genesis has no timestamp to compare the clock with.
    if (committed.height() > 0) {
      clock.poll(epochs.getLatestEpoch(), committed.timestampMs());
    }
    disk.poll(
        epoch.getTiming().blockTimeoutMs(),
        executedStates.getExecutedHeight(),
        committed.executedHeight());
  }

  /**
   * Returns whether a quorum that needed this replica would not wait for its disk, execution or
   * clock.
   */
  boolean isHealthy() {
    return !disk.isDiskHung()
        && !disk.isDiskSlow()
        && disk.findExecutionFault() == null
        && clock.findFault(epochs.getLatestEpoch()) == null;
  }

  /**
   * Returns whether a replica without a vote, whose last checkpoint is {@code committed}, could use
   * one.
   */
  boolean isReadyToVote(Checkpoint committed) {
    return executedStates.getExecutedHeight() >= committed.executedHeight()
        && disk.hasTimedSync()
        && isHealthy();
  }
}
