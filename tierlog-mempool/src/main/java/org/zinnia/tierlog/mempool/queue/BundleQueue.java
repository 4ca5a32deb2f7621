package org.zinnia.tierlog.mempool.queue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * A lane leader's waiting bundles, served by self-clocked weighted fair queueing. Each member is a
 * flow with its {@link LoadMeter#getQueueWeight}, so one that floods the lane delays only itself.
 * Each validator has a flow for its {@link InclusionDeadline} and one for its {@link
 * ThroughputWatch}, so a correct leader satisfies both.
 */
final class BundleQueue {
  /** The share of a busy lane for the validators' flows, if each validator uses one of its two. */
  static final double VALIDATOR_SHARE = 0.5;

  /**
   * A flow of the guaranteed weight keeps this much of its unused share, so that its bursts go
   * first.
   */
  private static final double BURST_COST = 128 << 10;

  private final BatchedSequences sequences;
  private final LoadMeter load;
  private final ExecutionBudget budget;
  private final int committeeSize;
  private final Map<FlowId, ScheduledFlow> flows = new LinkedHashMap<>();

  private final Map<Integer, Long> unorderedCostsByMember = new HashMap<>();

  private final Map<Integer, BundleHeader> lastDemandsByValidator = new HashMap<>();

  /** The finish tag of the last bundle that was served, in cost per weight. */
  private double virtualTime;

  /** The finish tag of each flow's last bundle since the queue was empty. */
  private final Map<FlowId, Double> finishTags = new HashMap<>();

  private enum FlowKind {
    MEMBER,
    DEMANDED,
    WATCHED
  }

  private record FlowId(int member, FlowKind kind) {}

  private static final class ScheduledFlow {
    final FlowId id;
    final Flow bundles;
    double startTag;

    ScheduledFlow(FlowId id, Flow bundles, double startTag) {
      this.id = id;
      this.bundles = bundles;
      this.startTag = startTag;
    }
  }

  private record Turn(ScheduledFlow flow, VerifiedBundle bundle, double finishTag) {}

  BundleQueue(
      BatchedSequences sequences, LoadMeter load, ExecutionBudget budget, int committeeSize) {
    this.budget = budget;
    this.sequences = sequences;
    this.load = load;
    this.committeeSize = committeeSize;
  }

  /** Returns whether any queued bundle continues its stream, within its member's budget. */
  boolean hasReadyBundle() {
    return flows.values().stream().anyMatch(flow -> findReadyBundle(flow) != null);
  }

  /** Like {@link #hasReadyBundle}, for the validators' demands alone. */
  boolean hasReadyDemand() {
    return flows.values().stream()
        .anyMatch(flow -> flow.id.kind() == FlowKind.DEMANDED && findReadyBundle(flow) != null);
  }

  void clear() {
    flows.clear();
    finishTags.clear();
    virtualTime = 0;
  }

  /** Queues a new bundle and returns whether it stays. Its member may queue {@code maxCost}. */
  boolean offerBundle(VerifiedBundle bundle, long maxCost) {
    return getFlow(new FlowId(bundle.getHeader().stream().member(), FlowKind.MEMBER))
        .offerBundle(bundle, maxCost);
  }

  /**
   * Queues the demand of {@code validator} in place of its previous one. A correct validator
   * demands only a bundle whose predecessors are ordered, so more than f equal demands close a gap
   * that a leader still sees because it lags behind tier 2.
   */
  void setDemand(int validator, VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    lastDemandsByValidator.put(validator, header);
    if (Collections.frequency(lastDemandsByValidator.values(), header)
        > Quorums.getFaultTolerance(committeeSize)) {
      sequences.addOrderableBundle(header);
      budget.addOrderableBundle(header);
    }
    FlowId id = new FlowId(validator, FlowKind.DEMANDED);
    flows.remove(id);
    getFlow(id).offerBundle(bundle, Long.MAX_VALUE);
  }

  /**
   * Queues a bundle that {@code validator} watches. The limit has slack, since the validator may
   * see a block first.
   */
  void offerWatchedBundle(int validator, VerifiedBundle bundle) {
    getFlow(new FlowId(validator, FlowKind.WATCHED))
        .offerBundle(bundle, 2 * ThroughputWatch.MAX_WATCHED_COST);
  }

  void expireBlockedStreams() {
    flows.values().forEach(flow -> flow.bundles.expireBlockedStreams());
  }

  /**
   * Removes bundles in fair order, until they cost {@code maxCost} or fill a batch.
   *
   * @param unordered the lane's batches that the members' shares have not been charged with yet
   */
  List<VerifiedBundle> takeBundles(long maxCost, List<HeldBatch> unordered) {
    unorderedCostsByMember.clear();
    unordered.forEach(
        batch -> batch.bundles().forEach(slot -> addUnorderedCost(slot.header(), slot.length())));
    double validatorWeight = computeValidatorWeight();
    PriorityQueue<Turn> turns = new PriorityQueue<>(Comparator.comparingDouble(Turn::finishTag));
    flows.values().forEach(flow -> scheduleTurn(flow, validatorWeight, turns));

    List<VerifiedBundle> taken = new ArrayList<>();
    long takenCost = 0;
    while (!turns.isEmpty() && takenCost < maxCost) {
      Turn turn = turns.remove();
      // Another flow may have had the same bundle, or another of its member.
      if (sequences.continuesStream(turn.bundle().getHeader())
          && isWithinBudget(turn.flow(), turn.bundle())) {
        takenCost += Cost.computeBundleCost(turn.bundle());
        if (takenCost > Limits.MAX_BATCH_BYTES) {
          break;
        }
        taken.add(turn.bundle());
        addUnorderedCost(turn.bundle().getHeader(), turn.bundle().getByteCount());
        sequences.addBundle(turn.bundle().getHeader());
        budget.onBatched(turn.bundle().getHeader());
        virtualTime = Math.max(virtualTime, turn.finishTag());
        turn.flow().bundles.removeBundle(turn.bundle());
        finishTags.put(turn.flow().id, turn.finishTag());
        turn.flow().startTag = computeStartTag(turn.flow().id);
      }
      scheduleTurn(turn.flow(), validatorWeight, turns);
    }
    flows.values().removeIf(flow -> flow.bundles.isEmpty());
    if (flows.isEmpty()) {
      clear();
    }
    return taken;
  }

  private @Nullable VerifiedBundle findReadyBundle(ScheduledFlow flow) {
    VerifiedBundle bundle = flow.bundles.findNextBundle();
    return bundle != null && isWithinBudget(flow, bundle) ? bundle : null;
  }

  /** Validators depose a leader for omitting their bundles, so they apply the budget to those. */
  private boolean isWithinBudget(ScheduledFlow flow, VerifiedBundle bundle) {
    return flow.id.kind() != FlowKind.MEMBER
        || !budget.isExhausted(bundle.getHeader().stream().member(), 0);
  }

  private void scheduleTurn(ScheduledFlow flow, double validatorWeight, PriorityQueue<Turn> turns) {
    VerifiedBundle bundle = findReadyBundle(flow);
    if (bundle != null) {
      long cost = Cost.computeBundleCost(bundle);
      double weight =
          flow.id.kind() != FlowKind.MEMBER
              ? validatorWeight / (isBesideDemand(flow.id) ? 2 : 1)
              : load.getQueueWeight(
                  flow.id.member(),
                  cost + unorderedCostsByMember.getOrDefault(flow.id.member(), 0L));
      turns.add(new Turn(flow, bundle, flow.startTag + cost / weight));
    }
  }

  private boolean isBesideDemand(FlowId id) {
    return id.kind() == FlowKind.WATCHED
        && flows.containsKey(new FlowId(id.member(), FlowKind.DEMANDED));
  }

  private void addUnorderedCost(BundleHeader header, int byteCount) {
    unorderedCostsByMember.merge(
        header.stream().member(), Cost.computeBundleCost(byteCount), Long::sum);
  }

  private double computeValidatorWeight() {
    double memberWeight = 0;
    for (FlowId id : flows.keySet()) {
      memberWeight += id.kind() != FlowKind.MEMBER ? 0 : load.getQueueWeight(id.member(), 0);
    }
    return Math.max(1, memberWeight) * VALIDATOR_SHARE / (1 - VALIDATOR_SHARE) / committeeSize;
  }

  private double computeStartTag(FlowId id) {
    return Math.max(
        finishTags.getOrDefault(id, Double.NEGATIVE_INFINITY),
        virtualTime - BURST_COST / load.getGuaranteedWeight());
  }

  private Flow getFlow(FlowId id) {
    return flows.computeIfAbsent(
            id,
            _ ->
                new ScheduledFlow(
                    id,
                    id.kind() == FlowKind.MEMBER
                        ? new MemberFlow(sequences)
                        : new ValidatorFlow(sequences),
                    computeStartTag(id)))
        .bundles;
  }
}
