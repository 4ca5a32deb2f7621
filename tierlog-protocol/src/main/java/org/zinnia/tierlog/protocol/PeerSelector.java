package org.zinnia.tierlog.protocol;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses among peers by a latency estimate and an exponential backoff, and limits duplicate
 * requests by a retry budget. A peer is any index from a bounded range, such as a member or a lane.
 *
 * <p>It has no clock and no randomness: ties keep the order of the caller's candidates. One thread
 * owns it.
 */
public final class PeerSelector {
  /** The gains and the deviation factor of TCP's retransmission timer (RFC 6298). */
  private static final double LATENCY_GAIN = 1.0 / 8;

  private static final double DEVIATION_GAIN = 1.0 / 4;
  private static final int DEVIATION_FACTOR = 4;

  /**
   * The constants of one selector.
   *
   * @param initialLatencyMs the estimate for a peer without a sample
   * @param minBackoffMs the backoff after a first failure
   * @param maxBackoffMs the limit of the backoff, which doubles with each remembered failure
   * @param failureHistoryMs how long a failure is remembered after its backoff has ended
   * @param retryRatio the retry budget that one unit of {@link #depositRetryBudget} adds
   * @param maxRetryBudget the initial and the largest retry budget, in the caller's unit of cost
   */
  public record Settings(
      long initialLatencyMs,
      long minBackoffMs,
      long maxBackoffMs,
      long failureHistoryMs,
      double retryRatio,
      long maxRetryBudget) {}

  private static final class PeerState {
    boolean hasSample;
    double latencyMs;
    double deviationMs;
    long backoffMs;
    long backoffEndMs = Long.MIN_VALUE;
    long suspensionEndMs = Long.MIN_VALUE;
    boolean isLastOutcomeFailure;

    /** The value of {@code penaltyCount} at the peer's last failure or suspension. */
    long lastPenaltyIndex;

    long getAvailableFromMs() {
      return Math.max(backoffEndMs, suspensionEndMs);
    }
  }

  private final Settings settings;
  private final Map<Integer, PeerState> states = new HashMap<>();
  private final PeerState initialState = new PeerState();
  private double retryBudget;
  private long penaltyCount;

  public PeerSelector(Settings settings) {
    this.settings = settings;
    this.retryBudget = (double) settings.maxRetryBudget();
  }

  /** Returns the first of {@link #rankPeers}. {@code candidates} must not be empty. */
  public int selectPeer(List<Integer> candidates, long nowMs) {
    return Collections.min(candidates, createComparator(nowMs));
  }

  /**
   * Returns the candidates, best first: by latency, then those whose last request failed, then
   * those in backoff. The second group starts with the earliest end of a backoff, and the third
   * with the oldest failure or suspension, so that successive attempts cover all candidates.
   */
  public List<Integer> rankPeers(List<Integer> candidates, long nowMs) {
    return candidates.stream().sorted(createComparator(nowMs)).toList();
  }

  /** Adds a latency sample. It shortens no backoff, since a liar can alternate its behaviour. */
  public void recordSuccess(int peer, long latencyMs) {
    PeerState state = getOrCreateState(peer);
    if (state.hasSample) {
      double errorMs = latencyMs - state.latencyMs;
      state.deviationMs += DEVIATION_GAIN * (Math.abs(errorMs) - state.deviationMs);
      state.latencyMs += LATENCY_GAIN * errorMs;
    } else {
      state.hasSample = true;
      state.latencyMs = (double) latencyMs;
      state.deviationMs = latencyMs / 2.0;
    }
    state.isLastOutcomeFailure = false;
  }

  /** Starts a backoff. Failures during one are those of concurrent requests, and do not count. */
  public void recordFailure(int peer, long nowMs) {
    PeerState state = getOrCreateState(peer);
    state.isLastOutcomeFailure = true;
    state.lastPenaltyIndex = penaltyCount++;
    if (nowMs >= state.backoffEndMs) {
      state.backoffMs =
          isFailureRemembered(state, nowMs)
              ? Math.min(2 * state.backoffMs, settings.maxBackoffMs())
              : settings.minBackoffMs();
      state.backoffEndMs = nowMs + state.backoffMs;
    }
  }

  /** Puts the peer in backoff until at least {@code endMs}, without counting a failure. */
  public void suspendPeer(int peer, long endMs) {
    PeerState state = getOrCreateState(peer);
    state.suspensionEndMs = Math.max(state.suspensionEndMs, endMs);
    state.lastPenaltyIndex = penaltyCount++;
  }

  /** Discards the peer's samples and failures, as for a lane that has a new leader. */
  public void resetPeer(int peer) {
    states.remove(peer);
  }

  public boolean isInBackoff(int peer, long nowMs) {
    return nowMs < getState(peer).getAvailableFromMs();
  }

  /** Returns whether the peer's last outcome is a failure that is still remembered. */
  public boolean hasFailed(int peer, long nowMs) {
    PeerState state = getState(peer);
    return state.isLastOutcomeFailure && isFailureRemembered(state, nowMs);
  }

  public long getLatencyMs(int peer) {
    PeerState state = getState(peer);
    return state.hasSample ? Math.round(state.latencyMs) : settings.initialLatencyMs();
  }

  /** Returns the latency plus four mean deviations. The peer controls it, so callers cap it. */
  public long getTimeoutMs(int peer) {
    PeerState state = getState(peer);
    double deviationMs = state.hasSample ? state.deviationMs : settings.initialLatencyMs() / 2.0;
    return getLatencyMs(peer) + Math.round(DEVIATION_FACTOR * deviationMs);
  }

  /** Adds {@code retryRatio} times {@code cost} to the retry budget, up to its maximum. */
  public void depositRetryBudget(long cost) {
    retryBudget =
        Math.min(retryBudget + settings.retryRatio() * cost, (double) settings.maxRetryBudget());
  }

  /**
   * Withdraws {@code cost} if the budget is positive, and returns whether it was. The budget can
   * become negative, so a request that costs more than {@code maxRetryBudget} can be retried too.
   */
  public boolean tryWithdrawRetryBudget(long cost) {
    if (retryBudget <= 0) {
      return false;
    }
    retryBudget -= (double) cost;
    return true;
  }

  private Comparator<Integer> createComparator(long nowMs) {
    return Comparator.<Integer>comparingLong(
            peer -> isInBackoff(peer, nowMs) ? getState(peer).lastPenaltyIndex : Long.MIN_VALUE)
        .thenComparingLong(
            peer -> hasFailed(peer, nowMs) ? getState(peer).getAvailableFromMs() : Long.MIN_VALUE)
        .thenComparingLong(this::getLatencyMs);
  }

  private boolean isFailureRemembered(PeerState state, long nowMs) {
    return state.backoffMs > 0 && nowMs - state.backoffEndMs <= settings.failureHistoryMs();
  }

  private PeerState getState(int peer) {
    return states.getOrDefault(peer, initialState);
  }

  private PeerState getOrCreateState(int peer) {
    return states.computeIfAbsent(peer, _ -> new PeerState());
  }
}
