package org.zinnia.tierlog.core.lane;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Who pushes one lane's batches to this replica, and to whom it pushes them.
 *
 * <p>By default slot j of the lane's committee supplies slot j of every other committee, so that
 * every replica uploads about as much as it downloads. Both ends compute that without a message. A
 * replica whose supplier fails it subscribes to a peer that has answered a pull.
 */
public final class Relay {
  /** A miss outweighs this many timely batches. */
  private static final int MISS_SCORE = 8;

  private static final int MAX_SCORE = 4 * MISS_SCORE;
  private static final int MIN_REGIONAL_SUBSTITUTES = 4;

  private final ReplicaContext context;
  private final Epoch epoch;
  private final ValidatorSet committee;
  private final RelayExemptions exemptions;
  private final SequencedSet<Integer> subscribers = new LinkedHashSet<>();
  private final Deadline supplierSilence;
  private final Deadline nextMove;
  private final List<PeerMessage> deferred = new ArrayList<>();
  private final Deadline deferralEnd;

  /** The member that pushes to this replica, or -1 in this replica's own lane. */
  private int supplier;

  private int score;
  private boolean isPaused;

  Relay(ReplicaContext context, Epoch epoch, ValidatorSet committee, RelayExemptions exemptions) {
    this.context = context;
    this.exemptions = exemptions;
    this.epoch = epoch;
    this.committee = committee;
    this.supplierSilence = context.createDeadline();
    this.deferralEnd = context.createDeadline();
    this.nextMove = context.createDeadline();
    if (committee.contains(context.getSelf())) {
      supplier = -1;
      epoch.getValidators().getMembers().stream()
          .filter(
              member ->
                  !committee.contains(member)
                      && getFirstSupplier(epoch, committee, member) == context.getSelf())
          .forEach(subscribers::add);
    } else {
      supplier = getFirstSupplier(epoch, committee, context.getSelf());
    }
  }

  /**
   * Returns who supplies {@code member}, which is outside {@code committee}, as an epoch starts.
   */
  public static int getFirstSupplier(Epoch epoch, ValidatorSet committee, int member) {
    return getDefaultSupplier(
        epoch,
        committee,
        member,
        List.of(committee.getLeader(View.FIRST), epoch.getValidators().getLeader(View.FIRST))
            ::contains);
  }

  /**
   * Returns the slot of {@code member} in its own committee, or 0 if it is no member of the epoch.
   */
  static int getSlot(Epoch epoch, int member) {
    return Math.max(0, epoch.getCommittees().get(epoch.getLane(member)).getIndex(member));
  }

  /**
   * The subscribers of an exempt slot are spread over the other slots, in their own region if that
   * has enough.
   */
  private static int getDefaultSupplier(
      Epoch epoch, ValidatorSet committee, int member, IntPredicate isExempt) {
    int supplier = committee.getMembers().get(getSlot(epoch, member) % committee.getSize());
    // A replica that only replays the epoch has no region in it.
    if (!isExempt.test(supplier) || !epoch.getValidators().contains(member)) {
      return supplier;
    }
    String region = epoch.getConfiguration().getMember(member).region();
    List<Integer> others =
        committee.getMembers().stream().filter(other -> !isExempt.test(other)).toList();
    List<Integer> near =
        others.stream()
            .filter(other -> epoch.getConfiguration().getMember(other).region().equals(region))
            .toList();
    List<Integer> substitutes = near.size() >= MIN_REGIONAL_SUBSTITUTES ? near : others;
    return substitutes.isEmpty()
        ? supplier
        : substitutes.get(epoch.getLane(member) % substitutes.size());
  }

  /**
   * Tells the supplier of this replica's subscription, which an earlier incarnation may have
   * cancelled.
   */
  void renewSubscription() {
    if (supplier >= 0) {
      sendSubscription(supplier, true);
    }
  }

  boolean isSupplier(int member) {
    return member == supplier;
  }

  /** Sends a message to the subscribers, after those that were deferred. */
  void push(PeerMessage message) {
    defer(message);
    flush();
  }

  /**
   * Keeps a message that nobody waits for until the next push, so that it costs no packet or
   * wake-up of its own.
   */
  void defer(PeerMessage message) {
    if (deferred.isEmpty()) {
      deferralEnd.restart(epoch.getParameters().laneIntervalMs());
    }
    deferred.add(message);
  }

  /**
   * A replica that {@code isCatchingUp} cannot use the newest batches, and has no time for them.
   */
  void poll(boolean isCatchingUp) {
    if (supplier >= 0 && isPaused != isCatchingUp) {
      isPaused = isCatchingUp;
      sendSubscription(supplier, !isPaused);
    }
    if (!deferred.isEmpty() && deferralEnd.hasExpired()) {
      flush();
    }
  }

  private void flush() {
    if (!subscribers.isEmpty()) {
      deferred.forEach(message -> context.outbox().multicast(subscribers, message));
    }
    deferred.clear();
  }

  /**
   * Adds or removes a subscriber. At the limit the oldest one is dropped, and will move on by
   * itself.
   */
  void onSubscription(int member, boolean isActive) {
    if (!isActive) {
      subscribers.remove(member);
    } else if (!committee.contains(member)
        && subscribers.add(member)
        && subscribers.size() > 3 * epoch.getLaneCount()) {
      subscribers.removeFirst();
    }
  }

  void cancelSubscription(int member) {
    sendSubscription(member, false);
  }

  /** Reports a new batch from the supplier, in a view that {@code leader} leads. */
  void onPushed(int leader) {
    Parameters parameters = epoch.getParameters();
    supplierSilence.restart(2L * parameters.roundTripMs() + parameters.laneIntervalMs());
    score = Math.max(0, score - 1);
    IntPredicate isExempt = member -> member == leader || exemptions.isExempt(member);
    if (isExempt.test(supplier)) {
      moveTo(getDefaultSupplier(epoch, committee, context.getSelf(), isExempt));
    }
  }

  /**
   * Reports a batch that had to be pulled from {@code member}. A silent or slow supplier is
   * replaced by it.
   */
  void onPulled(int member) {
    score += MISS_SCORE;
    if (supplierSilence.hasExpired() || score >= MAX_SCORE) {
      moveTo(member);
    }
  }

  private void moveTo(int member) {
    if (nextMove.restartIfExpired(epoch.getParameters().laneTimeoutMs())) {
      if (member != supplier) {
        cancelSubscription(supplier);
      }
      supplier = member;
      score = 0;
      renewSubscription();
    }
  }

  private void sendSubscription(int member, boolean isActive) {
    context.outbox().send(member, new PeerMessage.Subscription(committee.getEngine(), isActive));
  }
}
