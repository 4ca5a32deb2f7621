package org.zinnia.tierlog.dissemination.relay;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.BatchOffer;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayCancellation;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelaySubscription;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Chooses the one peer that pushes a lane's batches to this replica, its <em>relay parent</em>.
 * When a batch that another peer has offered is overdue, that peer becomes the parent. It held the
 * batch first, so the parents form no cycle. Repairs deepen the tree, so the replica tries its
 * planned parent again from time to time. See journal/receivers-choose-parents.md.
 */
public final class ParentSelector {
  private static final int MIN_DELAY_MS = 20;
  private static final int DELAYS_PER_BATCH = 3;

  /** The speed of one copy, when a relay with a link of 1 Gbit/s sends twelve. */
  private static final int COPY_BYTES_PER_MS = 10_000;

  /**
   * Larger batches show a backlog. Links are then saturated, and needless changes of parent cost a
   * fifth of the throughput.
   */
  public static final int MAX_NORMAL_BYTES = 256 << 10;

  private static final int BACKLOG_BYTES_PER_MS = 2500;

  /**
   * After this many parents have failed to deliver one batch, each further one doubles the delay.
   */
  private static final int FREE_CHANGE_COUNT = 2;

  private static final int MAX_BACKOFF_EXPONENT = 5;
  private static final int MAX_FORMER_PARENTS = 6;

  /** The first try of the planned parent follows this many lane timeouts after its failure. */
  private static final int RETURN_TIMEOUTS = 4;

  private final StepClock clock;
  private final Outbox outbox;
  private final Epoch epoch;
  private final ValidatorSet committee;
  private final Chain chain;
  private final Supplier<ProposalRef> newestBatch;
  private final PeerRecords peers;

  /** By peer: the batches that it has offered and that have not arrived. */
  private final Map<Integer, Offers> offersByPeer = new LinkedHashMap<>();

  /** Their pushes may still be in transit. */
  private final SequencedSet<Integer> formerParents = new LinkedHashSet<>();

  /** By peer: when it was asked for a batch that it had offered, until its first push. */
  private final Map<Integer, Long> requestTimesMs = new HashMap<>();

  private int leader;
  private int plannedParent;
  private int parent;
  private boolean isPaused;

  /** The highest rank that a push has had. A gap below it is fetched. */
  private Rank pushedRank;

  private long pushedMs;
  private long subscribedMs;

  /** How often the parent has changed since the last new batch. */
  private int changeCount;

  private boolean isTryingPlannedParent;
  private long returnMs;
  private int returnExponent;

  /** The oldest offer times the delay, and the newest one takes over once that has arrived. */
  private record Offers(Offer oldest, Offer newest) {}

  private record Offer(int peer, BatchOffer batch, long receivedMs) {}

  public ParentSelector(
      StepClock clock,
      Outbox outbox,
      Epoch epoch,
      ValidatorSet committee,
      Chain chain,
      Supplier<ProposalRef> newestBatch,
      PeerRecords peers,
      int plannedParent) {
    this.clock = clock;
    this.outbox = outbox;
    this.epoch = epoch;
    this.committee = committee;
    this.chain = chain;
    this.newestBatch = newestBatch;
    this.peers = peers;
    this.leader = committee.getLeader(committee.getFirstView());
    this.plannedParent = plannedParent;
    this.parent = plannedParent;
    this.pushedRank = new Rank(committee.getFirstView(), 0);
  }

  /** Returns whether {@code peer} is or has recently been asked to push. */
  public boolean isPushSource(int peer) {
    return peer == parent || peer == plannedParent || formerParents.contains(peer);
  }

  /** Lists the neighbours that have offered a batch which has not arrived. */
  public List<Integer> listOfferers() {
    return List.copyOf(offersByPeer.keySet());
  }

  /** Returns whether a push is awaited, or else another parent will be asked. */
  public boolean hasOffers() {
    return !offersByPeer.isEmpty();
  }

  /** Returns whether the relay parents have gone past {@code batch} without pushing it. */
  public boolean hasPassed(ProposalRef batch) {
    return pushedRank.height() >= batch.height();
  }

  /** Returns when a push or a change of parent has last promised progress. */
  public long getProgressMs() {
    return Math.max(pushedMs, subscribedMs);
  }

  public long getSubscribedMs() {
    return subscribedMs;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Returns how much later than an offer a push of {@code byteCount} may be. */
  public long computeDelayMs(int byteCount) {
    Timing timing = clock.applyPace(epoch.getTiming());

    long delayMs =
        computeBaseDelayMs(byteCount)
            << Math.clamp(changeCount - FREE_CHANGE_COUNT, 0, MAX_BACKOFF_EXPONENT);
    return Math.min(delayMs + peers.computeCongestionMs(), timing.laneTimeoutMs());
  }

  public void setLeader(int member) {
    leader = member;
    // A small committee has no hubs.
    if (committee.contains(outbox.getSelf())
        && (member == outbox.getSelf() || RelayPlan.isFlat(committee))) {
      setPlannedParent(member == outbox.getSelf() ? RelayPlan.NONE : member);
    }
  }

  /** Follows the leader's choice of hubs, which are members of this replica's committee. */
  public void setHubs(List<Integer> hubs) {
    setPlannedParent(RelayPlan.findHub(epoch, committee, leader, hubs, outbox.getSelf()));
  }

  /** Reports that {@code peer} claims to hold a batch of a proven view. */
  public void onOffer(int peer, BatchOffer batch) {
    if (isAwaited(batch) && !isPaused && !peers.isForger(peer)) {
      Offer offer = new Offer(peer, batch, clock.getNowMs());
      offersByPeer.merge(
          peer, new Offers(offer, offer), (known, _) -> new Offers(known.oldest(), offer));
    }
  }

  /**
   * Reports a push of a valid batch, before it is stored.
   *
   * @param isNew whether it is the first copy
   * @param isAuthentic whether the leader of a proven view has signed it
   */
  public void onPush(int sender, BatchDelivery push, boolean isNew, boolean isAuthentic) {
    BatchOffer batch = push.createOffer();
    offersByPeer.values().removeIf(offers -> offers.newest().batch().batch().equals(batch.batch()));
    Long requestedMs = requestTimesMs.remove(sender);
    if (requestedMs != null && clock.getNowMs() - requestedMs >= computeDistanceMs(sender)) {
      peers.recordService(sender, clock.getNowMs() - requestedMs - computeDistanceMs(sender));
    }
    // The leader's small batches overtake the large ones, which pass through a hub.
    boolean isShortcut =
        sender == leader && parent != leader && !RelayPlan.isLarge(committee, push.proposal());
    if (isNew && !isShortcut) {
      changeCount = 0;
      pushedMs = clock.getNowMs();
      pushedRank =
          isAuthentic && batch.getRank().isAbove(pushedRank) ? batch.getRank() : pushedRank;
      removeArrivedOffers();
    }

    boolean isPlannedPush =
        sender == plannedParent
            && (sender != leader
                || RelayPlan.isFlat(committee)
                || RelayPlan.isLarge(committee, push.proposal()));
    if (isPlannedPush && isTryingPlannedParent) {
      isTryingPlannedParent = false;
      // The plan is balanced, which matters more in an overload than who is first.
      if (isNew || peers.isOverloaded()) {
        changeParent(plannedParent);
      }
    } else if (isNew
        && parent != plannedParent
        && plannedParent != RelayPlan.NONE
        && clock.getNowMs() >= returnMs
        && (offersByPeer.isEmpty() || peers.isOverloaded())
        && !isPaused) {
      postponeReturn();
      isTryingPlannedParent = true;
      sendSubscription(plannedParent, getReceivedRank());
    }
  }

  /** Without a parent, the next offer is taken at once. */
  public void onRefusal(int sender) {
    requestTimesMs.remove(sender);
    offersByPeer.remove(sender);
    if (sender == parent && sender != leader) {
      if (sender == plannedParent) {
        postponeReturn();
      }
      changeParent(RelayPlan.NONE);
    }
  }

  /** Answers a push, valid or not, that this replica has no subscription for. */
  public void cancelIfUnexpected(int sender) {
    if (sender != leader
        && (isPaused
            || (sender != parent && !(sender == plannedParent && isTryingPlannedParent)))) {
      sendCancellation(sender);
    }
  }

  /**
   * Changes the parent if a batch is overdue.
   *
   * @param isCatchingUp whether pushes would be of no use
   * @param notBeforeMs until when the chunks of a large bundle excuse the parent
   */
  public void poll(boolean isCatchingUp, long notBeforeMs) {
    if (isPaused != isCatchingUp) {
      isPaused = isCatchingUp;
      offersByPeer.clear();
      if (!isPaused) {
        // The replay is fetching the parent's recent batches, and the first pushes queue behind it.
        subscribedMs = clock.getNowMs() + epoch.getTiming().laneTimeoutMs();
        sendSubscription(parent, new Rank(getReceivedRank().view(), Limits.MAX_COUNTER));
      }
    }
    if (offersByPeer.isEmpty()) {
      return;
    }
    removeArrivedOffers();
    Offer overdue = findOverdueOffer();
    if (overdue == null || !clock.isDue(notBeforeMs)) {
      return;
    }
    Offer best =
        offersByPeer.values().stream()
            .map(Offers::oldest)
            .filter(offer -> offer.peer() != parent)
            .min(
                Comparator.comparingLong(this::computePenaltyMs)
                    .thenComparingInt(offer -> peers.getSubscriberCount(offer.peer())))
            .orElse(overdue);
    if (verifyOffer(overdue) && (best.equals(overdue) || verifyOffer(best))) {
      replaceParent(best);
    }
    clock.requestPoll();
  }

  private @Nullable Offer findOverdueOffer() {
    for (Offers offers : offersByPeer.values()) {
      Offer offer = offers.oldest();
      if (offer.peer() == parent) {
        continue;
      }

      long startMs =
          Math.max(
              offer.receivedMs() + computePenaltyMs(offer),
              subscribedMs + computeDistanceMs(parent));

      long delayMs = parent == RelayPlan.NONE ? 0 : computeDelayMs(offer.batch().byteCount());
      // A parent that is delivering earlier batches probably has this one in its queue.
      long dueMs =
          Math.max(Math.clamp(pushedMs, startMs, startMs + delayMs), peers.getResumedMs())
              + delayMs;
      if (clock.isDue(dueMs)) {
        return offer;
      }
    }
    return null;
  }

  /** Returns how much later an offer counts, so that a better peer has time to make one. */
  private long computePenaltyMs(Offer offer) {
    int peer = offer.peer();
    long roundTripMs = clock.applyPace(epoch.getTiming()).roundTripMs();
    // The leader's own copy may still be queued behind those for the other hubs.
    return (parent == leader ? roundTripMs / 2 : 0)
        + computeDistanceMs(peer) / 2
        + Math.min(peers.estimateQueueMs(peer), roundTripMs)
        + (peers.isAvoided(peer) ? roundTripMs : formerParents.contains(peer) ? MIN_DELAY_MS : 0);
  }

  private long computeDistanceMs(int peer) {
    return peer != RelayPlan.NONE && peers.isRemote(peer)
        ? clock.applyPace(epoch.getTiming()).roundTripMs()
        : 0;
  }

  private long computeBaseDelayMs(int byteCount) {
    return Math.max(MIN_DELAY_MS, epoch.getTiming().laneIntervalMs() / DELAYS_PER_BATCH)
        + (long) clock.getPaceMs()
        + computeTransferMs(byteCount);
  }

  /** Returns how long one hop of a batch may take. */
  public static int computeTransferMs(int byteCount) {
    return byteCount / COPY_BYTES_PER_MS
        + Math.max(0, byteCount - MAX_NORMAL_BYTES) / BACKLOG_BYTES_PER_MS;
  }

  /** Offers stay unverified until one would change the parent. */
  private boolean verifyOffer(Offer offer) {
    boolean isValid = offer.batch().verifySignature(epoch);
    if (!isValid) {
      peers.markForger(offer.peer());
      offersByPeer.remove(offer.peer());
    }
    return isValid;
  }

  private void replaceParent(Offer best) {
    int failed = parent;
    if (offersByPeer.remove(failed) != null) {
      peers.recordFailure(failed);
    }
    if (failed == plannedParent) {
      postponeReturn();
    }
    changeParent(best.peer());
    changeCount++;
    requestTimesMs.put(parent, clock.getNowMs());
    Rank below = new Rank(best.batch().view(), best.batch().batch().height() - 1);
    sendSubscription(parent, below.isAbove(getReceivedRank()) ? getReceivedRank() : below);
  }

  private void setPlannedParent(int member) {
    if (member == plannedParent) {
      return;
    }
    plannedParent = member;
    returnExponent = 0;
    isTryingPlannedParent = false;
    if (member != parent
        && (member == RelayPlan.NONE || member == leader || !peers.isAvoided(member))) {
      changeParent(member);
      sendSubscription(member, getReceivedRank());
    }
  }

  private void changeParent(int member) {
    if (parent != RelayPlan.NONE) {

      sendCancellation(parent);
      formerParents.addLast(parent);
      if (formerParents.size() > MAX_FORMER_PARENTS) {
        requestTimesMs.remove(formerParents.removeFirst());
      }
    }
    parent = member;
    subscribedMs = clock.getNowMs();
  }

  /** The wait doubles with each try, since a liar may serve just long enough to be chosen. */
  private void postponeReturn() {
    long waitMs = (long) RETURN_TIMEOUTS * epoch.getTiming().laneTimeoutMs();
    boolean hasServedLong = clock.getNowMs() - returnMs > waitMs << MAX_BACKOFF_EXPONENT;
    returnExponent = hasServedLong ? 0 : returnExponent;
    returnMs = clock.getNowMs() + (waitMs << Math.min(returnExponent++, MAX_BACKOFF_EXPONENT));
  }

  private void removeArrivedOffers() {
    offersByPeer.values().removeIf(offers -> !isAwaited(offers.newest().batch()));
    offersByPeer.replaceAll(
        (_, offers) ->
            isAwaited(offers.oldest().batch())
                ? offers
                : new Offers(offers.newest(), offers.newest()));
  }

  /** A leader that equivocates has several branches, and any of them may be committed. */
  private boolean isAwaited(BatchOffer batch) {
    boolean isOtherBranch =
        batch.view().equals(pushedRank.view())
            && batch.batch().height() <= newestBatch.get().height();
    return (batch.getRank().isAbove(pushedRank) || isOtherBranch)
        && !chain.hasReached(batch.batch());
  }

  private Rank getReceivedRank() {
    Proposal newest = chain.getProposal(newestBatch.get());
    Rank held =
        newest == null
            ? new Rank(pushedRank.view(), chain.getRoot().height())
            : new Rank(newest.getView(), newest.getHeight());
    return held.isAbove(pushedRank) ? held : pushedRank;
  }

  /** A hub gets the leader's batches without asking, and every validator gets the small ones. */
  private void sendSubscription(int peer, Rank received) {
    boolean isPlannedHub = peer == plannedParent && committee.contains(outbox.getSelf());
    if (peer != RelayPlan.NONE && peer != leader) {
      outbox.send(peer, new RelaySubscription(committee.getEngine(), received, !isPlannedHub));
    }
  }

  private void sendCancellation(int peer) {
    outbox.send(peer, new RelayCancellation(committee.getEngine()));
  }
}
