package org.zinnia.tierlog.mempool.queue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.budget.TokenBucket;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.protocol.agreement.View;

/**
 * Limits each member's small bundles in one lane, since every replica verifies the signature of
 * each. A correct entry replica applies a lower limit, so this one stops only a faulty replica. The
 * leader applies it, and the validators check the leader. See journal/peer-budgets.md.
 */
final class BundleRateLimit {
  /** The limit, as a multiple of the entry replica's. It leaves room for resent bundles. */
  private static final int RATE_FACTOR = 2;

  private static final int BURST_MS = 2000;

  /**
   * A member above the limit in all lanes together keeps this part of it in each, which is the rate
   * of one client. It is not refused altogether, because a lying leader can repeat its bundles.
   */
  private static final int THROTTLE_DIVISOR = 16;

  /** Validators allow this multiple of what a correct leader admits. */
  private static final int AUDIT_FACTOR = 2;

  /** Covers a burst that the leader admitted just before the member was throttled. */
  private static final int AUDIT_BURST_MS = THROTTLE_DIVISOR * BURST_MS;

  private static final int MAX_THROTTLE_MS = 60_000;

  private final StepClock clock;
  private final int lingerMs;
  private final BooleanSupplier isCatchingUp;

  // By member: what all lanes have ordered, this leader has admitted, and the view has committed.
  private final Map<Integer, TokenBucket> orderedBudgets = new HashMap<>();
  private final Map<Integer, TokenBucket> admittedBudgets = new HashMap<>();
  private final Map<Integer, TokenBucket> committedBudgets = new HashMap<>();

  /** By member: the committed bundles against half the leader's limit. */
  private final Map<Integer, TokenBucket> halfLimitBudgets = new HashMap<>();

  private View committedView = View.FIRST;
  private @Nullable View excessiveView;

  /** Nothing counts while {@code isCatchingUp}, since a replay is faster than its log was. */
  BundleRateLimit(StepClock clock, int lingerMs, BooleanSupplier isCatchingUp) {
    this.clock = clock;
    this.lingerMs = lingerMs;
    this.isCatchingUp = isCatchingUp;
  }

  /**
   * Charges a bundle that the leader is about to admit, and returns false if it is over the limit.
   */
  boolean tryChargeBundle(int member, int byteCount) {
    TokenBucket budget = admittedBudgets.computeIfAbsent(member, _ -> new TokenBucket(BURST_MS));
    boolean hasCredit = budget.hasCredit(clock.getNowMs());
    if (hasCredit) {
      chargeInterval(budget, computeLaneIntervalNs(member, byteCount), BURST_MS);
    }
    return hasCredit;
  }

  /** Reports the bundles of a batch that tier 2 has ordered, in any lane. Duplicates count too. */
  void onOrdered(List<HeldBatch.Slot> bundles) {
    if (isCatchingUp.getAsBoolean()) {
      return;
    }
    for (HeldBatch.Slot bundle : bundles) {
      TokenBucket budget =
          orderedBudgets.computeIfAbsent(
              bundle.header().stream().member(), _ -> new TokenBucket(BURST_MS));
      if (budget.hasCredit(clock.getNowMs() + MAX_THROTTLE_MS)) {
        chargeInterval(budget, Cost.computeBundleIntervalNs(bundle.length(), lingerMs), BURST_MS);
      }
    }
  }

  /** Reports the bundles of a committed batch of this lane, which was proposed in {@code view}. */
  void onCommitted(View view, List<HeldBatch.Slot> bundles) {
    if (isCatchingUp.getAsBoolean()) {
      return;
    }
    if (!view.equals(committedView)) {
      committedView = view;
      committedBudgets.clear();
    }
    Set<Integer> members = new HashSet<>();
    for (HeldBatch.Slot bundle : bundles) {
      int member = bundle.header().stream().member();
      TokenBucket halfLimit =
          halfLimitBudgets.computeIfAbsent(member, _ -> new TokenBucket(BURST_MS));
      if (halfLimit.hasCredit(clock.getNowMs() + BURST_MS)) {
        chargeInterval(halfLimit, 2 * computeLaneIntervalNs(member, bundle.length()), BURST_MS);
      }
      // A leader always admits a bundle of a member that has none queued.
      if (!members.add(member)) {
        TokenBucket budget =
            committedBudgets.computeIfAbsent(member, _ -> new TokenBucket(AUDIT_BURST_MS));
        chargeInterval(
            budget, computeLaneIntervalNs(member, bundle.length()) / AUDIT_FACTOR, AUDIT_BURST_MS);
        excessiveView = budget.hasCredit(clock.getNowMs()) ? excessiveView : view;
      }
    }
  }

  /** Returns whether the leader of {@code view} has not applied the limit. */
  boolean isExceededIn(View view) {
    return view.equals(excessiveView);
  }

  /** Returns whether a correct leader may be refusing some of the member's bundles. */
  boolean isNearLimit(int member) {
    TokenBucket budget = halfLimitBudgets.get(member);
    return budget != null && !budget.hasCredit(clock.getNowMs());
  }

  private long computeLaneIntervalNs(int member, int byteCount) {
    TokenBucket ordered = orderedBudgets.get(member);
    boolean isThrottled = ordered != null && !ordered.hasCredit(clock.getNowMs());
    return Cost.computeBundleIntervalNs(byteCount, lingerMs) * (isThrottled ? THROTTLE_DIVISOR : 1);
  }

  private void chargeInterval(TokenBucket budget, long intervalNs, int burstMs) {
    budget.chargeCost(
        intervalNs, RATE_FACTOR * TimeUnit.MILLISECONDS.toNanos(burstMs), clock.getNowMs());
  }
}
