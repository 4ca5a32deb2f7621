package org.zinnia.tierlog.mempool.queue;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward.Route;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * A validator's check against censorship. It demands one escalated bundle at a time from the
 * leader, and the leader is overdue if the lane does not commit that bundle in time. A correct
 * leader has credit for one demand of each validator, so no backlog excuses it.
 */
final class InclusionDeadline {
  /** A demand that is in a batch at its deadline has this many more timeouts to be committed. */
  private static final int COMMIT_TIMEOUTS = 2;

  private final StepClock clock;
  private final Outbox outbox;
  private final Lane lane;
  private final LoadMeter load;
  private final StreamCounters counters;
  private final Deadline nextCheck;
  private final ServiceClock serviceClock;

  /** One for each entry replica. */
  private final Map<Integer, Escalation> escalations = new LinkedHashMap<>();

  private @Nullable VerifiedBundle demand;
  private ServiceClock.Mark demandStart;
  private boolean isOverdue;

  /**
   * The earliest {@code dueMs} is demanded first, so a large bundle does not hold up small ones.
   */
  private record Escalation(VerifiedBundle bundle, double dueMs) {}

  InclusionDeadline(
      StepClock clock, Outbox outbox, Lane lane, LoadMeter load, StreamCounters counters) {
    this.clock = clock;
    this.outbox = outbox;

    this.lane = lane;
    this.load = load;
    this.counters = counters;
    this.nextCheck = new Deadline(clock);
    this.serviceClock = new ServiceClock(clock, lane, load);
    this.demandStart = serviceClock.advanceClock();
  }

  void addBundle(int entryReplica, VerifiedBundle bundle) {
    Escalation escalation = new Escalation(bundle, clock.getNowMs() + computeDeadlineMs(bundle));
    escalations.merge(entryReplica, escalation, (held, _) -> isOrderable(held) ? held : escalation);
  }

  @Nullable VerifiedBundle getDemand() {
    return demand;
  }

  /** A new leader is sent the demand again, and has a whole deadline. */
  void onViewChange() {

    clearDemand();
  }

  void onCommitted(HeldBatch batch) {
    serviceClock.onCommitted(
        Cost.computeBatchCost(batch.proposal().getBatch(), batch.bundles().size()));
  }

  /** Demands the next bundle from {@code leader}, and returns whether the leader is overdue. */
  boolean pollDemand(int leader) {
    if (escalations.isEmpty() || !nextCheck.restartIfExpired(load.getTiming().laneIntervalMs())) {
      return isOverdue;
    }
    BatchedSequences committed = readBranch(lane.findCommittedTip());
    escalations.values().removeIf(held -> committed.isObsolete(held.bundle().getHeader()));
    VerifiedBundle earliest =
        escalations.values().stream()
            .filter(this::isOrderable)
            .min(Comparator.comparingDouble(Escalation::dueMs))
            .map(Escalation::bundle)
            .orElse(null);

    if (earliest == null) {
      clearDemand();
    } else if (!earliest.equals(demand)) {
      clearDemand();
      demand = earliest;
      demandStart = serviceClock.advanceClock();
      outbox.forwardBundle(
          List.of(leader), lane.getCommittee().getEngine(), Route.DEMANDED, earliest);
    } else {
      double lateMs = serviceClock.measureElapsedMs(demandStart) - computeDeadlineMs(earliest);
      isOverdue =
          lateMs > COMMIT_TIMEOUTS * load.getTiming().laneTimeoutMs()
              || (lateMs > 0
                  && !readBranch(lane.getChain().getNewest()).isObsolete(earliest.getHeader()));
    }
    return isOverdue;
  }

  /** In the fair queue, as much of every other validator's demand may precede this one. */
  private double computeDeadlineMs(VerifiedBundle bundle) {
    double precedingCost =
        lane.getCommittee().getSize()
            * Cost.computeBundleCost(bundle)
            / BundleQueue.VALIDATOR_SHARE;
    return Timing.computeChunkingMs(bundle.getByteCount())
        + Math.max(
            load.getTiming().laneTimeoutMs(),
            load.getTiming().minHedgeDelayMs() + precedingCost / load.getLaneRate(lane.getIndex()));
  }

  private boolean isOrderable(Escalation escalation) {
    return new BatchedSequences(counters).continuesStream(escalation.bundle().getHeader());
  }

  private BatchedSequences readBranch(ProposalRef tip) {
    BatchedSequences sequences = new BatchedSequences(counters);
    sequences.resetBranch(lane.getChain().getPath(0, tip));
    return sequences;
  }

  private void clearDemand() {
    demand = null;
    isOverdue = false;
  }
}
