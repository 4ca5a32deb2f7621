package org.zinnia.tierlog.mempool.entry;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Accepts clients' bundles, and holds them until they are ordered, through any number of epochs.
 */
public final class EntryReplica {
  /** A stream that makes no progress for this many target delays is dropped. Its client resends. */
  private static final int EXPIRY_TARGET_DELAYS = 120;

  /** A member that has nothing ordered for this many target delays is reported as stalled. */
  private static final int STALL_TARGET_DELAYS = 32;

  private final StepClock clock;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final StreamCounters counters;
  private final EntryQuotas quotas;
  private final LogProgress progress;
  private final Deadline nextCheck;
  private final PendingStreams streams = new PendingStreams();

  /** When the log last took a pending bundle of each member. */
  private final Map<Integer, Long> orderedMsByMember = new HashMap<>();

  private LoadMeter load;
  private int memberCount;
  private CreditSender sender;
  private StreamRouter router;
  private List<LaneCursor> cursors;
  private long hedgeCount;
  private long unsavedMs;

  public EntryReplica(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      Epoch epoch,
      List<Lane> lanes,
      LoadMeter load,
      StreamCounters counters) {
    this.clock = clock;
    this.outbox = outbox;
    this.random = random;
    this.counters = counters;
    this.quotas = new EntryQuotas(outbox.getSelf());
    this.progress = new LogProgress(clock);
    this.nextCheck = new Deadline(clock);
    startEpoch(epoch, lanes, load);
  }

  /** Resends everything that is still authorised to the lanes of {@code epoch}. */
  public void startEpoch(Epoch epoch, List<Lane> lanes, LoadMeter load) {
    this.load = load;
    memberCount = epoch.getValidators().getSize();
    sender = new CreditSender(clock, outbox, lanes, load, streams);
    router =
        new StreamRouter(
            clock, outbox, random, epoch, lanes, load, progress, counters, streams, sender);
    cursors = lanes.stream().map(LaneCursor::new).toList();
    removeStreams(stream -> !stream.isAuthorized(epoch));
    streams.listStreams().forEach(router::assignStream);
    sendAllBundles();
  }

  public boolean hasPendingBundles() {
    return !streams.isEmpty();
  }

  /** Lists the lanes that were given bundles, and whose ordered tip has not moved since. */
  public List<Integer> listStalledLanes() {
    return router.listStalledLanes();
  }

  public LogCondition getLogCondition() {
    if (progress.limitToRunningMs(Long.MAX_VALUE) < load.getTiming().targetDelayMs()) {
      return LogCondition.STALLED;
    }
    // A false report only makes a client wait longer before it hedges.
    boolean isOverloaded =
        sender.hasThrottledMember()
            || progress.isRecovering()
            || load.isOverloaded()
            || load.getOrderDelayMs() > load.getTiming().minHedgeDelayMs();
    return isOverloaded ? LogCondition.OVERLOADED : LogCondition.NORMAL;
  }

  public LoadState getLoadState() {
    long throttledCount =
        streams.getMembers().stream().filter(member -> getAllowance(member) <= 0).count();
    return new LoadState(
        sender.computeTotalCredit(outbox.getSelf()),
        (int) throttledCount,
        hedgeCount,
        unsavedMs,
        unsavedMs > (long) STALL_TARGET_DELAYS * load.getTiming().targetDelayMs(),
        clock.getPaceMs());
  }

  /** Returns the {@link Cost} that {@code member} may submit now. If positive, any bundle fits. */
  public long getAllowance(int member) {
    return sender.getAllowance(member);
  }

  public Admission submit(VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    if (counters.isOrdered(header)) {
      return new Admission.AlreadyOrdered();
    }

    StreamId id = header.stream();
    if (!counters.matchesGeneration(header)) {
      return new Admission.Refused(
          "the bundle is of writer generation %d, expected %d"
              .formatted(header.writerId(), counters.getNextSequence(id.getGenerationStream())),
          load.getTiming().roundTripMs());
    }
    PendingStream stream =
        Objects.requireNonNullElseGet(
            streams.findStream(id),
            () -> new PendingStream(id, counters.getNextSequence(id), clock.getNowMs()));
    boolean followsGap = stream.followsGap(header);
    if (!quotas.hasRoom(id.member(), Cost.computeBundleCost(bundle), followsGap, memberCount)) {
      return new Admission.Refused(
          "the replica already holds %d unordered bytes of member %d%s"
              .formatted(
                  quotas.getCost(id.member()),
                  id.member(),
                  followsGap ? ", and lacks a sequence below " + header.firstSequence() : ""),
          load.getTiming().roundTripMs());
    }

    if (stream.isEmpty()) {
      streams.addStream(stream);
      router.assignStream(stream);
    }
    long previousCost = stream.getCost();
    stream.addBundle(bundle, clock.getNowMs());
    quotas.addCost(id.member(), stream.getCost() - previousCost);
    sender.sendBundles(id.member());
    return new Admission.Accepted();
  }

  public void onGrant(int leader, MempoolMessage.CreditGrant grant) {
    sender.onGrant(leader, grant);
  }

  /**
   * Drops ordered and revoked bundles. {@code isCurrent} is false for a block that is only part of
   * catching up.
   */
  public void onCommitted(CommittedBlock block, boolean isCurrent) {
    boolean endsOutage = progress.isInOutage();
    progress.onCommitted(isCurrent, load.getTiming());
    if (streams.isEmpty()) {
      return;
    }

    removeStreams(stream -> !counters.matchesGeneration(stream.getFirstHeader()));
    Set<StreamId> orderedStreams = new HashSet<>();
    for (StoredRun stored : block.runs()) {
      StreamId id = stored.run().bundle().stream();
      PendingStream stream = streams.findStream(id);
      if (stream != null && orderedStreams.add(id)) {
        orderedMsByMember.put(id.member(), clock.getNowMs());
        long previousCost = stream.getCost();
        router.onOrdered(stream, block.batches().get(stored.batchIndex()).lane());
        quotas.addCost(id.member(), stream.getCost() - previousCost);
      }
    }
    removeStreams(PendingStream::isEmpty);
    if (endsOutage) {
      // The outage may have lost bundles on their way, for which no lane is to blame.
      router.restartStreams(streams.listStreams());
    }
    sendAllBundles();
  }

  public void poll() {
    cursors.forEach(this::followLane);
    if (!streams.isEmpty() && nextCheck.restartIfExpired(load.getTiming().laneIntervalMs())) {
      long expiryMs = (long) EXPIRY_TARGET_DELAYS * load.getTiming().targetDelayMs();
      removeStreams(
          stream -> progress.limitToRunningMs(stream.getUnorderedMs(clock.getNowMs())) > expiryMs);
      hedgeCount += router.checkStreams(streams.listStreams());
      sendAllBundles();
      unsavedMs = measureUnsavedMs();
    } else if (streams.isEmpty()) {
      unsavedMs = 0;
    }
  }

  /**
   * Any progress of a member counts, since its flood may delay its other streams. A snapshot may
   * have passed a stream that is still held.
   */
  private long measureUnsavedMs() {
    long nowMs = clock.getNowMs();
    long earliestMs = nowMs;
    for (PendingStream stream : streams.listStreams()) {
      if (!counters.isOrdered(stream.getFirstHeader())) {
        long orderedMs = orderedMsByMember.getOrDefault(stream.getId().member(), Long.MIN_VALUE);
        earliestMs =
            Math.min(earliestMs, Math.max(orderedMs, stream.findWaitingSinceMs().orElse(nowMs)));
      }
    }
    return nowMs - earliestMs;
  }

  private void followLane(LaneCursor cursor) {
    Lane lane = cursor.getLane();
    if (cursor.takeViewChange()) {
      router.onLeaderChange(lane, listStreams(lane));
      sendAllBundles();
    }
    if (cursor.takeRevocation()) {
      listStreams(lane).forEach(router::revokeBatches);
    }

    for (HeldBatch batch : cursor.takeNewBatches()) {
      BitSet servedMembers = new BitSet();
      for (HeldBatch.Slot slot : batch.bundles()) {
        PendingStream stream = streams.findStream(slot.header().stream());
        if (stream != null
            && stream.getLane() == lane.getIndex()
            && counters.matchesGeneration(slot.header())) {
          stream.onBatched(slot.header(), clock.getNowMs());
          servedMembers.set(stream.getId().member());
        }
      }
      servedMembers.stream().forEach(sender::sendBundles);
    }
  }

  private List<PendingStream> listStreams(Lane lane) {
    return streams.listStreams().stream()
        .filter(stream -> stream.getLane() == lane.getIndex())
        .toList();
  }

  private void removeStreams(Predicate<PendingStream> isObsolete) {
    for (PendingStream stream : streams.listStreams()) {
      if (isObsolete.test(stream)) {
        quotas.addCost(stream.getId().member(), -stream.getCost());
        streams.removeStream(stream.getId());
      }
    }
  }

  private void sendAllBundles() {
    streams.getMembers().forEach(sender::sendBundles);
  }
}
