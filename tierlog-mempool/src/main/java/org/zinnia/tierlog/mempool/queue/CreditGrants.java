package org.zinnia.tierlog.mempool.queue;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.agreement.EngineId;

/**
 * A lane leader's division of its credit pool among the members that ask for more than their
 * guaranteed credit. A grant is a standing limit that each batch replenishes, so a message is due
 * only when the limit has changed much or is about to expire.
 */
final class CreditGrants {
  /** A grant is repeated early if it has changed by this factor. */
  private static final double CHANGE_FACTOR = 1.5;

  private final StepClock clock;
  private final Outbox outbox;
  private final EngineId engine;
  private final LoadMeter load;

  private final Map<Integer, Request> requestsByMember = new HashMap<>();

  private static final class Request {
    long requestedMs;
    int entryReplica;
    long grantedCost;
    long grantedMs;
    boolean isThrottled;

    /** Bundles that were sent under an earlier, larger grant may still arrive. */
    long peakCost;
  }

  CreditGrants(StepClock clock, Outbox outbox, EngineId engine, LoadMeter load) {
    this.clock = clock;
    this.outbox = outbox;
    this.engine = engine;
    this.load = load;
  }

  /** Returns the highest credit under which the member's bundles may be arriving. */
  long getCredit(int member) {
    Request request = requestsByMember.get(member);
    return Math.max(
        load.getGuaranteedCredit(member, 1),
        request == null
                || clock.getNowMs() - request.grantedMs > 2L * load.getTiming().grantLifetimeMs()
            ? 0
            : request.peakCost);
  }

  /** Tells a second entry replica of {@code member} why its copies wait, but grants it nothing. */
  void onThrottledCopy(int entryReplica, int member) {
    Request request = requestsByMember.get(member);
    if (request == null || request.entryReplica != entryReplica) {
      outbox.send(entryReplica, new MempoolMessage.CreditGrant(engine, member, 0, true));
    }
  }

  /** Tells the throttled members that the backlog has ended, so that they hedge promptly again. */
  void endThrottling() {
    requestsByMember.forEach(
        (member, request) -> {
          if (request.isThrottled) {
            request.isThrottled = false;
            outbox.send(
                request.entryReplica,
                new MempoolMessage.CreditGrant(engine, member, request.grantedCost, false));
          }
        });
  }

  void clear() {
    requestsByMember.clear();
  }

  /** Grants {@code member} its weighted part of {@code poolCost}, as far as that is not granted. */
  void onRequest(int entryReplica, int member, long poolCost, boolean isThrottled) {
    long nowMs = clock.getNowMs();
    int lifetimeMs = load.getTiming().grantLifetimeMs();
    Request request = requestsByMember.computeIfAbsent(member, _ -> new Request());
    request.requestedMs = nowMs;

    double totalWeight = 0;
    long freeCost = poolCost + request.grantedCost;
    for (Map.Entry<Integer, Request> other : requestsByMember.entrySet()) {
      if (nowMs - other.getValue().requestedMs <= lifetimeMs / 2) {
        totalWeight += load.getCreditWeight(other.getKey());
        freeCost -= other.getValue().grantedCost;
      } else {
        other.getValue().grantedCost = 0;
      }
    }
    double weightedCost = poolCost * load.getCreditWeight(member);
    long cost =
        (long) Math.min(weightedCost / totalWeight, Math.max(weightedCost, (double) freeCost));

    long guaranteedCost = load.getGuaranteedCredit(member, load.getActiveLaneCount());
    boolean isCurrent =
        request.entryReplica == entryReplica && nowMs - request.grantedMs < lifetimeMs / 2;
    request.isThrottled &= isCurrent;
    request.grantedCost = isCurrent ? request.grantedCost : 0;
    double change =
        (double) Math.max(cost, guaranteedCost) / Math.max(request.grantedCost, guaranteedCost);
    if (change > CHANGE_FACTOR
        || change < 1 / CHANGE_FACTOR
        || isThrottled != request.isThrottled) {
      request.isThrottled = isThrottled;
      request.entryReplica = entryReplica;
      request.grantedCost = cost;
      request.grantedMs = nowMs;
      request.peakCost = Math.max(cost, isCurrent ? request.peakCost : request.peakCost / 2);
      outbox.send(
          entryReplica,
          new MempoolMessage.CreditGrant(engine, member, request.grantedCost, isThrottled));
    }
  }
}
