package org.zinnia.tierlog.ordering.block;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Promotion;

/** Holds the latest valid {@link Promotion} of each learner of one epoch. */
final class PromotionPool {
  private final MisbehaviorRecord misbehavior;
  private final Epoch epoch;
  private final Map<Integer, Promotion> promotionsByMember = new TreeMap<>();

  /**
   * Those that are later than the last committed block. A lying learner could otherwise keep the
   * leader from holding the timely one by which the other voters judge it.
   */
  private final Map<Integer, Promotion> prematureByMember = new TreeMap<>();

  private final BitSet faultySenders = new BitSet();

  /**
   * The learners whose promotion arrived with half its lifetime left. A leader is judged only by
   * these, since a lying learner could time any other to expire on the way.
   */
  private final BitSet watchedMembers = new BitSet();

  PromotionPool(MisbehaviorRecord misbehavior, Epoch epoch) {
    this.misbehavior = misbehavior;
    this.epoch = epoch;
  }

  /**
   * Takes a promotion from its learner or from a voter. {@code committed} is the last checkpoint.
   */
  void onRequest(int sender, Promotion promotion, Checkpoint committed) {
    boolean isPremature = promotion.isPremature(epoch, committed.timestampMs());
    if (faultySenders.get(sender)
        || !isLatest(promotion)
        || (isPremature && prematureByMember.containsKey(promotion.member()))) {
      return;
    }
    String fault = promotion.findFault(epoch, promotion.logTimeMs());
    if (fault != null) {
      faultySenders.set(sender);
      misbehavior.reportMisbehavior(sender, "invalid promotion: " + fault);
      return;
    }
    if (isPremature) {
      prematureByMember.put(promotion.member(), promotion);
    } else {
      holdPromotion(promotion, committed);
    }
  }

  private boolean isLatest(Promotion promotion) {
    Promotion held = promotionsByMember.get(promotion.member());
    return held == null || held.logTimeMs() < promotion.logTimeMs();
  }

  private void holdPromotion(Promotion promotion, Checkpoint committed) {
    promotionsByMember.put(promotion.member(), promotion);
    watchedMembers.set(
        promotion.member(),
        !promotion.hasExpired(epoch, committed.timestampMs() + Promotion.getLifetimeMs(epoch) / 2));
  }

  /** Returns a promotion that a block with the timestamp {@code timestampMs} may hold, or null. */
  @Nullable Promotion findPromotion(long timestampMs) {
    return streamTimely(timestampMs).findFirst().orElse(null);
  }

  /**
   * Returns the request, if any, that the leader must order. {@code committed} is the last
   * checkpoint.
   */
  List<PeerMessage> listReports(Checkpoint committed) {
    for (Promotion promotion : List.copyOf(prematureByMember.values())) {
      if (!promotion.isPremature(epoch, committed.timestampMs())) {
        prematureByMember.remove(promotion.member());
        if (isLatest(promotion)) {
          holdPromotion(promotion, committed);
        }
      }
    }
    if (watchedMembers.isEmpty()) {
      return List.of();
    }
    return streamTimely(committed.timestampMs())
        .filter(promotion -> watchedMembers.get(promotion.member()))
        .limit(1)
        .<PeerMessage>map(
            promotion ->
                new OrderingMessage.PromotionRequest(epoch.getValidators().getEngine(), promotion))
        .toList();
  }

  private Stream<Promotion> streamTimely(long timestampMs) {
    return promotionsByMember.values().stream()
        .filter(
            promotion ->
                !promotion.hasExpired(epoch, timestampMs)
                    && !promotion.isPremature(epoch, timestampMs));
  }
}
