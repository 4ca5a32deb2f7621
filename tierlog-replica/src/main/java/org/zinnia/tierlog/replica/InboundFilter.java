package org.zinnia.tierlog.replica;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.budget.TokenBucket;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.service.Envelope;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;

/**
 * Tells {@link MessageReader} which bundles a replica has no use for, so that they are neither
 * hashed nor verified. The protocol thread updates it, and the readers' threads query it.
 * Thread-safe.
 */
public final class InboundFilter {
  /** Covers several seconds of all lanes, and duplicates arrive within a few round trips. */
  private static final int MAX_BATCH_COUNT = 1024;

  /** A peer may have this cost of batches verified in vain, in {@link #WASTE_REFILL_MS}. */
  private static final long MAX_WASTED_COST = 2L * Limits.MAX_BATCH_BYTES;

  private static final int WASTE_REFILL_MS = 60_000;

  private final int self;
  private final SequencedSet<ProposalRef> heldBatches = new LinkedHashSet<>();

  private final Map<Integer, TokenBucket> wasteBudgets = new HashMap<>();

  /**
   * Only these peers' roles are checked. A reader runs ahead of the protocol thread, so the check
   * drops the first batch that follows a change of leader.
   */
  private final BitSet wastefulSenders = new BitSet();

  private final Set<Source> expectedSources = new HashSet<>();

  private record Source(int sender, int lane, boolean isPulled) {
    Source(int sender, DisseminationMessage.BatchDelivery batch) {
      this(sender, batch.engine().lane(), batch.pulled());
    }
  }

  InboundFilter(int self) {
    this.self = self;
  }

  /**
   * Records whether the replica has {@code batch} after a delivery. A verified copy is not enough:
   * the replica may have dropped it, and then needs the next one.
   */
  synchronized void setBatchHeld(ProposalRef batch, boolean isHeld) {
    if (!isHeld) {
      heldBatches.remove(batch);
    } else if (heldBatches.add(batch) && heldBatches.size() > MAX_BATCH_COUNT) {
      heldBatches.removeFirst();
    }
  }

  /**
   * Reports a delivery, and whether its sender is the lane's leader or relay parent, or was asked.
   */
  synchronized void onDelivery(
      int sender,
      DisseminationMessage.BatchDelivery batch,
      InboundMessage message,
      boolean isExpected,
      long nowMs) {
    if (isExpected) {
      expectedSources.add(new Source(sender, batch));
    } else {
      expectedSources.remove(new Source(sender, batch));
    }
    long cost = Cost.computeBatchCost(batch.proposal().getBatch(), message.getBundles().size());
    chargeWaste(sender, (message.isVerified() && !isExpected) ? cost : 0, nowMs);
  }

  /** Reports a batch with an unauthorised bundle, which no correct replica sends. */
  synchronized void onInvalidDelivery(int sender, long nowMs) {
    chargeWaste(sender, MAX_WASTED_COST, nowMs);
  }

  /**
   * Returns whether a replica in {@code epoch} takes {@code message} from a learner or an observer.
   * That is not among the f faulty members, so it may only ask: no answer of its own may count
   * toward a threshold. A message of a later epoch is judged there, since the sender may have been
   * promoted.
   */
  static boolean isAllowedFromFollower(Envelope envelope, long epoch) {
    return switch (envelope.message()) {
      case OrderingMessage.BlockRequest _,
          DisseminationMessage.BatchRequest _,
          OrderingMessage.PromotionRequest _,
          OrderingMessage.MemberRecordReport _,
          ReplyMessage.ReplyRequest _,
          PeerMessage.ClockQuery _,
          PeerMessage.TermQuery _,
          PeerMessage.StartQuery _,
          PeerMessage.ReleaseQuery _,
          PeerMessage.Sync(SyncMessage.Request _) ->
          true;
      case PeerMessage.Scoped scoped ->
          scoped.engine().epoch() > epoch && !NodeIds.isObserver(envelope.sender());
      default -> false;
    };
  }

  private void chargeWaste(int sender, long cost, long nowMs) {
    TokenBucket budget =
        wasteBudgets.computeIfAbsent(sender, _ -> new TokenBucket(WASTE_REFILL_MS));
    budget.chargeCost(cost, MAX_WASTED_COST, nowMs);
    wastefulSenders.set(sender, !budget.hasCredit(nowMs));
  }

  /** Reports a message that the replica is about to send. */
  void onSending(Collection<Integer> peers, PeerMessage message) {
    if (message instanceof DisseminationMessage.BatchRequest request) {
      synchronized (this) {
        peers.forEach(peer -> expectedSources.add(new Source(peer, request.engine().lane(), true)));
      }
    } else if (message instanceof DisseminationMessage.RelaySubscription subscription) {
      synchronized (this) {
        peers.forEach(
            peer -> expectedSources.add(new Source(peer, subscription.engine().lane(), false)));
      }
    }
  }

  /**
   * Returns false for a batch that is held or is from a peer without the role to send it, and for a
   * bundle of another committee's lane.
   *
   * @param epoch the message's, or the latest if that is unknown
   */
  public synchronized boolean needsBundles(int sender, PeerMessage.Scoped message, Epoch epoch) {
    return switch (message) {
      case DisseminationMessage.BatchDelivery batch ->
          !heldBatches.contains(batch.proposal().getRef())
              && (!wastefulSenders.get(sender)
                  || expectedSources.contains(new Source(sender, batch)));
      case MempoolMessage.BundleForward forward ->
          forward.engine().epoch() > epoch.getNumber()
              || epoch.getCommittees().get(forward.engine().lane()).contains(self);
      default -> true;
    };
  }
}
