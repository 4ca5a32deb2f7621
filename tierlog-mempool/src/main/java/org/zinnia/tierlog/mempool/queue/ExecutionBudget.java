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
 * different times, so a validator excuses a leader below the budget, and opposes one far above it.
 */
final class ExecutionBudget {
  // A validator excuses a leader from this share of the budget, and for this multiple of a penalty.
  private static final double EXCUSED_BUDGET_SHARE = 0.5;
  private static final double EXCUSED_PENALTY_FACTOR = 1.5;

  /** A validator does not vote for a bundle behind this many budgets of its member. */
  private static final int MAX_VOTED_BUDGETS = 4;

  private final Timing timing;
  private final Lane ownLane;
  private final List<Lane> lanes;
  private final ExecutionBacklog backlog;
  private final StreamCounters counters;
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
    this.counters = counters;
    this.sequences = new BatchedSequences(counters);
    this.nextCount = new Deadline(clock);
  }

  /** Returns whether a leader must leave the member's bundles in its queue. */
  boolean isExhausted(int member) {
    return exceedsLimits(member, 1, 1);
  }

  /** Returns whether a correct leader may be leaving the member's bundles in its queue. */
  boolean isOmissionExcused(int member) {
    return exceedsLimits(member, EXCUSED_BUDGET_SHARE, EXCUSED_PENALTY_FACTOR);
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

  /** Returns whether a validator may vote now for the last batch of the unordered {@code path}. */
  boolean mayCertify(List<HeldBatch> path) {
    if (!backlog.isMeasured() || backlog.isBehind()) {
      return true;
    }
    Map<Integer, Long> counts = new HashMap<>();
    for (int index = 0; index < path.size(); index++) {
      for (HeldBatch.Slot slot : path.get(index).bundles()) {
        int member = slot.header().stream().member();
        if (counters.isOrdered(slot.header())) {
          continue;
        }
        if (index == path.size() - 1
            && backlog.estimateBacklogMs(member, counts.getOrDefault(member, 0L))
                > MAX_VOTED_BUDGETS * backlog.getBudgetMs()) {
          return false;
        }
        counts.merge(member, (long) slot.header().instructionCount(), Long::sum);
      }
    }
    return true;
  }

  private boolean exceedsLimits(int member, double budgetShare, double penaltyFactor) {
    if (!backlog.isMeasured()) {
      return false;
    }
    if (nextCount.restartIfExpired(timing.laneIntervalMs())) {
      countBatchedInstructions();
    }
    return backlog.getRemainingPenaltyMs(member, penaltyFactor) > 0
        || backlog.estimateBacklogMs(member, batchedCounts.getOrDefault(member, 0L))
            >= budgetShare * backlog.getBudgetMs();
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
