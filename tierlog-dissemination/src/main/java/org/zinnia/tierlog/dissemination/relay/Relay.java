package org.zinnia.tierlog.dissemination.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.message.DisseminationMessage.PushedChunk;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayRefusal;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelaySubscription;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Pushes one lane's batches to this replica's subscribers. It keeps the latest ones in memory, so a
 * new subscriber's gap is filled at once, in order, and with no batch twice.
 */
public final class Relay {
  public static final int MAX_RECENT_COUNT = 64;
  public static final long MAX_RECENT_BYTES = 2L * Limits.MAX_BATCH_BYTES;

  private final StepClock clock;
  private final Outbox outbox;
  private final Epoch epoch;
  private final ValidatorSet committee;
  private final BooleanSupplier isBusy;
  private final UploadLimiter upload;
  private final Set<Integer> plannedReceivers;

  /** For each subscriber, whether it has asked for small batches too. */
  private final Map<Integer, Boolean> subscribers = new LinkedHashMap<>();

  private final Deque<Push> recentPushes = new ArrayDeque<>();
  private long recentBytes;
  private long lastPushMs = Long.MIN_VALUE / 2;

  /** A commit that no pushed header carries. */
  private @Nullable LaneCommit commit;

  private long commitDueMs = Long.MAX_VALUE;

  private record Push(BatchDelivery delivery, Set<Integer> receivers, long timeMs) {}

  /**
   * Starts with the subscribers of {@code plan}.
   *
   * @param isBusy whether this replica's upload is needed for other work. It then pushes only to
   *     its own committee, and refuses the others
   */
  public Relay(
      StepClock clock,
      Outbox outbox,
      Epoch epoch,
      ValidatorSet committee,
      RelayPlan plan,
      BooleanSupplier isBusy,
      UploadLimiter upload) {
    this.upload = upload;
    this.clock = clock;
    this.outbox = outbox;
    this.epoch = epoch;
    this.committee = committee;
    this.isBusy = isBusy;
    boolean isLeader = committee.getLeader(committee.getFirstView()) == outbox.getSelf();
    this.plannedReceivers =
        new LinkedHashSet<>(isLeader ? List.of() : plan.listReceivers(outbox.getSelf()));
    plannedReceivers.forEach(member -> subscribers.put(member, !committee.contains(member)));
  }

  /** Returns whether {@code member} may subscribe without being a neighbour. */
  public boolean isPlannedReceiver(int member) {
    return plannedReceivers.contains(member) || isFellowValidator(member);
  }

  public boolean isSubscribed(int member) {
    return subscribers.containsKey(member);
  }

  public List<Integer> listUnplannedSubscribers() {
    return subscribers.keySet().stream().filter(member -> !isPlannedReceiver(member)).toList();
  }

  /** Returns the number of subscribers, or 0 if the lane is idle. */
  public int countBusySubscribers() {
    return clock.getNowMs() - lastPushMs < epoch.getTiming().laneTimeoutMs()
        ? subscribers.size()
        : 0;
  }

  public void addSubscriber(int member, RelaySubscription subscription) {
    if (!isServed(member)
        || (upload.isSaturated() && !isSubscribed(member) && !isFellowValidator(member))) {
      refuseSubscriber(member);
      return;
    }
    subscribers.put(member, subscription.includesSmall());
    for (Push push : recentPushes) {
      if (push.delivery().createOffer().getRank().isAbove(subscription.received())
          && isRequested(member, push.delivery())
          && push.receivers().add(member)) {
        outbox.send(member, push.delivery());
      }
    }
    if (commit != null && !isFellowValidator(member)) {
      outbox.send(member, commit);
    }
  }

  public void refuseSubscriber(int member) {
    removeSubscriber(member);
    outbox.send(member, new RelayRefusal(committee.getEngine()));
  }

  public void removeSubscriber(int member) {
    subscribers.remove(member);
  }

  /** Passes on a batch that has been stored, and that the leader's signature covers. */
  public void pushBatch(BatchDelivery delivery) {
    Proposal batch = delivery.proposal();
    if (commit != null
        && batch.getJustify().isCommit()
        && !isAbove(commit.certificate(), batch.getJustify())) {
      commit = null;
    }
    int proposer = committee.getLeader(batch.getView());
    List.copyOf(subscribers.keySet()).stream()
        .filter(member -> !isServed(member))
        .forEach(this::refuseSubscriber);
    Set<Integer> receivers = new LinkedHashSet<>(subscribers.keySet());
    receivers.removeIf(member -> member == proposer || !isRequested(member, delivery));
    outbox.multicast(receivers, delivery);

    lastPushMs = clock.getNowMs();
    upload.onPushed(this, delivery.body().getLength(), receivers.size());
    recentPushes.add(new Push(delivery, receivers, lastPushMs));
    recentBytes += delivery.body().getLength();
    while (recentPushes.size() > MAX_RECENT_COUNT || recentBytes > MAX_RECENT_BYTES) {
      removeOldestPush();
    }
  }

  /** Passes on a chunk that the leader has signed, without waiting for the rest of its bundle. */
  public void pushChunk(PushedChunk chunk) {
    outbox.multicast(subscribers.keySet(), chunk);
  }

  /** Passes on a commit after a lane interval, unless a batch has carried it by then. */
  public void pushCommit(LaneCommit newCommit) {
    int delayMs = clock.applyPace(epoch.getTiming()).laneIntervalMs();
    if (commit == null || isAbove(newCommit.certificate(), commit.certificate())) {
      commitDueMs =
          Math.min(commit == null ? Long.MAX_VALUE : commitDueMs, clock.getNowMs() + delayMs);
      commit = newCommit;
    }
  }

  /** Forgets what is ordered and a timeout old. A subscriber that is further behind fetches it. */
  public void onOrdered(long height) {
    while (!recentPushes.isEmpty()
        && recentPushes.getFirst().delivery().proposal().getHeight() <= height
        && clock.getNowMs() - recentPushes.getFirst().timeMs()
            > epoch.getTiming().laneTimeoutMs()) {
      removeOldestPush();
    }
    if (commit != null && commit.certificate().getCommitted().height() <= height) {
      commit = null;
    }
  }

  public void poll() {
    if (commit != null && commitDueMs != Long.MAX_VALUE && clock.isDue(commitDueMs)) {
      commitDueMs = Long.MAX_VALUE;
      outbox.multicast(
          subscribers.keySet().stream().filter(member -> !committee.contains(member)).toList(),
          commit);
    }
  }

  /** Refuses the latest subscriber that is outside this replica's committee, if there is one. */
  void shedSubscriber() {
    subscribers.keySet().stream()
        .filter(member -> !isFellowValidator(member))
        .reduce((_, later) -> later)
        .ifPresent(this::refuseSubscriber);
  }

  private boolean isServed(int member) {
    return isFellowValidator(member) || !isBusy.getAsBoolean();
  }

  private boolean isFellowValidator(int member) {
    return committee.contains(member) && committee.contains(outbox.getSelf());
  }

  private boolean isRequested(int member, BatchDelivery delivery) {
    return subscribers.getOrDefault(member, false)
        || RelayPlan.isLarge(committee, delivery.proposal());
  }

  private void removeOldestPush() {
    recentBytes -= recentPushes.removeFirst().delivery().body().getLength();
  }

  private static boolean isAbove(QuorumCertificate commit, QuorumCertificate other) {
    return commit.getCommitted().height() > other.getCommitted().height();
  }
}
