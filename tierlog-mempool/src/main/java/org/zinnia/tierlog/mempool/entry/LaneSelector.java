package org.zinnia.tierlog.mempool.entry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.FlowControl;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.StreamId;

/** An entry replica's opinion of one epoch's lanes, and its choice among them. */
final class LaneSelector {
  /** A leader that has lost a bundle is avoided for this many target delays, unless replaced. */
  private static final int SUSPICION_TARGET_DELAYS = 32;

  private final StepClock clock;
  private final RandomGenerator random;
  private final Epoch epoch;
  private final Timing timing;
  private final List<Lane> lanes;
  private final FlowControl flow;
  private final LogProgress progress;
  private final Map<StreamId, PendingStream> streams;
  private final SlowLaneDetector slowLanes;
  private final Map<Integer, Suspicion> suspicions = new HashMap<>();

  /** When at most half of the lanes were last seen taking bundles. */
  private long lastInactiveMs;

  /** The {@code forwarder} is a random member, in case only the path to the leader is broken. */
  private record Suspicion(int leader, long untilMs, int forwarder) {}

  LaneSelector(
      StepClock clock,
      RandomGenerator random,
      Epoch epoch,
      List<Lane> lanes,
      FlowControl flow,
      LogProgress progress,
      Map<StreamId, PendingStream> streams) {
    this.clock = clock;
    this.random = random;
    this.epoch = epoch;
    this.timing = epoch.getTiming();
    this.lanes = lanes;
    this.flow = flow;
    this.progress = progress;
    this.streams = streams;
    this.slowLanes = new SlowLaneDetector(clock, lanes, flow);
  }

  /** Returns whether the lane is suspended, or holds bundles that tier 2 does not order. */
  boolean isStalled(Lane lane) {
    return lane.isSuspended()
        || progress.limitToRunningMs(lane.getWaitingMs()) > flow.getTargetDelayMs();
  }

  boolean isHealthy(Lane lane) {
    return !isStalled(lane) && findSuspicion(lane) == null;
  }

  /** Returns whether some other lane is taking bundles, with no queue at its leader. */
  boolean hasBetterLane(Lane current) {
    return lanes.stream()
        .anyMatch(lane -> !lane.equals(current) && isActive(lane) && hasRoom(lane));
  }

  /**
   * Returns whether {@code current} is slow while another lane is idle. An idle lane has shown no
   * rate, but it shows that the cluster is not overloaded.
   */
  boolean isSlowBesideIdleLane(Lane current) {
    return slowLanes.isLaneSlow(current)
        && lanes.stream()
            .anyMatch(lane -> hasRoom(lane) && lane.getSilenceMs() > flow.getTargetDelayMs());
  }

  void sampleActivity() {
    slowLanes.sampleLanes(progress);
    if (2 * lanes.stream().filter(this::isActive).count() <= lanes.size()) {
      lastInactiveMs = clock.getNowMs();
    }
  }

  /**
   * Returns the part of the last {@code elapsedMs} in which a correct lane could take bundles.
   * Until the windows are full, that needs no tier 2.
   */
  long limitToBatchingMs(long elapsedMs) {
    return Math.max(
        progress.limitToRunningMs(elapsedMs),
        Math.min(elapsedMs, clock.getNowMs() - lastInactiveMs));
  }

  void suspectLeader(Lane lane) {
    List<Integer> members = lane.getCommittee().getMembers();
    suspicions.put(
        lane.getIndex(),
        new Suspicion(
            lane.getLeader(),
            clock.getNowMs() + (long) SUSPICION_TARGET_DELAYS * timing.targetDelayMs(),
            members.get(random.nextInt(members.size()))));
  }

  /** Returns a member that can pass bundles to a suspected leader, or else the leader. */
  int getForwarder(Lane lane) {
    Suspicion suspicion = findSuspicion(lane);
    return suspicion == null ? lane.getLeader() : suspicion.forwarder();
  }

  /**
   * Chooses a lane for a stream with nothing in flight. Successive streams have successive home
   * lanes, which do not depend on the entry replica, so one leader sees and drops the copies that
   * several entry replicas send.
   */
  Lane chooseLane(StreamId stream) {
    Lane home = getHomeLane(stream);
    if (isHealthy(home) && (hasRoom(home) || !hasBetterLane(home))) {
      return home;
    }
    Lane other = chooseOtherLane(stream, home);
    // Room does not last in an overload, and a member has one share of a lane for all its streams.
    boolean isCrowded = flow.isClusterOverloaded() && countSiblings(stream)[other.getIndex()] > 0;
    return isHealthy(home) && isCrowded ? home : other;
  }

  Lane getHomeLane(StreamId stream) {
    return lanes.get((epoch.getLane(stream.member()) + stream.stream()) % lanes.size());
  }

  /**
   * Returns whether, in an overload, the stream divides its member's share of {@code current} with
   * another one, and leaves the share of its home lane unused.
   */
  boolean isCrowdingSibling(StreamId stream, Lane current) {
    Lane home = getHomeLane(stream);
    if (home.equals(current)
        || !flow.isClusterOverloaded()
        || !isHealthy(home)
        || !isActive(home)) {
      return false;
    }
    int[] siblingCounts = countSiblings(stream);
    return siblingCounts[current.getIndex()] > 1 && siblingCounts[home.getIndex()] == 0;
  }

  /** Draws one of the best lanes, which is {@code current} only if all others are suspended. */
  Lane chooseOtherLane(StreamId stream, Lane current) {
    int[] siblingCounts = countSiblings(stream);
    List<Lane> shuffled = new ArrayList<>(lanes);
    Collections.shuffle(shuffled, random);
    return Collections.min(
        shuffled,
        Comparator.comparing(Lane::isSuspended)
            .thenComparing(current::equals)
            .thenComparing(this::isStalled)
            .thenComparing(lane -> !isHealthy(lane))
            .thenComparing(lane -> !isActive(lane))
            .thenComparing(lane -> !hasRoom(lane))
            .thenComparingInt(lane -> siblingCounts[lane.getIndex()]));
  }

  boolean hasRoom(Lane lane) {
    return isHealthy(lane) && !flow.isLaneOverloaded(lane.getIndex());
  }

  /**
   * Counts by lane the pending streams with nearby numbers, over which a client spreads its load.
   */
  private int[] countSiblings(StreamId stream) {
    int[] counts = new int[lanes.size()];
    IntStream.range(
            Math.max(0, stream.stream() - lanes.size() + 1),
            Math.min(stream.stream() + lanes.size(), Limits.MAX_STREAMS_PER_MEMBER))
        .mapToObj(number -> streams.get(new StreamId(stream.member(), number)))
        .filter(Objects::nonNull)
        .forEach(sibling -> counts[sibling.getLane()]++);
    return counts;
  }

  private boolean isActive(Lane lane) {
    return lane.getSilenceMs() < flow.getBatchingTimeoutMs() / 2;
  }

  private @Nullable Suspicion findSuspicion(Lane lane) {
    Suspicion suspicion = suspicions.get(lane.getIndex());
    return suspicion != null
            && suspicion.leader() == lane.getLeader()
            && clock.getNowMs() < suspicion.untilMs()
        ? suspicion
        : null;
  }
}
