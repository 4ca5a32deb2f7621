package org.zinnia.tierlog.mempool.queue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.ExecutionBacklog;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.BundleHeader;

/**
 * Bounds the execution time by which one member's bundles can delay all others. Replicas measure
 * different times, so each applies the budget only to its own decisions: a leader to the members'
 * flows, and a validator to what it demands and watches.
 */
final class ExecutionBudget {
  private final Timing timing;
  private final Lane ownLane;
  private final List<Lane> lanes;
  private final ExecutionBacklog backlog;
  private final BatchedSequences sequences;
  private final Deadline nextCount;

  /** Each member's instructions in the unordered batches of all lanes. */
  private final Map<Integer, Long> batchedCounts = new HashMap<>();

  ExecutionBudget(
      StepClock clock,
      Timing timing,
      Lane ownLane,
      List<Lane> lanes,
      ExecutionBacklog backlog,
      StreamCounters counters) {
    this.timing = timing;
    this.ownLane = ownLane;
    this.lanes = lanes;
    this.backlog = backlog;
    this.sequences = new BatchedSequences(counters);
    this.nextCount = new Deadline(clock);
  }

  /** Reports a bundle of a batch. A duplicate, or one after a gap, is not counted. */
  void onBatched(BundleHeader header) {
    if (backlog.isMeasured() && sequences.continuesStream(header)) {
      sequences.addBundle(header);
      batchedCounts.merge(header.stream().member(), (long) header.instructionCount(), Long::sum);
    }
  }

  /** Makes a bundle count although this replica still sees a gap before it. */
  void addOrderableBundle(BundleHeader header) {
    if (backlog.isMeasured()) {
      sequences.addOrderableBundle(header);
    }
  }

  /** Reports a block, whose instructions are no longer only batched. */
  void onOrdered() {
    nextCount.expire();
  }

  /** Returns whether the member's backlog and {@code addedCount} instructions fill its budget. */
  boolean isExhausted(int member, long addedCount) {
    if (!backlog.isMeasured()) {
      return false;
    }
    if (nextCount.restartIfExpired(timing.laneIntervalMs())) {
      countBatchedInstructions();
    }
    return backlog.estimateBacklogMs(member, batchedCounts.getOrDefault(member, 0L) + addedCount)
        >= backlog.getBudgetMs();
  }

  /** A lane that is not being ordered must not keep its bundles out of the other lanes. */
  private void countBatchedInstructions() {
    batchedCounts.clear();
    sequences.resetBranch(List.of());
    sequences.removeOrdered();
    for (Lane lane : lanes) {
      if (lane.equals(ownLane)
          || (!lane.isSuspended() && lane.getWaitingMs() < 2L * timing.targetDelayMs())) {
        for (HeldBatch batch : lane.getChain().getPath(0, lane.findLiveTip())) {
          batch.bundles().forEach(slot -> onBatched(slot.header()));
        }
      }
    }
  }
}
