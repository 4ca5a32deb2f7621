package org.zinnia.tierlog.mempool.entry;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward.Route;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Forwards each member's bundles to the lanes' leaders, within its credit. Credit limits the cost
 * that was sent to a lane and is in no batch yet, so each batch returns credit without a message.
 */
final class CreditSender {
  /** A client assumes this allowance before it is told one. */
  private static final long MIN_ALLOWANCE = 128 << 10;

  /** Half of what the transport queues for one peer. */
  private static final long MAX_CREDIT = 8 << 20;

  private static final int PATH_LIFETIME_TARGET_DELAYS = 16;

  private final StepClock clock;
  private final Outbox outbox;
  private final List<Lane> lanes;
  private final LoadMeter load;
  private final PendingStreams streams;
  private final Map<GrantKey, Grant> grants = new HashMap<>();

  /** By member, as of its last {@link #sendBundles}. */
  private final Map<Integer, Long> allowances = new HashMap<>();

  private final Map<Integer, Path> pathsByLane = new HashMap<>();
  private long throttlingEndMs = Long.MIN_VALUE;

  /** The validator that is sent the bundles for {@code leader}, which may be the leader itself. */
  private record Path(int leader, int receiver, long sinceMs) {}

  private record GrantKey(int lane, int member) {}

  private record Grant(int leader, long cost, boolean isThrottled, long expiryMs) {}

  CreditSender(
      StepClock clock, Outbox outbox, List<Lane> lanes, LoadMeter load, PendingStreams streams) {
    this.clock = clock;
    this.outbox = outbox;
    this.lanes = lanes;
    this.load = load;
    this.streams = streams;
  }

  /** Returns the cost that {@code member} may add to its bundles that wait for credit. */
  long getAllowance(int member) {
    Long allowance = allowances.get(member);
    return allowance == null || streams.getStreams(member).isEmpty()
        ? computeMaxUnsentCost(member)
        : allowance;
  }

  /** Returns the member's credit in all lanes together. */
  long computeTotalCredit(int member) {
    long credit = 0;
    for (Lane lane : lanes) {
      if (lane.getIndex() < load.getActiveLaneCount() || findGrant(lane, member) != null) {
        credit += getCredit(lane, member, load.getActiveLaneCount());
      }
    }
    return credit;
  }

  /** Returns whether the lane's leader has said that the member gets only its fair share. */
  boolean isThrottled(Lane lane, int member) {
    Grant grant = findGrant(lane, member);
    return grant != null
        && grant.isThrottled()
        && clock.getNowMs() < grant.expiryMs() + load.getTiming().grantLifetimeMs();
  }

  /** Returns whether a grant that throttles any member is still valid. */
  boolean hasThrottledMember() {
    return clock.getNowMs() < throttlingEndMs;
  }

  /** Returns the cost of one turn of each stream that {@code member} has in the lane's queue. */
  long computeTurnCost(int lane, int member) {
    return streams.getStreams(member).stream()
        .filter(stream -> stream.getLane() == lane)
        .map(PendingStream::findUnbatchedBundle)
        .filter(Objects::nonNull)
        .mapToLong(Cost::computeBundleCost)
        .sum();
  }

  long countThrottlingLanes(int member) {
    return lanes.stream().filter(lane -> isThrottled(lane, member)).count();
  }

  /**
   * Sends through the committee's next member, in case the leader cannot or will not take bundles
   * from this replica. Each of them checks the leader's rate. Does nothing if the path has changed
   * since {@code failedSinceMs}.
   */
  void switchPath(Lane lane, long failedSinceMs, RandomGenerator random) {
    Path path = pathsByLane.get(lane.getIndex());
    if (path == null || failedSinceMs >= path.sinceMs()) {
      List<Integer> members = new ArrayList<>(lane.getCommittee().getMembers());
      members.removeIf(member -> member == lane.getLeader());
      int index =
          path == null ? random.nextInt(members.size()) : members.indexOf(path.receiver()) + 1;
      int receiver = index < members.size() ? members.get(index) : lane.getLeader();
      pathsByLane.put(lane.getIndex(), new Path(lane.getLeader(), receiver, clock.getNowMs()));
    }
  }

  /** Returns whether the lane's bundles are sent through a validator other than its leader. */
  boolean isPathIndirect(Lane lane) {
    return getReceiver(lane) != lane.getLeader();
  }

  void onGrant(int sender, MempoolMessage.CreditGrant grant) {
    Lane lane = lanes.get(grant.engine().lane());
    if (sender == lane.getLeader()
        && grant.member() == MempoolMessage.CreditGrant.ANY_MEMBER
        && lane.getCommittee().contains(outbox.getSelf())) {
      load.onOverloadNotice();
    } else if (sender == lane.getLeader() && !streams.getStreams(grant.member()).isEmpty()) {
      long expiryMs = clock.getNowMs() + load.getTiming().grantLifetimeMs();
      grants.put(
          new GrantKey(lane.getIndex(), grant.member()),
          new Grant(sender, grant.cost(), grant.isThrottled(), expiryMs));
      throttlingEndMs = grant.isThrottled() ? expiryMs : throttlingEndMs;
      sendBundles(grant.member());
    }
  }

  /** Sends the member's bundles for which there is credit, the oldest first. */
  void sendBundles(int member) {
    long nowMs = clock.getNowMs();
    long[] unbatchedCosts = new long[lanes.size()];
    long unsentCost = 0;
    PriorityQueue<PendingStream> sendable =
        new PriorityQueue<>(Comparator.comparingLong(PendingStream::getNextAcceptedMs));
    for (PendingStream stream : streams.getStreams(member)) {
      stream.skipBatchedBundles(nowMs);
      unbatchedCosts[stream.getLane()] += stream.getUnbatchedCost();
      if (stream.hasSendableBundle()) {
        sendable.add(stream);
      }
    }

    while (!sendable.isEmpty()) {
      PendingStream stream = sendable.remove();
      Lane lane = lanes.get(stream.getLane());
      long credit =
          getCredit(
              lane, member, Math.min(streams.getStreams(member).size(), load.getActiveLaneCount()));
      if (unbatchedCosts[stream.getLane()] < credit && !lane.isDraining()) {
        VerifiedBundle bundle = stream.takeNextBundle(unbatchedCosts[stream.getLane()], nowMs);
        unbatchedCosts[stream.getLane()] += Cost.computeBundleCost(bundle);
        Route route =
            2 * unbatchedCosts[stream.getLane()] > credit ? Route.CREDIT_REQUEST : Route.ENTRY;
        outbox.forwardBundle(
            List.of(getReceiver(lane)), lane.getCommittee().getEngine(), route, bundle);
        if (stream.hasSendableBundle()) {
          sendable.add(stream);
        }
      } else {
        // Only these streams count, so the bundle that fills a gap always gets an allowance.
        unsentCost += stream.getCost() - stream.getSentCost();
      }
    }
    for (PendingStream stream : streams.getStreams(member)) {
      unsentCost += stream.isDraining() ? stream.getCost() - stream.getSentCost() : 0;
    }
    allowances.put(member, computeMaxUnsentCost(member) - unsentCost);
  }

  private int getReceiver(Lane lane) {
    Path path = pathsByLane.get(lane.getIndex());
    long lifetimeMs = (long) PATH_LIFETIME_TARGET_DELAYS * load.getTiming().targetDelayMs();
    return path != null
            && path.leader() == lane.getLeader()
            && clock.getNowMs() - path.sinceMs() < lifetimeMs
        ? path.receiver()
        : lane.getLeader();
  }

  private long computeMaxUnsentCost(int member) {
    return Math.max(MIN_ALLOWANCE, computeTotalCredit(member) / 2);
  }

  private long getCredit(Lane lane, int member, int usedLaneCount) {
    Grant grant = findGrant(lane, member);

    long credit =
        Math.max(
            load.getGuaranteedCredit(member, usedLaneCount),
            grant == null || clock.getNowMs() >= grant.expiryMs() ? 0 : grant.cost());
    return Math.min(credit, MAX_CREDIT);
  }

  private @Nullable Grant findGrant(Lane lane, int member) {
    Grant grant = grants.get(new GrantKey(lane.getIndex(), member));
    return grant != null && grant.leader() == lane.getLeader() ? grant : null;
  }
}
