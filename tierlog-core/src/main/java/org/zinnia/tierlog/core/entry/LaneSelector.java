package org.zinnia.tierlog.core.entry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.StreamId;

/** An entry replica's opinion of one epoch's lanes, and its choice among them. */
final class LaneSelector {
  private static final int BASE_SUSPICION_TIMEOUTS = 4;
  private static final int MAX_SUSPICION_DOUBLINGS = 6;
  private static final int TIMEOUT_DELAYS = 3;
  private static final int MAX_TIMEOUT_FACTOR = 3;

  /** Below this backlog a lane is not worth avoiding, however idle the others are. */
  private static final int MIN_OVERLOAD_WEIGHT = 1 << 20;

  /** Half of the smallest congestion window. */
  private static final int MIN_BUSY_WEIGHT = 128 << 10;

  private final ReplicaContext context;
  private final Epoch epoch;
  private final List<Lane> lanes;
  private final Map<Integer, Suspicion> suspicions = new HashMap<>();
  private long timeoutMs;
  private long busyUntilMs = Long.MIN_VALUE;

  /** When tier 2 last ended a stall, which no lane is blamed for. */
  private long resumedMs;

  /**
   * For each member, the lane that last ordered it through this replica, and so does not censor it.
   */
  private final Map<Integer, Integer> provenLanes = new HashMap<>();

  /**
   * A lane that lost a bundle. It is avoided until it has advanced past {@code tip} and the time
   * has come.
   */
  private record Suspicion(ProposalRef tip, long untilMs, int count) {}

  LaneSelector(ReplicaContext context, Epoch epoch, List<Lane> lanes) {
    this.context = context;
    this.epoch = epoch;
    this.lanes = lanes;
    this.timeoutMs = epoch.getParameters().resendTimeoutMs();
  }

  Lane getLane(int index) {
    return lanes.get(index);
  }

  /**
   * Returns whether the lane is suspended, or holds bundles and has not moved for much longer than
   * ordering takes.
   */
  boolean isStalled(int lane) {
    return lanes.get(lane).isSuspended()
        || Math.min(lanes.get(lane).getWaitingMs(), context.getNowMs() - resumedMs)
            > timeoutMs * 3 / (isBusy() ? 2 : 4);
  }

  /** Lists the unsuspended lanes that are stalled, or have not moved since they lost a bundle. */
  List<Integer> listStalledLanes() {
    return IntStream.range(0, lanes.size())
        .filter(
            lane -> !lanes.get(lane).isSuspended() && (isStalled(lane) || isAtSuspectedTip(lane)))
        .boxed()
        .toList();
  }

  /** Returns whether a lane other than {@code lane} is taking bundles. */
  boolean hasOtherActiveLane(int lane) {
    return IntStream.range(0, lanes.size()).anyMatch(other -> other != lane && isActive(other));
  }

  private boolean isActive(int lane) {
    return lanes.get(lane).getSilenceMs() < timeoutMs / 4;
  }

  /**
   * Returns whether the leaders of half the lanes have recently reported a queue. Moving a stream
   * then only adds copies, and a few liars cannot bring that about. Neither can many, unless the
   * lanes hold a backlog.
   */
  boolean isBusy() {
    return context.getNowMs() < busyUntilMs;
  }

  /** Returns whether some lane could take a stream sooner than one whose leader reports a queue. */
  boolean hasLaneWithRoom() {
    return IntStream.range(0, lanes.size()).anyMatch(this::hasRoom);
  }

  private boolean hasRoom(int lane) {
    return isHealthy(lane) && !lanes.get(lane).isOverloaded();
  }

  /** Returns whether a bundle may be waiting in a correct leader's queue, or on its way there. */
  boolean isCongested(int index) {
    Lane lane = lanes.get(index);
    return lane.isCongested()
        || (isBusy()
            && (lane.isOverloaded()
                || lane.getSilenceMs() < epoch.getParameters().resendTimeoutMs()));
  }

  /**
   * Adapts the timeout to the fastest lane. When even that one is slow, the cluster is, and
   * resending would only add to its load.
   */
  void updateTimeout(long topLayerResumedMs) {
    resumedMs = topLayerResumedMs;
    long fastestDelayMs =
        lanes.stream()
            .mapToLong(Lane::getOrderingDelayMs)
            .filter(delayMs -> delayMs > 0)
            .min()
            .orElse(0);
    long baseMs = epoch.getParameters().resendTimeoutMs();
    timeoutMs = Math.clamp(TIMEOUT_DELAYS * fastestDelayMs, baseMs, MAX_TIMEOUT_FACTOR * baseMs);
    if (2 * lanes.stream().filter(Lane::isOverloaded).count() >= lanes.size()
        && computeMeanLoad() >= MIN_BUSY_WEIGHT) {
      busyUntilMs = context.getNowMs() + 2 * baseMs;
    }
  }

  /** Returns how long a bundle may take to be ordered. */
  long getTimeoutMs() {
    return timeoutMs;
  }

  boolean isHealthy(int lane) {
    return !isStalled(lane) && !isSuspected(lane);
  }

  void suspect(int lane) {
    if (!isSuspected(lane)) {
      Suspicion previous = suspicions.get(lane);
      int count = previous == null ? 0 : Math.min(previous.count() + 1, MAX_SUSPICION_DOUBLINGS);
      long durationMs =
          ((long) BASE_SUSPICION_TIMEOUTS * epoch.getParameters().resendTimeoutMs()) << count;
      suspicions.put(
          lane,
          new Suspicion(
              lanes.get(lane).getChain().getRoot(), context.getNowMs() + durationMs, count));
    }
  }

  /** Reports that the lane has ordered a bundle of {@code stream} that this replica sent it. */
  void onOrdered(StreamId stream, int lane) {
    provenLanes.put(stream.member(), lane);
    suspicions.remove(lane);
  }

  /** Chooses a lane for a stream with nothing in flight. */
  int chooseLane(StreamId stream) {
    int home = getHomeLane(stream);
    return isHealthy(home) && getLoad(home) <= Math.max(MIN_OVERLOAD_WEIGHT, 2 * computeMeanLoad())
        ? home
        : chooseOtherLanes(stream, home, 1).getFirst();
  }

  /** Returns a lane, not under suspicion, that holds the stream beyond {@code sequence}, or -1. */
  int findHoldingLane(StreamId stream, long sequence) {
    return IntStream.range(0, lanes.size())
        .filter(
            lane ->
                !lanes.get(lane).isSuspended()
                    && !isSuspected(lane)
                    && lanes.get(lane).getChain().findEndSequence(stream) > sequence)
        .findFirst()
        .orElse(-1);
  }

  /**
   * Successive streams have successive home lanes. They do not depend on the entry replica, so that
   * one leader sees, and drops, the copies from several.
   */
  int getHomeLane(StreamId stream) {
    return (epoch.getLane(stream.member()) + stream.stream()) % lanes.size();
  }

  /** Returns whether a stream on {@code lane} has a healthy home lane with less load. */
  boolean mayReturnHome(StreamId stream, int lane) {
    int home = getHomeLane(stream);
    return hasRoom(home) && !isBusy() && getLoad(home) < getLoad(lane);
  }

  private long computeMeanLoad() {
    return IntStream.range(0, lanes.size()).mapToLong(this::getLoad).sum() / lanes.size();
  }

  /**
   * Draws up to {@code count} lanes at random: healthy ones first, and {@code current} last. A
   * stream that leaves a lane which may be censoring it prefers one that is known not to.
   */
  List<Integer> chooseOtherLanes(StreamId stream, int current, int count) {
    int proven = isSuspected(current) ? provenLanes.getOrDefault(stream.member(), -1) : -1;
    List<Integer> order = new ArrayList<>(IntStream.range(0, lanes.size()).boxed().toList());
    Collections.shuffle(order, context.random());
    order.sort(
        Comparator.<Integer, Boolean>comparing(lane -> lanes.get(lane).isSuspended())
            .thenComparing(lane -> !isHealthy(lane))
            .thenComparing(lane -> lane == current)
            .thenComparing(this::isCongested)
            .thenComparing(lane -> lane != proven)
            .thenComparing(lane -> lanes.get(lane).isOverloaded())
            .thenComparing(lane -> !isActive(lane)));
    return List.copyOf(order.subList(0, Math.min(count, order.size())));
  }

  private boolean isSuspected(int lane) {
    Suspicion suspicion = suspicions.get(lane);
    return suspicion != null
        && (context.getNowMs() < suspicion.untilMs() || isAtSuspectedTip(lane));
  }

  private boolean isAtSuspectedTip(int lane) {
    Suspicion suspicion = suspicions.get(lane);
    return suspicion != null && lanes.get(lane).getChain().getRoot().equals(suspicion.tip());
  }

  private long getLoad(int lane) {
    return lanes.get(lane).getBacklogWeight();
  }
}
