package org.zinnia.tierlog.mempool.entry;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward.Route;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.FlowControl;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Keeps each pending stream on one lane of an epoch, and moves it when that lane fails it. */
final class StreamRouter {
  /**
   * A stream of which nothing is ordered for this many target delays moves, whatever the excuse.
   */
  private static final int MAX_UNORDERED_TARGET_DELAYS = 4;

  /** A lane's window holds the load of this many target delays. */
  private static final int OUTAGE_TARGET_DELAYS = 2;

  /**
   * A stream may always add its lane's window divided by this, which covers a quiet member's
   * bursts.
   */
  private static final int MIN_ALLOWANCE_DIVISOR = 48;

  /** A bundle may wait for its upload, the batch before it, its own batch and the relay. */
  private static final int TRANSFERS_PER_BUNDLE = 4;

  private final StepClock clock;
  private final Outbox outbox;
  private final Timing timing;
  private final List<Lane> lanes;
  private final FlowControl flow;
  private final LogProgress progress;
  private final StreamCounters counters;
  private final LaneSelector selector;
  private final Map<StreamId, PendingStream> streams;

  StreamRouter(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      Epoch epoch,
      List<Lane> lanes,
      FlowControl flow,
      LogProgress progress,
      StreamCounters counters,
      Map<StreamId, PendingStream> streams) {
    this.clock = clock;
    this.outbox = outbox;
    this.timing = epoch.getTiming();
    this.lanes = lanes;
    this.flow = flow;
    this.progress = progress;
    this.counters = counters;
    this.selector = new LaneSelector(clock, random, epoch, lanes, flow, progress, streams);
    this.streams = streams;
  }

  /** Lists the unsuspended lanes that hold bundles, and whose ordered tip does not move. */
  List<Integer> listStalledLanes() {
    return lanes.stream()
        .filter(lane -> !lane.isSuspended() && !selector.isHealthy(lane))
        .filter(lane -> selector.isStalled(lane) || lane.getSilenceMs() > timing.targetDelayMs())
        .map(Lane::getIndex)
        .toList();
  }

  LogCondition getLogCondition() {
    if (progress.limitToRunningMs(Long.MAX_VALUE) < timing.targetDelayMs()) {
      return LogCondition.STALLED;
    }
    return flow.isClusterOverloaded() ? LogCondition.OVERLOADED : LogCondition.NORMAL;
  }

  PendingStream createStream(StreamId id) {
    return new PendingStream(
        selector.chooseLane(id).getIndex(),
        counters.getNextSequence(id),
        timing.targetDelayMs(),
        clock.getNowMs());
  }

  /** Takes over a stream from the previous epoch, whose unordered batches are gone. */
  void adoptStream(StreamId id, PendingStream stream) {
    moveStream(id, stream, selector.chooseLane(id));
  }

  /** Sends the stream to the lane's current leader, from its first unordered bundle. */
  private void moveStream(StreamId id, PendingStream stream, Lane lane) {
    stream.restartOn(lane.getIndex(), counters.getNextSequence(id), clock.getNowMs());
    sendUnsent(stream);
  }

  /** Sends a lane's new leader what the lane has not committed. */
  void onLeaderChange(StreamId id, PendingStream stream, Lane lane) {
    long committedSequence =
        lane.getChain().findEndSequence(id, lane.getStatus().committed(), counters);
    stream.onLeaderChange(
        Math.max(committedSequence, counters.getNextSequence(id)), clock.getNowMs());
    sendUnsent(stream);
  }

  /**
   * Sends what the stream's window allows. A burst, or the backlog of a short fault, may use half
   * of the lane's free window. That of an outage or an overload may not, because every stream has
   * one.
   */
  void sendUnsent(PendingStream stream) {
    Lane lane = lanes.get(stream.getLane());
    if (lane.isDraining()) {
      return;
    }
    boolean hasLongBacklog =
        Math.max(stream.getUnorderedMs(clock.getNowMs()), stream.getBackloggedMs(clock.getNowMs()))
            > getOutageMs();
    long laneWindow =
        hasLongBacklog ? flow.getMeasuredWindow(lane.getIndex()) : flow.getWindow(lane.getIndex());
    long freeCost =
        (flow.isLaneOverloaded(lane.getIndex()) || hasLongBacklog)
            ? 0
            : laneWindow - lane.getBacklogCost();
    long allowance = Math.max(freeCost / 2, laneWindow / MIN_ALLOWANCE_DIVISOR);
    for (VerifiedBundle bundle : stream.takeUnsent(allowance, clock.getNowMs())) {
      sendBundle(List.of(lane.getLeader()), lane, Route.ENTRY, bundle);
      sendToForwarder(lane, bundle);
    }
  }

  private void sendToForwarder(Lane lane, VerifiedBundle bundle) {
    int forwarder = selector.getForwarder(lane);
    if (forwarder != lane.getLeader()) {
      sendCopies(List.of(forwarder), lane, Route.ENTRY, bundle);
    }
  }

  private long getOutageMs() {
    return (long) OUTAGE_TARGET_DELAYS * timing.targetDelayMs();
  }

  void onRefusal(int sender, PeerMessage.BundleRefusal refusal, PendingStream stream) {
    Lane lane = lanes.get(refusal.engine().lane());
    if (stream.getLane() != lane.getIndex() || sender != lane.getLeader()) {
      return;
    }

    long nowMs = clock.getNowMs();
    if (refusal.isDuplicate()) {
      // The batch may have arrived before the bundle did. The leader's word alone counts for
      // nothing.
      long heldSequence =
          lane.getChain().findEndSequence(refusal.stream(), lane.getChain().getNewest(), counters);
      stream.acknowledge(Math.min(refusal.sequence(), heldSequence), nowMs);
    } else {
      long sequence = Math.max(refusal.sequence(), counters.getNextSequence(refusal.stream()));
      stream.rewind(sequence, nowMs + timing.roundTripMs() / 2);
    }
  }

  /** Continues a stream that {@code laneIndex} has ordered. After probes, that lane wins it. */
  void onOrdered(StreamId id, PendingStream stream, int laneIndex, boolean wasProbing) {
    Lane lane = lanes.get(laneIndex);
    if (wasProbing && stream.getLane() != laneIndex && selector.isHealthy(lane)) {
      moveStream(id, stream, lane);
    } else {
      sendUnsent(stream);
    }
  }

  void checkTimeouts() {
    selector.sampleActivity();
    streams.forEach(this::checkStream);
  }

  /** Moves the stream if its lane has failed it, or if another would serve it much sooner. */
  private void checkStream(StreamId id, PendingStream stream) {
    if (stream.followsGap(stream.getFirstBundle().getHeader())) {
      return;
    }

    Lane lane = lanes.get(stream.getLane());
    long nowMs = clock.getNowMs();
    long assignedMs = progress.limitToRunningMs(stream.getAssignedMs(nowMs));
    long unbatchedMs =
        selector.limitToBatchingMs(
            Math.min(stream.getAssignedMs(nowMs), stream.getUnbatchedMs(nowMs)));
    long unorderedMs = Math.min(assignedMs, stream.getUnorderedMs(nowMs));
    // Behind queued pushes, a batch that has the bundle arrives late too.
    boolean isOverloaded = flow.isLaneOverloaded(lane.getIndex()) || flow.hasUploadQueue();
    boolean isLate = unbatchedMs > flow.getBatchingTimeoutMs();
    long extendedTimeoutMs = 2L * flow.getBatchingTimeoutMs();
    boolean isStarved = Math.min(unbatchedMs, stream.getUnservedMs(nowMs)) > extendedTimeoutMs;

    if (!lane.isSuspended()
        && (stream.getAssignedMs(nowMs) < getBackoffMs(stream)
            || (stream.getFirstBundle().getByteCount() > Limits.MAX_UNCHUNKED_BUNDLE_BYTES
                && lane.isBodyArriving()))) {
      continueStream(id, stream, lane, assignedMs, unbatchedMs);
    } else if (unorderedMs > (long) MAX_UNORDERED_TARGET_DELAYS * flow.getTargetDelayMs()
        || (isLate
            && !isOverloaded
            // If no lane does better, the cause is more likely this replica or the network.
            && (unbatchedMs > extendedTimeoutMs || selector.hasBetterLane(lane)))) {
      onFailure(id, stream, lane);
    } else if (lane.isSuspended() || isWorthLeaving(id, stream, lane, isLate, isStarved)) {
      moveLateStream(id, stream, selector.chooseOtherLane(id, lane));
    } else if (isLate && selector.isCrowdingSibling(id, lane) && tryChargeMove(stream, lane)) {
      moveStream(id, stream, selector.getHomeLane(id));
    } else {
      continueStream(id, stream, lane, assignedMs, unbatchedMs);
    }
  }

  /**
   * Returns for how long a stream that has moved in vain stays with its leader. Each move queues
   * another copy on a link that may be the cause, so that time doubles while the size explains it.
   */
  private long getBackoffMs(PendingStream stream) {
    int byteCount = stream.getFirstBundle().getByteCount();
    long doubledMs =
        (long) Math.scalb((double) timing.batchingTimeoutMs(), stream.getMoveCount() - 1);
    return Math.min(
        doubledMs + TRANSFERS_PER_BUNDLE * flow.getTransferTimeoutExtensionMs(),
        Timing.computeMaxTransferMs(byteCount));
  }

  /** The same leader may hold the bundles or be about to get them, so it is asked first. */
  private void moveLateStream(StreamId id, PendingStream stream, Lane lane) {
    stream.recordMove();
    if (lane.getIndex() != stream.getLane()) {
      moveStream(id, stream, lane);
      return;
    }
    // The oldest bundle takes the other paths by its escalation.
    stream.restartTimeouts(clock.getNowMs()).stream()
        .skip(1)
        .forEach(bundle -> sendToForwarder(lane, bundle));
    sendProbe(id, stream.takeProbeSequence(), lane);
  }

  private void continueStream(
      StreamId id, PendingStream stream, Lane lane, long assignedMs, long unbatchedMs) {
    long nowMs = clock.getNowMs();
    boolean isLate = unbatchedMs > flow.getBatchingTimeoutMs();
    sendUnsent(stream);
    // Losses come with leader changes and stalls, so a stream that has had neither waits longer.
    long settledMs = 2L * flow.getTargetDelayMs();
    if (isLate && (assignedMs < settledMs || unbatchedMs > settledMs)) {
      sendProbe(id, stream.takeProbeSequence(), lane);
    } else if (!isLate
        && !progress.isStalled()
        && Math.min(stream.getUnbatchedMs(nowMs), stream.getUnservedMs(nowMs)) > getOutageMs()) {
      // An outage has just ended. If it has lost a bundle, the lane is not to blame.
      sendProbe(id, stream.takeRepeatedProbeSequence(timing.requestTimeoutMs(), nowMs), lane);
    }
  }

  /** A lost bundle looks like one that waits in the leader's queue. */
  private void sendProbe(StreamId id, OptionalLong sentSequence, Lane lane) {
    EngineId engine = lane.getCommittee().getEngine();
    sentSequence.ifPresent(
        sequence ->
            outbox.send(lane.getLeader(), new PeerMessage.StreamProbe(engine, id, sequence)));
  }

  /**
   * When the whole cluster has a queue, a move only adds copies to it. Lying leaders can claim that
   * too, but a fair queue starves no stream.
   */
  private boolean isWorthLeaving(
      StreamId id, PendingStream stream, Lane lane, boolean isLate, boolean isStarved) {
    if (selector.isSlowBesideIdleLane(lane) && tryChargeMove(stream, lane)) {
      return true;
    }
    if (!isStarved && flow.isLaneOverloaded(lane.getIndex()) && flow.isClusterOverloaded()) {
      return false;
    }
    if (selector.isStalled(lane)) {
      return selector.hasRoom(selector.chooseOtherLane(id, lane));
    }
    boolean hasAlternative =
        isStarved
            ? selector.hasRoom(selector.chooseOtherLane(id, lane))
            : isLate && selector.hasBetterLane(lane);
    return hasAlternative && tryChargeMove(stream, lane);
  }

  private boolean tryChargeMove(PendingStream stream, Lane lane) {
    return flow.tryChargeRepair(Math.min(stream.getCost(), flow.getWindow(lane.getIndex())));
  }

  /**
   * Hands the oldest bundle to the lane's members, who replace a leader that leaves it out. From
   * the second failure on, it also goes to every healthy lane as a probe, which finds an honest
   * committee in one step.
   */
  private void onFailure(StreamId id, PendingStream stream, Lane lane) {
    VerifiedBundle oldest = stream.getFirstBundle();
    selector.suspectLeader(lane);
    stream.recordFailure();
    moveLateStream(id, stream, selector.chooseOtherLane(id, lane));

    // A stalled lane usually replaces its leader by itself, but a liar can hide the stall from some
    // members.
    boolean isRepeated = stream.getFailureCount() > 1;
    if ((isRepeated || !selector.isStalled(lane)) && isEscalationDue(stream, lane)) {
      sendCopies(lane.getCommittee().getMembers(), lane, Route.ESCALATED, oldest);
    }
    if (isRepeated) {
      lanes.stream()
          .filter(other -> other.getIndex() != stream.getLane() && selector.isHealthy(other))
          .forEach(other -> sendCopies(List.of(other.getLeader()), other, Route.ENTRY, oldest));
    }
  }

  /** A bundle is not overdue before the lane could have carried a copy for each of its members. */
  private boolean isEscalationDue(PendingStream stream, Lane lane) {
    long byteCount = (long) lane.getCommittee().getSize() * stream.getFirstBundle().getByteCount();
    return flow.getTransferTimeoutExtensionMs() == 0
        && byteCount * flow.getTargetDelayMs()
            <= stream.getUnorderedMs(clock.getNowMs()) * flow.getWindow(lane.getIndex());
  }

  private void sendCopies(List<Integer> members, Lane lane, Route route, VerifiedBundle bundle) {
    if (flow.tryChargeRepair((long) members.size() * bundle.getByteCount())) {
      sendBundle(members, lane, route, bundle);
    }
  }

  private void sendBundle(List<Integer> members, Lane lane, Route route, VerifiedBundle bundle) {
    outbox.forwardBundle(members, lane.getCommittee().getEngine(), route, bundle);
  }
}
