package org.zinnia.tierlog.core.lane;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.RelayRoster;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Pushes one lane's batches: to this replica's receivers in the batch's {@link RelayPlan}, and to
 * the subscribers that their own supplier has failed.
 */
final class Relay {
  /** A batch whose copies for the whole committee are smaller than this is not worth a hub. */
  private static final int MAX_DIRECT_BYTES = 1 << 20;

  /** A replica has as many subscribers as there are lanes, or this many if that is more. */
  private static final int MIN_SUBSCRIBER_LIMIT = 8;

  private final ReplicaContext context;
  private final Parameters parameters;
  private final ValidatorSet committee;
  private final RosterHistory rosters;
  private final int maxSubscriberCount;

  // When each request expires, by member.
  private final SequencedMap<Integer, Long> subscriptionEndsMs = new LinkedHashMap<>();
  private final Map<Integer, Long> pauseEndsMs = new HashMap<>();

  private final List<Push> deferred = new ArrayList<>();
  private final Deadline deferralEnd;
  private final Deadline nextAnnouncement;
  private @Nullable RelayRoster announced;

  private record Push(Collection<Integer> receivers, PeerMessage message) {}

  Relay(ReplicaContext context, Epoch epoch, ValidatorSet committee, RosterHistory rosters) {
    this.context = context;
    this.parameters = epoch.getParameters();
    this.committee = committee;
    this.rosters = rosters;
    this.maxSubscriberCount = Math.max(MIN_SUBSCRIBER_LIMIT, epoch.getLaneCount());
    this.deferralEnd = context.createDeadline();
    this.nextAnnouncement = context.createDeadline();
  }

  /** Returns how long a subscription, a pause or an exemption lasts unless it is renewed. */
  static long getLeaseMs(Parameters parameters) {
    return 2L * parameters.laneTimeoutMs();
  }

  /** Returns whether the batch goes through hubs. The leader sends a smaller one to all members. */
  boolean isLarge(Proposal batch) {
    return (long) batch.getBatch().byteCount() * (committee.getSize() - 1) > MAX_DIRECT_BYTES;
  }

  boolean isSubscriber(int member) {
    return subscriptionEndsMs.getOrDefault(member, 0L) > context.getNowMs();
  }

  /** Passes on a batch that has just been stored. */
  void pushBatch(PeerMessage.BatchDelivery delivery) {
    Proposal batch = delivery.proposal();
    RosterHistory.Route route = rosters.getRoute(batch);
    int proposer = committee.getLeader(batch.getView());
    Set<Integer> receivers = listReceivers(route);
    receivers.remove(proposer);
    if (proposer == context.getSelf()) {
      receivers.removeIf(committee::contains);
    } else if (!isLarge(batch)) {
      receivers.removeIf(this::isServedByLeader);
    }
    if (proposer != context.getSelf()) {
      announceRoster(route, route.receivers());
    }
    defer(receivers, delivery);
    // A view's first batch, although empty, tells entry replicas who leads.
    if (batch.getBatch().hasContent() || !batch.getView().equals(batch.getJustify().getView())) {
      flush();
    }
  }

  /** Passes on a commit that no later batch will carry. */
  void pushCommit(PeerMessage.LaneCommit commit) {
    Set<Integer> receivers = listReceivers(rosters.getLatest());
    receivers.removeIf(this::isServedByLeader);
    defer(receivers, commit);
  }

  /** A member of the committee subscribes when its leader sends it nothing. */
  private boolean isServedByLeader(int member) {
    return committee.contains(member) && !isSubscriber(member);
  }

  /**
   * Sends the route's roster ahead of its first batch, and again each timeout for receivers that
   * have lost it.
   */
  void announceRoster(RosterHistory.Route route, Collection<Integer> receivers) {
    RelayRoster roster = route.roster();
    if (roster != null && (!roster.equals(announced) || nextAnnouncement.hasExpired())) {
      announced = roster;
      nextAnnouncement.restart(parameters.laneTimeoutMs());
      context.outbox().multicast(receivers, roster);
    }
  }

  /** At the limit the oldest subscriber is dropped, and moves on by itself. */
  void onSubscription(int member, boolean isActive) {
    subscriptionEndsMs.remove(member);
    pauseEndsMs.remove(member);
    if (isActive) {
      subscriptionEndsMs.put(member, context.getNowMs() + getLeaseMs(parameters));
    }
    if (subscriptionEndsMs.size() > maxSubscriberCount) {
      subscriptionEndsMs.pollFirstEntry();
    }
  }

  void onPauseRequest(int member) {
    pauseEndsMs.put(member, context.getNowMs() + getLeaseMs(parameters));
  }

  void poll() {
    if (!deferred.isEmpty() && deferralEnd.hasExpired()) {
      flush();
    }
  }

  private Set<Integer> listReceivers(RosterHistory.Route route) {
    Set<Integer> receivers = new LinkedHashSet<>(route.receivers());
    receivers.removeIf(member -> pauseEndsMs.getOrDefault(member, 0L) > context.getNowMs());
    subscriptionEndsMs.keySet().stream().filter(this::isSubscriber).forEach(receivers::add);
    return receivers;
  }

  /**
   * Keeps a message that nobody waits for until the next push, so that it costs no packet or
   * wake-up of its own.
   */
  private void defer(Collection<Integer> receivers, PeerMessage message) {
    if (receivers.isEmpty()) {
      return;
    }
    if (deferred.isEmpty()) {
      deferralEnd.restart(parameters.laneIntervalMs());
    }
    deferred.add(new Push(receivers, message));
  }

  private void flush() {
    deferred.forEach(push -> context.outbox().multicast(push.receivers(), push.message()));
    deferred.clear();
  }
}
