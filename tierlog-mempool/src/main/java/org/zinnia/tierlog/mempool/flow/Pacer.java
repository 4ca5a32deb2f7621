package org.zinnia.tierlog.mempool.flow;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * The size of a lane leader's batches in one view. Besides the lane's window, it keeps a shorter
 * one over the batches that await their votes, since a leader that outran its own uplink would lose
 * its view. That window starts from the measured rate, and grows with each timely certificate.
 */
public final class Pacer {

  /** A leader proposes at up to this multiple of its known rate, which finds spare capacity. */
  private static final double PACING_GAIN = 1.75;

  /**
   * A batch makes up for at most this many intervals. Each hop stores a whole batch before it
   * forwards it, so large ones delay their own votes.
   */
  private static final double MAX_BATCH_INTERVALS = 1.5;

  /**
   * Each batch costs a round of messages, so a busy leader waits for this part of its vote window.
   */
  private static final int MIN_ROOM_DIVISOR = 4;

  /** The vote window covers this multiple of the view's shortest wait for a certificate. */
  private static final int VOTE_ROUND_TRIPS = 3;

  private static final double MAX_VOTE_DELAY_FACTOR = 1.5;

  /** The longer vote window lasts this many target delays, while a new view drains its backlog. */
  private static final int DRAIN_TARGET_DELAYS = 3;

  /** Relays are assumed to carry the vote rate divided by this, whatever they report. */
  private static final int MAX_RELAY_SLOWDOWN = 3;

  private final FlowControl flow;
  private final long drainEndMs;
  private final int lane;
  private final int laneIntervalMs;
  private final int roundTripMs;
  private final long minVoteWindow;
  private final DeliveryRate voteRate;
  private final CongestionLimit congestion;

  /** The batches that have no certificate, by height. */
  private final NavigableMap<Long, ProposedBatch> uncertified = new TreeMap<>();

  private long uncertifiedCost;
  private long minVoteMs = Long.MAX_VALUE;
  private long lastBatchMs;
  private long pausedUntilMs;

  /** Until a certificate is late, the vote rate is only a lower bound and does not set the pace. */
  private boolean hasLateVotes;

  /** Until then, a certificate has recently taken over two round trips. */
  private long lateVotesExpiryMs = Long.MIN_VALUE;

  /** When a batch was last certified, or proposed after all earlier ones had been. */
  private long awaitedSinceMs;

  private record ProposedBatch(long cost, long timeMs) {}

  public Pacer(FlowControl flow, int lane, int committeeSize, Timing timing, long nowMs) {
    this.flow = flow;
    this.drainEndMs = nowMs + (long) DRAIN_TARGET_DELAYS * timing.targetDelayMs();
    this.lane = lane;
    this.roundTripMs = timing.roundTripMs();
    this.minVoteWindow = Cost.computeRoundCost(committeeSize);
    this.laneIntervalMs = timing.laneIntervalMs();
    this.voteRate = new DeliveryRate(flow.getMeasuredRate(lane), /* headroom= */ 1, nowMs);
    this.congestion = new CongestionLimit(timing.roundTripMs());
    this.lastBatchMs = nowMs - laneIntervalMs;
  }

  /** Returns the cost at which the next batch is full, or at most 0 if none may be proposed. */
  public long getBatchLimit(long unorderedCost, long nowMs) {
    long voteWindow = Math.max(minVoteWindow, (long) (voteRate.getCostPerMs() * getVoteDelayMs()));
    long room =
        Math.min(flow.getMaxUnorderedCost(lane) - unorderedCost, voteWindow - uncertifiedCost);
    double costPerMs =
        hasLateVotes ? Math.min(flow.getRate(lane), voteRate.getCostPerMs()) : flow.getRate(lane);
    long pacedMs = Math.min(nowMs - lastBatchMs, (long) (MAX_BATCH_INTERVALS * laneIntervalMs));

    long pacedCost =
        (long)
            Math.min(
                Math.max((double) minVoteWindow, PACING_GAIN * costPerMs * pacedMs),
                congestion.getCostPerMs() * pacedMs);
    boolean isTooSmall =
        !uncertified.isEmpty() && voteWindow - uncertifiedCost < voteWindow / MIN_ROOM_DIVISOR;
    return (isTooSmall || nowMs < pausedUntilMs) ? 0 : Math.min(room, pacedCost);
  }

  /** Reports a batch, and for how long pushes now wait in the queues of the lane's relays. */
  public void onProposed(long height, long cost, int queueDelayMs, long nowMs) {
    // Liars can feign the relays' queues, so only late votes confirm that the links are slow.
    if (nowMs < lateVotesExpiryMs) {
      flow.onRelayQueueDelay(queueDelayMs);
    }
    congestion.onProposed(
        cost,
        nowMs - lastBatchMs,
        queueDelayMs,
        Math.max(flow.getMinPace(lane), voteRate.getCostPerMs() / MAX_RELAY_SLOWDOWN));
    // A batch has at least one bundle, which can exceed the pace of congested relays.
    long relayMs = (long) (cost / congestion.getCostPerMs());
    pausedUntilMs = relayMs > 2L * laneIntervalMs ? nowMs + Math.min(relayMs, roundTripMs) : nowMs;
    if (uncertified.isEmpty()) {
      awaitedSinceMs = nowMs;
      voteRate.onAcknowledged(0, 0, getVoteDelayMs(), false, nowMs);
    }
    voteRate.onSent(height, true, true);
    uncertified.put(height, new ProposedBatch(cost, nowMs));
    uncertifiedCost += cost;
    lastBatchMs = nowMs;
  }

  public void onCertified(long height, long nowMs) {
    long certifiedCost = 0;
    while (!uncertified.isEmpty() && uncertified.firstKey() <= height) {
      ProposedBatch batch = uncertified.pollFirstEntry().getValue();
      certifiedCost += batch.cost();
      minVoteMs = Math.min(minVoteMs, nowMs - batch.timeMs());
      if (nowMs - batch.timeMs() > 2L * roundTripMs) {
        lateVotesExpiryMs = nowMs + (long) DRAIN_TARGET_DELAYS * flow.getTargetDelayMs();
      }
      hasLateVotes |= nowMs - batch.timeMs() > getVoteDelayMs();
    }
    if (certifiedCost > 0) {
      uncertifiedCost -= certifiedCost;
      awaitedSinceMs = nowMs;
      voteRate.onAcknowledged(height, certifiedCost, getVoteDelayMs(), false, nowMs);
    }
  }

  /**
   * A quorum that needs the most distant members gets a longer window, or it could not drain a
   * backlog. If even the fastest votes were late, the cause is a queue and not distance.
   */
  private int getVoteDelayMs() {
    int baseMs = flow.getVoteDelayMs();
    return (minVoteMs >= baseMs || lastBatchMs > drainEndMs)
        ? baseMs
        : Math.clamp(VOTE_ROUND_TRIPS * minVoteMs, baseMs, (int) (MAX_VOTE_DELAY_FACTOR * baseMs));
  }

  /** Returns for how long batches have awaited their votes without any being certified. */
  public long getVoteWaitMs(long nowMs) {
    return uncertified.isEmpty() ? 0 : nowMs - awaitedSinceMs;
  }
}
