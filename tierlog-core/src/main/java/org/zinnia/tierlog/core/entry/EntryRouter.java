package org.zinnia.tierlog.core.entry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.lane.HeldBatch;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.core.lane.LaneChain;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward.Route;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Keeps each stream on one lane and resends it until it is ordered. Timeouts are examined only when
 * tier 2 commits, so nothing is resent while tier 2 itself is stalled.
 */
public final class EntryRouter {
  private static final long MAX_MEMBER_COST = 48L << 20;

  /** For members other than this replica's own, all together. */
  private static final long MAX_FOREIGN_COST = 96L << 20;

  /**
   * A stream that has made no progress for this many resend timeouts is dropped; its client resends
   * it.
   */
  private static final int EXPIRY_TIMEOUTS = 120;

  /**
   * More blocks than a stall leaves in the pipeline show that tier 2 is running, although a faulty
   * leader lets this replica learn of them only in bursts.
   */
  private static final int MAX_UNCHECKED_BLOCKS = 2 * EngineConfig.PIPELINE_DEPTH + 2;

  /** A stream of which nothing is ordered for this many timeouts moves, whatever its lane shows. */
  private static final int MAX_IDLE_TIMEOUTS = 3;

  /**
   * For how many resend timeouts a stream is also sent through a member, which doubles its cost.
   */
  private static final int FORWARDING_TIMEOUTS = 4;

  private final ReplicaContext context;
  private final EscalationBudget escalationBudget;
  private final Deadline nextReturn;

  private final StreamCounters counters;
  private final Map<StreamId, PendingStream> streams = new LinkedHashMap<>();

  /** The streams that a lane leader has refused, and when each may be sent again. */
  private final Map<StreamId, Deadline> pausedStreams = new LinkedHashMap<>();

  private final Map<Integer, Long> costByMember = new HashMap<>();
  private final List<Integer> laneLeaders = new ArrayList<>();

  /** For each lane, the newest batch that has been matched against the streams. */
  private final List<ProposalRef> scannedBatches = new ArrayList<>();

  private Parameters parameters;
  private LaneSelector selector;
  private long totalCost;
  private long lastCommitMs;

  /** After a stall of tier 2, the backlog gets a full timeout to be ordered. */
  private long resumedMs;

  /**
   * Until when an ended stall is still reported. Reports are a timeout apart, so a leader that
   * commits in bursts cannot keep clients from hedging.
   */
  private long stallReportEndMs = Long.MIN_VALUE;

  /** The blocks that have committed since timeouts were last examined. */
  private int uncheckedBlockCount;

  public EntryRouter(
      ReplicaContext context, Epoch epoch, List<Lane> lanes, StreamCounters counters) {
    this.context = context;
    this.escalationBudget =
        new EscalationBudget(epoch.getParameters(), epoch.getValidators().getSize());
    this.nextReturn = context.createDeadline();
    this.parameters = epoch.getParameters();
    this.counters = counters;
    this.selector = new LaneSelector(context, epoch, lanes);
    followLanes(lanes);
  }

  public boolean hasPendingBundles() {
    return !streams.isEmpty();
  }

  /** Lists the lanes that were given bundles, and whose ordered tip has not moved since. */
  public List<Integer> listStalledLanes() {
    return selector.listStalledLanes();
  }

  public LogCondition getLogCondition() {
    if (isTopLayerStalled() || context.getNowMs() < stallReportEndMs) {
      return LogCondition.STALLED;
    }
    return selector.isBusy() ? LogCondition.OVERLOADED : LogCondition.NORMAL;
  }

  private boolean isTopLayerStalled() {
    return context.getNowMs() - lastCommitMs > parameters.blockTimeoutMs() * 3L / 4;
  }

  public Admission submit(VerifiedBundle bundle) {
    StreamId id = bundle.getHeader().stream();
    if (counters.isOrdered(bundle.getHeader())) {
      return new Admission.AlreadyOrdered();
    }
    PendingStream stream = streams.get(id);
    long memberCost = costByMember.getOrDefault(id.member(), 0L);
    long foreignCost = totalCost - costByMember.getOrDefault(context.getSelf(), 0L);
    // The bundle that a waiting stream lacks is always taken, or a full budget could never drain.
    boolean fillsGap =
        stream != null
            && bundle.getHeader().firstSequence() <= counters.getNextSequence(id)
            && stream.getFirstBundle().getHeader().firstSequence() > counters.getNextSequence(id);
    if (!fillsGap
        && (memberCost >= MAX_MEMBER_COST || (isForeign(id) && foreignCost >= MAX_FOREIGN_COST))) {
      return new Admission.Refused(
          "the replica already holds " + memberCost + " unordered bytes of member " + id.member(),
          2 * parameters.blockIntervalMs());
    }
    if (stream == null) {
      stream = createStream(id);
      streams.put(id, stream);
    }
    long previousCost = stream.getCost();
    stream.add(bundle);
    addCost(id, stream.getCost() - previousCost);
    sendUnsent(id, stream);
    return new Admission.Accepted();
  }

  /**
   * Discards the previous epoch's lanes, with the batches that they had not ordered, and resends
   * everything that is still authorised.
   */
  public void startEpoch(Epoch epoch, List<Lane> lanes) {
    Map.copyOf(streams)
        .forEach(
            (id, stream) -> {
              if (!stream.isAuthorized(epoch)) {
                remove(id, stream);
              }
            });
    parameters = epoch.getParameters();
    selector = new LaneSelector(context, epoch, lanes);
    followLanes(lanes);
    pausedStreams.clear();
    streams.forEach((id, stream) -> move(id, stream, List.of(selector.chooseLane(id))));
  }

  public void onRefusal(int sender, PeerMessage.BundleRefusal refusal) {
    int lane = refusal.engine().lane();
    PendingStream stream = streams.get(refusal.stream());
    if (stream == null
        || !stream.getLanes().equals(List.of(lane))
        || sender != laneLeaders.get(lane)) {
      return;
    }
    long sequence = Math.max(refusal.sequence(), counters.getNextSequence(refusal.stream()));
    if (!refusal.isDuplicate()) {
      stream.rewind(sequence);
      pauseStream(refusal.stream(), parameters.roundTripMs() / 2);
      return;
    }
    stream.skipTo(sequence);
    if (isForeign(refusal.stream()) && !pausedStreams.containsKey(refusal.stream())) {
      // This replica yields to another that is ahead. A first duplicate may be of its own copy.
      pauseStream(
          refusal.stream(),
          stream.recordDuplicate(sequence)
              ? parameters.resendTimeoutMs() / 2
              : parameters.roundTripMs());
    }
  }

  /**
   * Drops ordered bundles. {@code isCurrent} is false for a block that is only part of catching up.
   */
  public void onCommitted(CommittedBlock block, boolean isCurrent) {
    if (!isCurrent || isTopLayerStalled()) {
      resumedMs = context.getNowMs();
      if (resumedMs - parameters.resendTimeoutMs() > stallReportEndMs) {
        stallReportEndMs = resumedMs + parameters.resendTimeoutMs();
      }
    }
    lastCommitMs = context.getNowMs();
    boolean isCheckDue =
        context.getNowMs() - resumedMs >= parameters.resendTimeoutMs() / 2
            || uncheckedBlockCount >= MAX_UNCHECKED_BLOCKS;
    uncheckedBlockCount = isCheckDue || !isCurrent ? 0 : uncheckedBlockCount + 1;
    selector.updateTimeout(resumedMs);
    if (streams.isEmpty()) {
      return;
    }
    for (StoredRun stored : block.runs()) {
      StreamId id = stored.run().bundle().stream();
      PendingStream stream = streams.get(id);
      if (stream != null) {
        onOrdered(id, stream, block.batches().get(stored.batchIndex()).lane());
      }
    }
    if (!block.getCheckpoint().isBoundary() && isCheckDue) {
      List.copyOf(streams.entrySet())
          .forEach(entry -> checkTimeout(entry.getKey(), entry.getValue()));
    }
    if (!block.getCheckpoint().isBoundary() && isCurrent) {
      streams.values().forEach(this::sendProbe);
    }
  }

  public void poll() {
    for (int lane = 0; lane < laneLeaders.size(); lane++) {
      int leader = selector.getLane(lane).getLeader();
      if (laneLeaders.set(lane, leader) != leader) {
        resendOnLane(lane);
      }
      scanNewBatches(lane);
    }
    if (!pausedStreams.isEmpty()) {
      for (Map.Entry<StreamId, Deadline> paused : List.copyOf(pausedStreams.entrySet())) {
        if (paused.getValue().hasExpired()) {
          pausedStreams.remove(paused.getKey());
          sendUnsent(paused.getKey(), Objects.requireNonNull(streams.get(paused.getKey())));
        }
      }
    }
  }

  private void followLanes(List<Lane> lanes) {
    laneLeaders.clear();
    scannedBatches.clear();
    for (Lane lane : lanes) {
      laneLeaders.add(lane.getLeader());
      scannedBatches.add(lane.getChain().getNewest());
    }
  }

  /** Every replica receives every batch, so a batch acknowledges its bundles without a message. */
  private void scanNewBatches(int lane) {
    LaneChain chain = selector.getLane(lane).getChain();
    ProposalRef newest = chain.getNewest();
    ProposalRef scanned = scannedBatches.set(lane, newest);
    if (streams.isEmpty() || scanned.equals(newest)) {
      return;
    }
    Map<StreamId, PendingStream> advanced = new LinkedHashMap<>();
    for (HeldBatch batch : chain.getPath(Math.min(scanned.height(), newest.height() - 1), newest)) {
      for (HeldBatch.Slot slot : batch.bundles()) {
        PendingStream stream = streams.get(slot.header().stream());
        if (stream != null && stream.onBatched(slot.header(), lane, context.getNowMs())) {
          advanced.put(slot.header().stream(), stream);
        }
      }
    }
    advanced.forEach(this::sendUnsent);
  }

  private boolean isForeign(StreamId id) {
    return id.member() != context.getSelf();
  }

  /**
   * Another member's client comes here when its receipts are late, but its first entry replica may
   * have done its part. The stream then continues on the lane that holds it, whose leader drops
   * copies.
   */
  private PendingStream createStream(StreamId id) {
    long sequence = counters.getNextSequence(id);
    StreamWindow window = new StreamWindow(parameters.resendTimeoutMs());
    int lane = -1;
    if (isForeign(id)) {
      window.onLoss();
      lane = selector.findHoldingLane(id, sequence);
    }
    return lane < 0
        ? new PendingStream(selector.chooseLane(id), sequence, window, context.getNowMs())
        : new PendingStream(
            lane,
            selector.getLane(lane).getChain().findEndSequence(id),
            window,
            context.getNowMs());
  }

  private void onOrdered(StreamId id, PendingStream stream, int lane) {
    long previousCost = stream.getCost();
    stream.onOrdered(counters.getNextSequence(id), lane, context.getNowMs());
    addCost(id, stream.getCost() - previousCost);
    if (stream.getLanes().contains(lane)) {
      selector.onOrdered(id, lane);
    }
    if (stream.isEmpty()) {
      remove(id, stream);
    } else if (isForeign(id) && !stream.getLanes().contains(lane) && selector.isHealthy(lane)) {
      // Another entry replica uses that lane, whose leader drops the copies.
      move(id, stream, List.of(lane));
    } else {
      sendUnsent(id, stream);
    }
  }

  private void checkTimeout(StreamId id, PendingStream stream) {
    long nowMs = context.getNowMs();
    int lane = stream.getLanes().getFirst();

    long idleMs = nowMs - stream.getLastProgressMs();
    if (idleMs > (long) EXPIRY_TIMEOUTS * parameters.resendTimeoutMs()) {
      remove(id, stream);
    } else if (isOverdue(id, stream, lane)) {
      onTimeout(id, stream, lane);
    } else if (stream.getLanes().size() == 1 && selector.isStalled(lane)) {
      List<Integer> other = selector.chooseOtherLanes(id, lane, 1);
      if (selector.isHealthy(other.getFirst())) {
        move(id, stream, other);
      }
    } else if (stream.getLanes().size() == 1
        && !isForeign(id)
        && selector.mayReturnHome(id, lane)
        && nextReturn.restartIfExpired(parameters.resendTimeoutMs())) {
      // A busy stream is never empty, so it moves with copies of what is in flight.
      move(id, stream, List.of(selector.getHomeLane(id)));
    }
  }

  /**
   * A bundle that is missing from the lane's batches is overdue after a timeout, and after half of
   * one while other lanes take bundles, which finds a dead or censoring leader long before ordering
   * would. One that is in a batch normally waits only for tier 2, and a copy would not be ordered
   * sooner.
   */
  private boolean isOverdue(StreamId id, PendingStream stream, int lane) {
    long nowMs = context.getNowMs();
    long timeoutMs = selector.getTimeoutMs();
    long inFlightMs = stream.getInFlightMs(0, nowMs);
    if (inFlightMs <= timeoutMs / 2) {
      return false;
    }
    long idleMs = nowMs - Math.max(stream.getLastProgressMs(), resumedMs);
    if (Math.min(inFlightMs, idleMs) > MAX_IDLE_TIMEOUTS * timeoutMs) {
      return true;
    }
    long heldSequence =
        stream.getLanes().stream()
            .mapToLong(index -> selector.getLane(index).getChain().findEndSequence(id))
            .max()
            .orElseThrow();
    long waitMs = stream.getInFlightMs(heldSequence, nowMs);
    if (selector.getLane(lane).isOverloaded() && !selector.hasLaneWithRoom()) {
      // No lane would serve the stream sooner, so it stays while it gets turns.
      waitMs = Math.min(waitMs, nowMs - stream.getLastTakenMs());
    }
    boolean isQuick = stream.getLanes().size() == 1 && selector.hasOtherActiveLane(lane);
    return !selector.isCongested(lane) && waitMs > (isQuick ? timeoutMs / 2 : timeoutMs);
  }

  /**
   * Moves the stream to one other lane, then to four times as many each time, or twice as many if
   * congestion may be the cause. A live lane's members are alerted.
   *
   * <p>With no healthy lane left, this replica may be unable to reach the leaders. It then also
   * sends through a random member, or only the one escalated bundle would be ordered each timeout.
   */
  private void onTimeout(StreamId id, PendingStream stream, int lane) {
    if (!selector.isStalled(lane)) {
      escalateBundle(stream.getFirstBundle(), selector.getLane(lane).getCommittee());
    }
    stream.getLanes().forEach(selector::suspect);
    int doublingCount = stream.getFailureCount() * (selector.isCongested(lane) ? 1 : 2);
    int laneCount = 1 << Math.min(doublingCount, Byte.SIZE);
    List<Integer> lanes = selector.chooseOtherLanes(id, lane, laneCount);
    pausedStreams.remove(id);
    stream.moveTo(lanes, counters.getNextSequence(id), true);
    if (!selector.isHealthy(lanes.getFirst()) && !selector.isCongested(lanes.getFirst())) {
      stream.setForwarderSlot(
          context.random().nextInt(Limits.MAX_MEMBERS),
          context.getNowMs() + (long) FORWARDING_TIMEOUTS * parameters.resendTimeoutMs());
    }
    sendUnsent(id, stream);
  }

  private void escalateBundle(VerifiedBundle bundle, ValidatorSet committee) {
    if (escalationBudget.trySpend(
        PendingStream.getCost(bundle) * committee.getSize(), context.getNowMs())) {
      context
          .outbox()
          .forwardBundle(committee.getMembers(), committee.getEngine(), Route.ESCALATED, bundle);
    }
  }

  private void resendOnLane(int lane) {
    streams.forEach(
        (id, stream) -> {
          if (stream.getLanes().contains(lane)) {
            stream.rewind(counters.getNextSequence(id));
            sendUnsent(id, stream);
          }
        });
  }

  private void move(StreamId id, PendingStream stream, List<Integer> lanes) {
    pausedStreams.remove(id);
    stream.moveTo(lanes, counters.getNextSequence(id), false);
    sendUnsent(id, stream);
  }

  private void sendUnsent(StreamId id, PendingStream stream) {
    if (pausedStreams.containsKey(id)) {
      return;
    }
    int first = stream.getLanes().getFirst();
    boolean isCongested = selector.isCongested(first) || selector.getLane(first).isOverloaded();
    stream
        .takeUnsent(isCongested, context.getNowMs())
        .forEach(bundle -> sendBundle(stream, bundle));
  }

  /** A window that was lost with a connection looks like one that waits in a congested queue. */
  private void sendProbe(PendingStream stream) {
    VerifiedBundle probe = stream.takeProbe(parameters.resendTimeoutMs(), context.getNowMs());
    if (probe != null) {
      sendBundle(stream, probe);
    }
  }

  private void sendBundle(PendingStream stream, VerifiedBundle bundle) {
    for (int index : stream.getLanes()) {
      EngineId lane = selector.getLane(index).getCommittee().getEngine();
      context.outbox().forwardBundle(listReceivers(stream, index), lane, Route.ENTRY, bundle);
    }
  }

  private List<Integer> listReceivers(PendingStream stream, int lane) {
    int leader = laneLeaders.get(lane);
    List<Integer> members = selector.getLane(lane).getCommittee().getMembers();
    int slot = stream.getForwarderSlot(context.getNowMs());
    int forwarder = slot < 0 ? leader : members.get(slot % members.size());
    return forwarder == leader ? List.of(leader) : List.of(leader, forwarder);
  }

  private void pauseStream(StreamId id, int delayMs) {
    Deadline resumption = context.createDeadline();
    resumption.restart(delayMs);
    pausedStreams.put(id, resumption);
  }

  private void remove(StreamId id, PendingStream stream) {
    streams.remove(id);
    pausedStreams.remove(id);
    addCost(id, -stream.getCost());
  }

  private void addCost(StreamId id, long cost) {
    costByMember.merge(id.member(), cost, Long::sum);
    totalCost += cost;
  }
}
