package org.zinnia.tierlog.mempool.entry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.PeerSelector;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * An entry replica's choice among one epoch's lanes. A lane's latency runs from a bundle's
 * acceptance to its order, so a leader that grants little credit loses traffic as a slow one does.
 */
final class LaneSelector {
  /** Lanes within this multiple of the lowest latency are equally good, which prevents herding. */
  private static final double LATENCY_TOLERANCE_FACTOR = 1.5;

  /** A lane that holds less than this share of its window is nearly idle. */
  private static final double IDLE_WINDOW_SHARE = 0.125;

  // In target delays.
  private static final int MIN_BACKOFF = 2;
  private static final int SUSPENSION = 4;
  private static final int MAX_BACKOFF = 32;
  private static final int FAILURE_LIFETIME = 16;
  private static final int SAMPLE_LIFETIME = 8;
  private static final int MAX_USUAL_LATENCY = 2;

  /** The retry budget counts in millionths of a member's credit, and holds two whole ones. */
  private static final long CREDIT_UNIT_COUNT = 1_000_000;

  private static final long MAX_RETRY_BUDGET = 2 * CREDIT_UNIT_COUNT;
  private static final double RETRY_RATIO = 0.05;

  private final StepClock clock;
  private final RandomGenerator random;
  private final Epoch epoch;

  private final List<Lane> lanes;
  private final LoadMeter load;
  private final LogProgress progress;
  private final PendingStreams streams;
  private final PeerSelector peers;
  private final Map<Integer, Long> sampleTimesMs = new HashMap<>();
  private final BooleanSupplier isThrottled;
  private List<Lane> activeLanes;
  private List<Lane> goodLanes;
  private long usualLatencyMs;

  LaneSelector(
      StepClock clock,
      RandomGenerator random,
      Epoch epoch,
      List<Lane> lanes,
      LoadMeter load,
      LogProgress progress,
      PendingStreams streams,
      BooleanSupplier isThrottled) {
    this.clock = clock;
    this.random = random;
    this.epoch = epoch;
    long targetDelayMs = load.getTiming().targetDelayMs();
    this.lanes = lanes;
    this.load = load;
    this.progress = progress;
    this.streams = streams;
    this.isThrottled = isThrottled;
    this.peers =
        new PeerSelector(
            new PeerSelector.Settings(
                targetDelayMs / 2,
                MIN_BACKOFF * targetDelayMs,
                MAX_BACKOFF * targetDelayMs,
                FAILURE_LIFETIME * targetDelayMs,
                RETRY_RATIO,
                MAX_RETRY_BUDGET));
    this.activeLanes = lanes;
    this.goodLanes = lanes;
    rankLanes();
  }

  /** Returns the latency of the quickest lane that this replica has recently used. */
  long getUsualLatencyMs() {
    return usualLatencyMs;
  }

  /** Returns whether the lane is suspended, has failed a bundle, or is not being ordered. */
  boolean isFailing(Lane lane) {
    return lane.isSuspended()
        || peers.isInBackoff(lane.getIndex(), clock.getNowMs())
        || progress.limitToRunningMs(lane.getWaitingMs()) > getTargetDelayMs();
  }

  /** Returns whether the lane is the home of some streams, and so no idle spare. */
  boolean isActive(Lane lane) {
    return activeLanes.contains(lane);
  }

  /** Updates the usual latency and the lanes that streams may be assigned to. */
  void rankLanes() {
    long nowMs = clock.getNowMs();
    activeLanes = listActiveLanes();
    for (Lane lane : lanes) {
      long sampledMs = sampleTimesMs.getOrDefault(lane.getIndex(), nowMs);
      if (nowMs - sampledMs > SAMPLE_LIFETIME * getTargetDelayMs()
          && !peers.hasFailed(lane.getIndex(), nowMs)) {
        resetLane(lane);
      }
    }
    usualLatencyMs =
        Math.min(
            MAX_USUAL_LATENCY * getTargetDelayMs(),
            sampleTimesMs.keySet().stream()
                .mapToLong(lane -> getLatencyMs(lanes.get(lane)))
                .min()
                .orElse(getTargetDelayMs() / 2));

    List<Lane> working = lanes.stream().filter(lane -> !isFailing(lane)).toList();
    long minLatencyMs = working.stream().mapToLong(this::getLatencyMs).min().orElse(0);
    double maxLatencyMs = LATENCY_TOLERANCE_FACTOR * minLatencyMs + load.getTiming().roundTripMs();
    goodLanes = working.stream().filter(lane -> getLatencyMs(lane) <= maxLatencyMs).toList();
  }

  /**
   * Chooses the stream's home lane if it is good. Home lanes spread the streams evenly, and let one
   * leader drop the copies that several entry replicas send.
   */
  Lane chooseLane(StreamId stream) {
    Lane home = getHomeLane(stream);
    return isGood(home) || (goodLanes.isEmpty() && !home.isSuspended())
        ? home
        : chooseOtherLane(stream, home);
  }

  /**
   * Draws a good lane, or else the least bad. It is {@code current} if all others are suspended.
   */
  Lane chooseOtherLane(StreamId stream, Lane current) {
    return drawBestLane(stream, lanes, current);
  }

  /** A member has one share of a lane, so a second stream there would drain half as fast. */
  private long countOtherStreams(StreamId stream, Lane lane) {
    return streams.getStreams(stream.member()).stream()
        .filter(other -> !other.getId().equals(stream) && other.getNextLane() == lane.getIndex())
        .count();
  }

  private Lane drawBestLane(StreamId stream, List<Lane> candidates, Lane current) {
    List<Lane> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return Collections.min(
        shuffled,
        Comparator.comparing(Lane::isSuspended)
            .thenComparing(current::equals)
            .thenComparing(this::isFailing)
            .thenComparing(lane -> peers.hasFailed(lane.getIndex(), clock.getNowMs()))
            .thenComparing(
                lane ->
                    Math.max(lane.getWaitingMs(), lane.getSilenceMs())
                        > load.getTiming().minHedgeDelayMs())
            .thenComparing(lane -> !goodLanes.contains(lane))
            .thenComparing(lane -> !isActive(lane))
            .thenComparingLong(lane -> countOtherStreams(stream, lane)));
  }

  /**
   * Finds a lane that {@code hasSpareCredit}, if the stream {@code isThrottled} or {@code current}
   * is not good. Otherwise a stream only returns to its home lane, once that is about as quick.
   */
  Optional<Lane> findBetterLane(
      StreamId stream, Lane current, boolean isThrottled, Predicate<Lane> hasSpareCredit) {
    // Draining takes the lane's latency, and gains nothing if tier 2 is slow with every lane.
    if (!isThrottled && load.isCongested() && !load.isOverloaded()) {
      return Optional.empty();
    }
    long maxLatencyMs = getLatencyMs(current) + load.getTiming().roundTripMs();
    List<Lane> candidates =
        lanes.stream()
            .filter(
                lane -> !lane.equals(current) && (isThrottled ? !isFailing(lane) : isGood(lane)))
            .filter(
                lane ->
                    !isThrottled
                        || !isGood(current)
                        || countOtherStreams(stream, lane) <= countOtherStreams(stream, current))
            .filter(
                lane ->
                    (isThrottled && isNearlyIdle(lane))
                        || (hasSpareCredit.test(lane) && getLatencyMs(lane) <= maxLatencyMs))
            .toList();
    Lane home = getHomeLane(stream);
    if (candidates.contains(home) && isGood(home)) {
      return Optional.of(home);
    }
    return candidates.isEmpty() || (isGood(current) && !isThrottled)
        ? Optional.empty()
        : Optional.of(drawBestLane(stream, candidates, current));
  }

  void recordLatency(int lane, long latencyMs) {
    if (!sampleTimesMs.containsKey(lane)) {
      // One sample may be that of a copy, which another replica had sent long before.
      peers.recordSuccess(lane, usualLatencyMs);
    }
    peers.recordSuccess(lane, latencyMs);
    sampleTimesMs.put(lane, clock.getNowMs());
  }

  void recordFailure(Lane lane) {
    peers.recordFailure(lane.getIndex(), clock.getNowMs());
  }

  /** Avoids a lane that is slow to be ordered. Tier 2 may be the cause, so this is no failure. */
  void suspendLane(Lane lane) {
    peers.suspendPeer(lane.getIndex(), clock.getNowMs() + SUSPENSION * getTargetDelayMs());
  }

  /** Discards the lane's samples and failures, as for a new leader. */
  void resetLane(Lane lane) {
    peers.resetPeer(lane.getIndex());
    sampleTimesMs.remove(lane.getIndex());
  }

  /** Reports that {@code creditShare} of a member's credit has been ordered. */
  void depositHedgeBudget(double creditShare) {
    peers.depositRetryBudget((long) (creditShare * CREDIT_UNIT_COUNT));
  }

  boolean tryWithdrawHedgeBudget(double creditShare) {
    return peers.tryWithdrawRetryBudget((long) (Math.min(1, creditShare) * CREDIT_UNIT_COUNT));
  }

  /** What this replica has seen of such a lane is outdated. */
  private boolean isNearlyIdle(Lane lane) {
    return lane.getBacklogCost() < IDLE_WINDOW_SHARE * load.getLaneWindow(lane.getIndex());
  }

  private boolean isGood(Lane lane) {
    return goodLanes.contains(lane)
        && !isFailing(lane)
        && !peers.hasFailed(lane.getIndex(), clock.getNowMs());
  }

  /**
   * A replica with little traffic has old samples, so the log's present delay is a lower bound. A
   * spare is assumed to be quick, or slow leaders of all active lanes would keep their traffic.
   */
  private long getLatencyMs(Lane lane) {
    if (sampleTimesMs.containsKey(lane.getIndex())) {
      return Math.max(peers.getLatencyMs(lane.getIndex()), load.getOrderDelayMs());
    }
    return isActive(lane)
        ? usualLatencyMs
        : Math.min(usualLatencyMs, Math.max(getTargetDelayMs() / 2, load.getOrderDelayMs()));
  }

  private long getTargetDelayMs() {
    return load.getTiming().targetDelayMs();
  }

  private Lane getHomeLane(StreamId stream) {

    // With all lanes active, a member's first stream uses its own committee.
    int offset = epoch.getLane(stream.member()) + lanes.size() * stream.member();
    return activeLanes.get((offset + stream.stream()) % activeLanes.size());
  }

  /** A leader that throttles shows that the active lanes are too few for the hardware. */
  private List<Lane> listActiveLanes() {
    List<Lane> active =
        lanes.stream()
            .filter(lane -> !lane.isSuspended())
            .limit(isThrottled.getAsBoolean() ? lanes.size() : load.getActiveLaneCount())
            .toList();
    return active.isEmpty() ? lanes : active;
  }
}
