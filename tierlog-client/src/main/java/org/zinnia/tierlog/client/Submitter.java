package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;

/**
 * Keeps sending bundles until each has a verified result.
 *
 * <p>It normally has one call, along its route. A <em>stall</em> lasts while some bundle has waited
 * for the stall timeout, whatever else gets results. The first replica may be lying, so each round
 * of a stall adds <em>hedges</em>: calls to other replicas that send only the oldest bundles,
 * unless those replicas say that the whole log is slow. When the stall ends, one call remains.
 */
final class Submitter {
  /** The first round adds one hedge and the second two. Later rounds replace the oldest two. */
  private static final int MAX_CALLS = 4;

  /** While the oldest bundles get results, the likely cause is load, and one hedge is enough. */
  private static final int MIN_STALL_CALLS = 2;

  private static final int REPLACED_CALLS_PER_ROUND = 2;

  /** Rounds are 1, 2 and then this many resend timeouts apart, which P4's 5 s still covers. */
  private static final int MAX_ROUND_INTERVAL_TIMEOUTS = 3;

  private final ClusterAccess cluster;
  private final ReplicaRoute route;
  private final long resendTimeoutMs;
  private final SendQueue queue;

  /** The calls that send, oldest first. All but the first are hedges. */
  private final List<SubmitCall> calls = new ArrayList<>();

  /** Looks for a further replica during a stall. */
  private @Nullable ReplicaSearch search;

  /** The rounds of the current stall, or 0 if there is none. */
  private int roundCount;

  /** How many calls the current round keeps open. */
  private int targetCallCount;

  /** The oldest request id at the start of the current round. */
  private long oldestRequestId;

  private long nextRoundMs = Long.MIN_VALUE;

  /** When the last call failed, if there has been no call since. */
  private @Nullable Long disconnectedMs;

  private boolean isStallReported;
  private boolean isSelecting;
  private boolean isTimerSet;
  private boolean isClosed;

  Submitter(ClusterAccess cluster, ReplicaRoute route) {
    this.cluster = cluster;
    this.route = route;
    this.resendTimeoutMs = cluster.getConfiguration().parameters().resendTimeoutMs();
    this.queue = new SendQueue(resendTimeoutMs);
  }

  ReplicaRoute getRoute() {
    return route;
  }

  void submitBundle(PendingBundle bundle) {
    queue.addBundle(bundle, ClusterAccess.getNowMs());
    sendBundles();
  }

  void close() {
    isClosed = true;
    calls.forEach(SubmitCall::cancel);
    queue.failBundles(TierlogException.createClosed());
  }

  private void sendBundles() {
    if (isClosed || queue.isEmpty()) {
      return;
    }
    if (roundCount > 0) {
      searchForReplica();
    } else if (!isSelecting) {
      isSelecting = true;
      cluster.handleResult(route.selectReplica(), this::followRoute, queue::failBundles);
    }
    calls.forEach(SubmitCall::sendBundles);
    setTimer();
  }

  private void followRoute(int replica) {
    isSelecting = false;
    if (roundCount == 0 && !hasCall(replica)) {
      calls.forEach(SubmitCall::stopSending);
      calls.clear();
      openCall(replica);
    }
  }

  private void searchForReplica() {
    if (search == null && calls.size() < targetCallCount) {
      search = new ReplicaSearch(cluster, this::hasCall, this::isCallUseful);
      cluster.handleResult(
          search.start(),
          replica -> {
            search = null;
            reportFirstCallStalled();
            openCall(replica);
            sendBundles();
          },
          queue::failBundles);
    }
  }

  /**
   * A hedge cannot overtake a stalled or overloaded log, and would add to its backlog. A replica
   * that lies about this only excludes itself.
   */
  private boolean isCallUseful(GetStatusResponse status) {
    if (calls.isEmpty()) {
      return true;
    }
    boolean isFirstCallSuspect =
        !calls.getFirst().hasRecentResult(ClusterAccess.getNowMs())
            || (targetCallCount == MAX_CALLS && roundCount > MAX_ROUND_INTERVAL_TIMEOUTS);
    return !status.getLogStalled() && (!status.getLogOverloaded() || isFirstCallSuspect);
  }

  /**
   * However long a stall lasts, it counts once against the first replica, and only with a hedge.
   */
  private void reportFirstCallStalled() {
    if (!isStallReported && !calls.isEmpty()) {
      reportStall(calls.getFirst());
    }
    isStallReported = true;
  }

  private void reportStall(SubmitCall call) {
    route.reportFailure(call.getReplica(), ReplicaFailure.createStall(cluster.getStallTimeoutMs()));
  }

  private void cancelSearch() {
    if (search != null) {
      search.cancel();
      search = null;
    }
  }

  private boolean hasCall(int replica) {
    return calls.stream().anyMatch(call -> call.getReplica() == replica);
  }

  private boolean isHedge(SubmitCall call) {
    return calls.indexOf(call) > 0;
  }

  private void openCall(int replica) {
    if (disconnectedMs != null) {
      // Time without a call does not count against the next replica, which may have just restarted.
      long nowMs = ClusterAccess.getNowMs();
      long graceMs = Math.min(nowMs - disconnectedMs, cluster.getStallTimeoutMs());
      nextRoundMs = Math.max(nextRoundMs, nowMs + graceMs);
      disconnectedMs = null;
    }
    SubmitCall call =
        new SubmitCall(cluster, queue, replica, this::isHedge, this::onFailure, this::onProgress);
    calls.add(call);
    call.sendBundles();
    setTimer();
  }

  private void onFailure(SubmitCall call, ReplicaFailure failure) {
    call.cancel();
    if (calls.remove(call)) {
      route.reportFailure(call.getReplica(), failure);
      if (calls.isEmpty()) {
        disconnectedMs = ClusterAccess.getNowMs();
        // A search for a hedge may be waiting between rounds.
        cancelSearch();
      }
      sendBundles();
    } else if (failure.kind() == ReplicaFailure.Kind.INVALID) {
      cluster.recordFailure(call.getReplica(), failure);
    }
  }

  private void onProgress(SubmitCall call) {
    if (roundCount > 0
        && queue.getLongestWaitMs(ClusterAccess.getNowMs()) < cluster.getStallTimeoutMs()) {
      endStall(call);
    }
    sendBundles();
  }

  /**
   * Keeps the first call if that has had results too, and otherwise the one that ended the stall,
   * unless the replica has stalled too often.
   */
  private void endStall(SubmitCall winner) {
    roundCount = 0;
    nextRoundMs = Long.MIN_VALUE;
    isStallReported = false;
    cancelSearch();
    if (calls.isEmpty()) {
      return;
    }
    long nowMs = ClusterAccess.getNowMs();
    SubmitCall best = calls.getFirst().hasRecentResult(nowMs) ? calls.getFirst() : winner;
    SubmitCall kept =
        calls.contains(best) && cluster.getRanking().forgiveStall(best.getReplica(), nowMs)
            ? best
            : calls.getLast();
    calls.remove(kept);
    calls.forEach(SubmitCall::stopSending);
    calls.clear();
    calls.add(kept);
    route.useReplica(kept.getReplica());
  }

  /** The delay is capped, since the end of a stall can bring the next round forward. */
  private void setTimer() {
    if (!isTimerSet && !calls.isEmpty() && !queue.isEmpty()) {
      isTimerSet = true;
      cluster.scheduleTask(Math.min(getRoundDelayMs(), resendTimeoutMs / 4), this::checkProgress);
    }
  }

  private long getRoundDelayMs() {
    long nowMs = ClusterAccess.getNowMs();
    long stallMs = nowMs + cluster.getStallTimeoutMs() - queue.getLongestWaitMs(nowMs);
    return Math.max(stallMs, nextRoundMs) - nowMs;
  }

  private void checkProgress() {
    isTimerSet = false;
    if (!calls.isEmpty() && !queue.isEmpty() && getRoundDelayMs() <= 0) {
      startRound();
    }
    setTimer();
  }

  private void startRound() {
    roundCount++;
    nextRoundMs =
        ClusterAccess.getNowMs()
            + Math.min(roundCount, MAX_ROUND_INTERVAL_TIMEOUTS) * resendTimeoutMs;
    long oldest = queue.getWindowRequestIds().first();
    targetCallCount = roundCount > 1 && oldest == oldestRequestId ? MAX_CALLS : MIN_STALL_CALLS;
    oldestRequestId = oldest;
    calls.stream().skip(1).forEach(this::reportStall);
    while (calls.size() > Math.max(1, targetCallCount - REPLACED_CALLS_PER_ROUND)) {
      calls.remove(1).stopSending();
    }
    sendBundles();
  }
}
