package org.zinnia.tierlog.client.failover;

import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps sending bundles until each has a result. They go to one entry replica, as its credit
 * allows, and the rest waits here. One thread owns it.
 *
 * <ol>
 *   <li>If the call fails, the client <em>moves</em> to the first candidate that answers a probe.
 *   <li>If the replica is silent, the client <em>hedges</em>: it also sends to such a candidate.
 *   <li>It hedges late bundles too, if the {@link HedgePolicy} finds no other cause of the delay.
 *   <li>It moves to a hedge that does better than the entry replica, and ends any other.
 *   <li>It returns to the preferred replica once that has been healthy for a while.
 * </ol>
 */
public final class SubmitFailover<B extends SubmitFailover.QueuedBundle> {
  private static final int TICKS_PER_TIMEOUT = 20;
  private static final int MIN_TICK_MS = 100;

  /** Keeps a replica that refuses with no delay from causing a busy loop. */
  private static final int MIN_RETRY_DELAY_MS = 5;

  /** A hedge ends if results are still late after this many timeouts. */
  private static final int MAX_HEDGE_TIMEOUTS = 2;

  private static final int RETURN_PROBE_INTERVAL_MS = 500;

  /** A replica that has just come back is cold and backfills, so it must pass this many probes. */
  private static final int RETURN_PROBE_COUNT = 6;

  /** The same for a client with several bundles in flight. */
  private static final int BUSY_RETURN_PROBE_COUNT = 30;

  private enum HedgeCause {
    /** Silence or lateness that any short fault can cause. */
    DELAY,
    /** The entry replica gave no result for a timeout, or its status shows that it is slow. */
    ENTRY_FAULT,
    /** The former entry replica, which stays in use until the preferred one has granted credit. */
    RETURN
  }

  private record WaitingBundle<B>(B bundle, long submittedMs) {}

  private final SubmitTransport transport;
  private final ReplicaRanking ranking;
  private final long timeoutMs;
  private final HedgePolicy policy;

  /** The bundles without a result, by request id in the order of arrival. */
  private final NavigableMap<Long, WaitingBundle<B>> bundles = new TreeMap<>();

  private long nextRequestId;
  private long lastResultMs = Long.MIN_VALUE;

  /** When a bundle was last resolved that was the oldest one. */
  private long oldestResultMs = Long.MIN_VALUE;

  /** The latest time at which the entry replica was sent a bundle that is now resolved. */
  private long resolvedSentMs = Long.MIN_VALUE;

  private int preferredReplica;
  private @Nullable CallSender entry;

  /** Is null whenever {@link #entry} is. */
  private @Nullable CallSender hedge;

  private HedgeCause hedgeCause = HedgeCause.DELAY;

  /** The age of the oldest bundle when the hedge started. */
  private long hedgeStartDelayMs;

  private ProbeRounds rounds;
  private long nextRoundMs = Long.MIN_VALUE;
  private long nextReturnProbeMs = Long.MIN_VALUE;
  private int healthyReturnProbeCount;
  private long callFailedMs = Long.MAX_VALUE;

  /** Whether no replica was available before this call, so the preferred one is no colder. */
  private boolean followsOutage;

  private boolean isTicking;

  /** What the failover needs to know of a bundle. */
  public interface QueuedBundle {
    int getStream();

    int getByteCount();
  }

  /** {@code timeoutMs} is the cluster's resend timeout. */
  public SubmitFailover(
      SubmitTransport transport, ReplicaRanking ranking, int preferredReplica, long timeoutMs) {
    this.transport = transport;
    this.ranking = ranking;
    this.preferredReplica = preferredReplica;
    this.timeoutMs = timeoutMs;
    this.policy = new HedgePolicy(timeoutMs);
    this.rounds = new ProbeRounds(ranking, timeoutMs);
  }

  /** Returns the replica that the client relies on, or the preferred one if there is no call. */
  public int getReplica() {
    if (entry == null) {
      return preferredReplica;
    }
    return (hedge != null && entry.isSilent() ? hedge : entry).getReplica();
  }

  /** Moves to {@code replica} now unless that is avoided, and returns to it after failures. */
  public void setPreferredReplica(int replica) {
    preferredReplica = replica;
    moveToPreferred();
  }

  public void submitBundle(B bundle) {
    long requestId = nextRequestId++;
    bundles.put(requestId, new WaitingBundle<>(bundle, transport.getNowMs()));
    forEachSender(sender -> sender.addBundle(requestId, bundle));
    if (!isTicking) {
      if (entry == null) {
        moveToPreferred();
      }
      searchIfDue();
      scheduleTick();
    }
    probePreferred();
    sendBundles();
  }

  /** Returns null if the bundle has had its result. */
  public @Nullable B findBundle(long requestId) {
    WaitingBundle<B> waiting = bundles.get(requestId);
    return waiting == null ? null : waiting.bundle();
  }

  public List<Long> listRequestIds() {
    return List.copyOf(bundles.keySet());
  }

  public List<B> listBundles() {
    return bundles.values().stream().map(WaitingBundle::bundle).toList();
  }

  /** Sends as much as credit allows. The driver calls it when a call becomes ready. */
  public void sendBundles() {
    forEachSender(CallSender::sendBundles);
  }

  /** Takes the credit limit of each response, before its results. */
  public void onResponse(SubmitTransport.Call source, long creditLimit) {
    CallSender sender = findSender(source);
    if (sender != null) {
      sender.onResponse(creditLimit);
      sender.sendBundles();
    }
  }

  /** Drops a bundle whose instructions all have a verified result, from any call. */
  public void onResolved(long requestId) {
    WaitingBundle<B> resolved = bundles.remove(requestId);
    if (resolved == null) {
      return;
    }
    lastResultMs = transport.getNowMs();
    if (bundles.lowerKey(requestId) == null) {
      oldestResultMs = lastResultMs;
    }
    if (entry != null) {
      OptionalLong latencyMs = entry.removeBundle(requestId, resolved.bundle());
      latencyMs.ifPresent(
          elapsedMs -> resolvedSentMs = Math.max(resolvedSentMs, lastResultMs - elapsedMs));
      policy.onResult(entry, hedge == null ? latencyMs : OptionalLong.empty());
      if (hedge != null) {
        boolean wasHedged = hedge.removeBundle(requestId, resolved.bundle()).isPresent();
        evaluateHedge(entry, hedge, wasHedged && latencyMs.isEmpty());
      }
    }
    sendBundles();
  }

  public void onRefused(SubmitTransport.Call source, long requestId, long retryAfterMs) {
    CallSender sender = findSender(source);
    if (sender != null) {
      long delayMs = Math.max(MIN_RETRY_DELAY_MS, Math.min(retryAfterMs, timeoutMs));
      sender.onRefused(requestId, delayMs);
      transport.scheduleTask(delayMs, this::sendBundles);
      sender.sendBundles();
    }
  }

  /** Takes the end of a call whose failure the driver has recorded in the ranking. */
  public void onCallFailed(SubmitTransport.Call source) {
    CallSender sender = findSender(source);
    if (sender == null) {
      return;
    }
    if (hedge == null) {
      entry = null;
      callFailedMs = transport.getNowMs();
    } else if (sender.equals(entry)) {
      setEntry(hedge);
    }
    hedge = null;
    searchIfDue();
  }

  /**
   * Ends the call if no bundle waits, and returns whether none does. The next one opens another.
   */
  public boolean closeIfIdle() {
    if (!isTicking && entry != null) {
      entry.getCall().stopSending();
      entry = null;
      callFailedMs = Long.MAX_VALUE;
    }
    return !isTicking;
  }

  /**
   * Runs at each result during a hedge. It does not matter which call delivered the result, because
   * a censor also reports a bundle that another replica has had ordered.
   *
   * @param isHedgeAhead whether the bundle was saved before the entry replica had taken it
   */
  private void evaluateHedge(CallSender current, CallSender rival, boolean isHedgeAhead) {
    if (hedgeCause == HedgeCause.RETURN && !current.isSilent()) {
      if (current.hasResponded() || bundles.isEmpty() || current.getAgeMs() >= timeoutMs) {
        endHedge();
      }
      return;
    }
    boolean isBetter = isHedgeAhead || hedgeCause == HedgeCause.ENTRY_FAULT || current.isSilent();
    if (isBetter || bundles.isEmpty() || !policy.isLate(current, measureDelay())) {
      boolean isRepeated = policy.onHedgeSucceeded(current, rival, transport.getNowMs());
      if (isBetter || isRepeated) {
        transport.reportStall(current.getReplica());
        current.getCall().stopSending();
        setEntry(rival);
      } else {
        endHedge();
      }
    } else if (rival.getAgeMs() >= MAX_HEDGE_TIMEOUTS * timeoutMs) {
      transport.reportStall(rival.getReplica());
      endHedge();
    }
  }

  private void scheduleTick() {
    isTicking = true;
    transport.scheduleTask(getTickMs(), this::onTick);
  }

  private long getTickMs() {
    return Math.max(MIN_TICK_MS, timeoutMs / TICKS_PER_TIMEOUT);
  }

  private void onTick() {
    isTicking = false;
    if (!bundles.isEmpty()) {
      policy.onTimeElapsed(getTickMs(), entry == null || policy.isLate(entry, measureDelay()));
      forEachSender(CallSender::pingReplica);
      searchIfDue();
      scheduleTick();
    }
  }

  private HedgePolicy.Delay measureDelay() {
    if (bundles.isEmpty()) {
      return HedgePolicy.Delay.NONE;
    }
    WaitingBundle<B> oldest = bundles.firstEntry().getValue();
    long nowMs = transport.getNowMs();
    long oldestSinceMs = Math.max(oldest.submittedMs(), oldestResultMs);
    long waitingSinceMs =
        entry != null && entry.isSaturated() ? entry.getOldestSentMs() : oldest.submittedMs();
    return new HedgePolicy.Delay(
            nowMs - waitingSinceMs,
            nowMs - Math.max(oldest.submittedMs(), lastResultMs),
            Math.max(resolvedSentMs, oldestSinceMs) - oldestSinceMs)
        .deductTransferTime(oldest.bundle().getByteCount());
  }

  private boolean isUnreachable() {
    return entry == null || (hedge == null ? entry : hedge).isSilent();
  }

  /** Returns whether some candidate's status could justify another call. */
  private boolean needsCandidate() {
    if (entry == null || bundles.isEmpty()) {
      return !bundles.isEmpty();
    }
    HedgePolicy.Delay delay = measureDelay();
    if (hedge != null) {
      return hedge.getAgeMs() >= policy.getTrialMs(entry)
          && (policy.isStarved(delay)
              || (hedgeCause != HedgeCause.RETURN
                  && delay.oldestMs() > hedgeStartDelayMs
                  && policy.hasBudget()));
    }
    return entry.isSilent()
        || (entry.getAgeMs() >= policy.getTrialMs(entry)
            && (policy.isStarved(delay) || (policy.isLate(entry, delay) && policy.hasBudget())));
  }

  private void searchIfDue() {
    long nowMs = transport.getNowMs();
    if (!needsCandidate()) {
      rounds = new ProbeRounds(ranking, timeoutMs);
    } else if (nowMs >= nextRoundMs) {
      ProbeRounds current = rounds;
      if (isUnreachable()) {
        current.widenRounds();
      }
      for (int replica : current.startRound(this::hasCall, nowMs)) {
        transport.probeReplica(
            replica,
            health -> {
              if (current.equals(rounds) && needsCandidate()) {
                onCandidateProbed(replica, health);
              }
            });
      }
      nextRoundMs = nowMs + current.getIntervalMs();
    }
  }

  private void onCandidateProbed(int replica, SubmitTransport.Health health) {
    if (entry == null) {
      moveTo(replica);
      return;
    }
    HedgePolicy.Delay delay = measureDelay();
    if (isUnreachable() || policy.isPromising(health, hedge == null ? entry : hedge, delay)) {
      if (hedge != null) {
        transport.reportStall(hedge.getReplica());
        endHedge();
      }
      policy.onHedgeStarted();
      hedgeStartDelayMs = delay.oldestMs();
      hedgeCause =
          policy.isStarved(delay) || (!entry.isSilent() && entry.isSlowerThan(health, timeoutMs))
              ? HedgeCause.ENTRY_FAULT
              : HedgeCause.DELAY;
      hedge = openSender(replica);
      sendBundles();
    }
  }

  private void probePreferred() {
    long nowMs = transport.getNowMs();
    if (nowMs >= nextReturnProbeMs && canMoveToPreferred()) {
      nextReturnProbeMs = nowMs + RETURN_PROBE_INTERVAL_MS;
      transport.probeReplica(preferredReplica, this::onPreferredProbed);
    }
  }

  private void onPreferredProbed(SubmitTransport.Health health) {
    int requiredCount = bundles.size() > 1 ? BUSY_RETURN_PROBE_COUNT : RETURN_PROBE_COUNT;
    if (entry == null
        || followsOutage
        || (health.logState() == SubmitTransport.LogState.NORMAL
            && !health.isRecentlyDeposed()
            && ++healthyReturnProbeCount >= requiredCount)) {
      moveToPreferred();
    }
  }

  private boolean canMoveToPreferred() {
    return !hasCall(preferredReplica) && !ranking.isAvoided(preferredReplica, transport.getNowMs());
  }

  private void moveToPreferred() {
    if (canMoveToPreferred()) {
      moveTo(preferredReplica);
    }
  }

  private void moveTo(int replica) {
    boolean endsOutage = entry == null && callFailedMs <= transport.getNowMs() - timeoutMs;
    endHedge();
    CallSender former = entry;
    setEntry(openSender(replica));
    hedge = former;
    hedgeCause = HedgeCause.RETURN;
    if (bundles.isEmpty()) {
      endHedge();
    }
    followsOutage = endsOutage;
    sendBundles();
  }

  private CallSender openSender(int replica) {
    CallSender sender = new CallSender(transport, replica);
    bundles.forEach((requestId, waiting) -> sender.addBundle(requestId, waiting.bundle()));
    rounds = new ProbeRounds(ranking, timeoutMs);
    return sender;
  }

  private void setEntry(CallSender sender) {
    entry = sender;
    hedge = null;
    followsOutage = false;
    healthyReturnProbeCount = 0;
    if (sender.getReplica() != preferredReplica) {
      transport.reportFailover();
    }
  }

  private void endHedge() {
    if (hedge != null) {
      hedge.getCall().stopSending();
      hedge = null;
    }
  }

  private void forEachSender(Consumer<CallSender> action) {
    if (entry != null) {
      action.accept(entry);
    }
    if (hedge != null) {
      action.accept(hedge);
    }
  }

  private @Nullable CallSender findSender(SubmitTransport.Call call) {
    if (entry != null && entry.getCall().equals(call)) {
      return entry;
    }
    return hedge != null && hedge.getCall().equals(call) ? hedge : null;
  }

  private boolean hasCall(int replica) {
    return (entry != null && entry.getReplica() == replica)
        || (hedge != null && hedge.getReplica() == replica);
  }
}
