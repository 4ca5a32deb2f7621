package org.zinnia.tierlog.mempool.queue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * A validator's check of the rate at which the leader includes the bundles that it passes on. The
 * {@link InclusionDeadline} alone would let a leader hold a member to one bundle in each deadline.
 * See journal/bugs/bug-643-leader-serves-only-demands.md.
 */
final class ThroughputWatch {
  /** What a validator watches of all members together. */
  static final long MAX_WATCHED_COST = 4 << 20;

  private final StepClock clock;
  private final Lane lane;
  private final LoadMeter load;
  private final StreamCounters counters;
  private final ServiceClock serviceClock;
  private final long maxMemberCost;
  private final Deadline nextCheck;
  private final Deadline verdictExpiry;
  private final LastingBacklog lastingBacklog;

  /** How long an entry replica may take to try every validator. */
  private final long rotationMs;

  /** The unbatched bundles, in the order in which they were sent. */
  private final Deque<WatchedBundle> bundles = new ArrayDeque<>();

  /** Those that were seen in a batch and are unordered. That batch may have been made up. */
  private final Deque<WatchedBundle> batchedBundles = new ArrayDeque<>();

  private final Map<Integer, Long> costsByMember = new HashMap<>();
  private final Map<Integer, Long> instructionCountsByMember = new HashMap<>();

  /** The branch up to {@link #branchTip}, followed by {@link #bundles}. */
  private final BatchedSequences sequences;

  private @Nullable ProposalRef branchTip;

  /** How far the lane's commits are behind {@link LoadMeter#getMinBackloggedRate}. */
  private double lagMs;

  private long checkedMs;

  /** Is 2 once another bundle's demand has taken half of this validator's rate. */
  private int queueingFactor = 1;

  /**
   * A correct leader has served the bundle and its predecessors {@code queueingMs} after {@code
   * start}.
   */
  private record WatchedBundle(
      BundleHeader header, long cost, long sentMs, ServiceClock.Mark start, double queueingMs) {}

  ThroughputWatch(
      StepClock clock, Epoch epoch, Lane lane, LoadMeter load, StreamCounters counters) {
    this.clock = clock;
    this.lane = lane;
    this.load = load;
    this.counters = counters;
    this.serviceClock = new ServiceClock(clock, lane, load);
    this.maxMemberCost = MAX_WATCHED_COST / epoch.getValidators().getSize();
    this.nextCheck = new Deadline(clock);
    this.verdictExpiry = new Deadline(clock);
    this.rotationMs = (long) lane.getCommittee().getSize() * load.getTiming().grantLifetimeMs();
    this.lastingBacklog = new LastingBacklog(clock, load, lane.getIndex(), rotationMs);
    this.sequences = new BatchedSequences(counters);
  }

  /**
   * Watches the bundle if it continues its stream and fits its member's part, and returns whether
   * it does.
   */
  boolean tryWatchBundle(VerifiedBundle bundle) {
    refreshBranch();
    BundleHeader header = bundle.getHeader();
    long cost = Cost.computeBundleCost(bundle);
    if (!sequences.continuesStream(header)
        || costsByMember.getOrDefault(header.stream().member(), 0L) + cost > maxMemberCost) {
      return false;
    }
    ServiceClock.Mark now = serviceClock.advanceClock();
    WatchedBundle last = bundles.peekLast();
    double precedingMs =
        last == null
            ? 0
            : last.queueingMs() - (now.serviceMs() - last.start().serviceMs()) / queueingFactor;
    double rate =
        BundleQueue.VALIDATOR_SHARE
            * load.getLaneRate(lane.getIndex())
            / lane.getCommittee().getSize();
    addBundle(
        new WatchedBundle(
            header, cost, clock.getNowMs(), now, Math.max(0, precedingMs) + cost / rate));
    return true;
  }

  /** Returns how many of the member's instructions are watched and were last seen in no batch. */
  long getInstructionCount(int member) {
    refreshBranch();
    return instructionCountsByMember.getOrDefault(member, 0L);
  }

  private void refreshBranch() {
    if (!lane.findLiveTip().equals(branchTip)) {
      removeBatchedBundles();
    }
  }

  void onViewChange() {
    bundles.clear();
    batchedBundles.clear();
    branchTip = null;
    lagMs = 0;
    lastingBacklog.reset();
    verdictExpiry.expire();
  }

  void onCommitted(long cost) {
    serviceClock.onCommitted(cost);
    lagMs = Math.max(0, lagMs - cost / load.getMinBackloggedRate());
  }

  /**
   * Returns whether the leader was too slow. That holds until an entry replica has had time to try
   * every validator.
   */
  boolean pollSlowness(@Nullable VerifiedBundle demand) {
    boolean isOldestLate = false;
    boolean hasWork = !bundles.isEmpty() || (lane.isCommitOverdue() && !batchedBundles.isEmpty());
    if (hasWork && nextCheck.restartIfExpired(load.getTiming().laneIntervalMs())) {
      removeBatchedBundles();
      if (demand != null && !sequences.isObsolete(demand.getHeader())) {
        queueingFactor = 2;
      }
      if (!bundles.isEmpty() && checkOldestBundle(bundles.getFirst())) {
        verdictExpiry.restart(rotationMs);
      }
      isOldestLate = !bundles.isEmpty() && isLate(bundles.getFirst());
    }
    if (lastingBacklog.pollBacklog(isOldestLate)) {
      verdictExpiry.restart(rotationMs);
    }
    return !verdictExpiry.hasExpired();
  }

  /** Returns whether this validator's flow, or the whole lane, is behind its rate. */
  private boolean checkOldestBundle(WatchedBundle oldest) {
    long elapsedMs = Math.min(clock.getNowMs() - checkedMs, load.getTiming().roundTripMs());
    checkedMs = clock.getNowMs();
    double minWindow = load.getMinBackloggedRate() * load.getTiming().orderWindowMs();
    boolean hasBacklogAndRoom =
        clock.getNowMs() - oldest.sentMs() > load.getTiming().minHedgeDelayMs()
            && lane.getCommittedCost() < ServiceClock.FULL_WINDOW_SHARE * minWindow;
    lagMs = Math.max(0, lagMs + (hasBacklogAndRoom ? elapsedMs : -elapsedMs));
    double waitedMs = serviceClock.measureElapsedMs(oldest.start());
    return (lagMs > load.getTiming().targetDelayMs()
            && waitedMs > load.getTiming().minHedgeDelayMs())
        || waitedMs > queueingFactor * oldest.queueingMs() + load.getTiming().targetDelayMs();
  }

  private boolean isLate(WatchedBundle bundle) {
    return clock.getNowMs() - bundle.sentMs()
        > load.getTiming().minHedgeDelayMs() + Timing.computeChunkingMs((int) bundle.cost());
  }

  private void removeBatchedBundles() {
    branchTip = lane.findLiveTip();
    sequences.resetBranch(lane.getChain().getPath(0, branchTip));
    batchedBundles.removeIf(
        bundle ->
            counters.isOrdered(bundle.header()) || !counters.matchesGeneration(bundle.header()));
    List<WatchedBundle> previous = new ArrayList<>();
    if (lane.isCommitOverdue()) {
      previous.addAll(batchedBundles);
      batchedBundles.clear();
    }
    previous.addAll(bundles);
    bundles.clear();
    costsByMember.clear();
    instructionCountsByMember.clear();
    for (WatchedBundle bundle : previous) {
      if (sequences.continuesStream(bundle.header())) {
        addBundle(bundle);
      } else if (sequences.isObsolete(bundle.header())) {
        batchedBundles.add(bundle);
      }
    }
    if (bundles.isEmpty()) {
      lagMs = 0;
      queueingFactor = 1;
    }
  }

  private void addBundle(WatchedBundle bundle) {
    bundles.add(bundle);
    sequences.addBundle(bundle.header());
    costsByMember.merge(bundle.header().stream().member(), bundle.cost(), Long::sum);
    instructionCountsByMember.merge(
        bundle.header().stream().member(), (long) bundle.header().instructionCount(), Long::sum);
  }
}
