package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward;
import org.zinnia.tierlog.core.message.MempoolMessage.CreditGrant;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * As a lane leader, admits bundles at a rate that falls more slowly than the recent peak does. It
 * admits demands at once and watched bundles first, and grants no credit.
 */
final class LaneThrottler extends Behavior {
  /** Twice the time constant of the recent peak. */
  private static final int DECAY_TARGET_DELAYS = 32;

  private static final double MIN_COST_PER_MS = 300;
  private static final int MAX_REMEMBERED_COUNT = 4096;

  /** Whether it tells its committee of an overload for as long as it leads. */
  private final boolean claimsOverload;

  private final Deadline nextNotice;
  private final Deadline nextRelease;
  private final SequencedMap<BundleHeader, HeldBundle> watchedBundles = new LinkedHashMap<>();
  private final SequencedMap<BundleHeader, HeldBundle> otherBundles = new LinkedHashMap<>();
  private final SequencedSet<BundleHeader> releasedHeaders = new LinkedHashSet<>();

  /** When it starts to throttle. The first target delay of a tenure measures the offered load. */
  private long startMs = Long.MAX_VALUE;

  private long measuredCost;
  private double costBudget;
  private long releasedMs;

  private record HeldBundle(int sender, BundleForward forward, BundleHeader header, long cost) {}

  LaneThrottler(LiarContext context, Network next, boolean claimsOverload) {
    super(context, next);
    this.claimsOverload = claimsOverload;
    this.nextNotice = new Deadline(context.getClock());
    this.nextRelease = new Deadline(context.getClock());
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    if (!(message instanceof CreditGrant)) {
      next.multicast(members, message);
    }
  }

  @Override
  boolean acceptBundle(VerifiedBundle bundle) {
    return !context.isLaneLeader(context.getCommittee().getEngine());
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage inbound) {
    if (!(inbound.getMessage() instanceof BundleForward forward)
        || !inbound.isVerified()
        || !context.isLaneLeader(forward.engine())) {
      return true;
    }

    VerifiedBundle bundle = inbound.getBundles().getFirst();
    HeldBundle held =
        new HeldBundle(sender, forward, bundle.getHeader(), Cost.computeBundleCost(bundle));
    if (getThrottledMs() < 0) {
      measuredCost += held.cost();
      return true;
    }
    if (forward.route() == BundleForward.Route.DEMANDED) {
      chargeBundle(held);
      return true;
    }
    (forward.route() == BundleForward.Route.WATCHED ? watchedBundles : otherBundles)
        .putIfAbsent(held.header(), held);
    return false;
  }

  @Override
  void poll() {
    ValidatorSet committee = context.getCommittee();
    Timing timing = context.getEpoch().getTiming();
    long nowMs = context.getClock().getNowMs();
    if (!context.isLaneLeader(committee.getEngine())) {
      startMs = Long.MAX_VALUE;
      measuredCost = 0;
      watchedBundles.clear();
      otherBundles.clear();
      return;
    }

    startMs = Math.min(startMs, nowMs + timing.targetDelayMs());
    if (claimsOverload && nextNotice.restartIfExpired(timing.targetDelayMs())) {
      context.reportDeviation(Deviation.FALSE_STATUS);
      next.multicast(
          context.listHonestMembers(committee),
          new CreditGrant(committee.getEngine(), CreditGrant.ANY_MEMBER, 0, true));
    }
    if (nextRelease.restartIfExpired(timing.laneIntervalMs())) {
      double costPerMs =
          Math.max(
              MIN_COST_PER_MS,
              (double) measuredCost
                  / timing.targetDelayMs()
                  * StrictMath.exp(
                      -(double) Math.max(0, getThrottledMs())
                          / DECAY_TARGET_DELAYS
                          / timing.targetDelayMs()));
      costBudget =
          Math.min(0, costBudget) + costPerMs * Math.min(nowMs - releasedMs, timing.roundTripMs());
      releasedMs = nowMs;
      releaseBundles(watchedBundles);
      releaseBundles(otherBundles);
    }
  }

  private void releaseBundles(SequencedMap<BundleHeader, HeldBundle> bundles) {
    while (costBudget > 0 && !bundles.isEmpty()) {
      HeldBundle held = bundles.pollFirstEntry().getValue();
      chargeBundle(held);
      context.injectMessage(held.sender(), held.forward());
      context.getClock().requestPoll();
      context.reportDeviation(Deviation.DELAYED_MESSAGE);
    }
  }

  /** A copy is free, since the lane does not order it. */
  private void chargeBundle(HeldBundle held) {
    if (releasedHeaders.add(held.header())) {
      costBudget -= held.cost();
    }
    if (releasedHeaders.size() > MAX_REMEMBERED_COUNT) {
      releasedHeaders.removeFirst();
    }
  }

  private long getThrottledMs() {
    return context.getClock().getNowMs() - startMs;
  }
}
