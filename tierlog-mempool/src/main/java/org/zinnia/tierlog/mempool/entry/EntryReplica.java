package org.zinnia.tierlog.mempool.entry;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.FlowControl;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Accepts clients' bundles, and holds them until they are ordered, through any number of epochs.
 */
public final class EntryReplica {
  /** A stream that makes no progress for this many target delays is dropped. Its client resends. */
  private static final int EXPIRY_TARGET_DELAYS = 120;

  private static final long MIN_ALLOWANCE = 128 << 10;

  private final StepClock clock;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final StreamCounters counters;
  private final EntryQuotas quotas;
  private final LogProgress progress;
  private final Deadline nextCheck;
  private final Map<StreamId, PendingStream> streams = new LinkedHashMap<>();
  private Timing timing;
  private FlowControl flow;
  private int memberCount;
  private StreamRouter router;
  private List<LaneCursor> cursors;

  public EntryReplica(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      Epoch epoch,
      List<Lane> lanes,
      FlowControl flow,
      StreamCounters counters) {
    this.clock = clock;
    this.outbox = outbox;
    this.random = random;
    this.counters = counters;
    this.quotas = new EntryQuotas(outbox.getSelf());
    this.progress = new LogProgress(clock);
    this.nextCheck = new Deadline(clock);
    startEpoch(epoch, lanes, flow);
  }

  /** Resends everything that is still authorised to the lanes of {@code epoch}. */
  public void startEpoch(Epoch epoch, List<Lane> lanes, FlowControl flow) {
    this.flow = flow;
    timing = epoch.getTiming();
    memberCount = epoch.getValidators().getSize();
    router =
        new StreamRouter(clock, outbox, random, epoch, lanes, flow, progress, counters, streams);
    cursors = lanes.stream().map(LaneCursor::new).toList();
    removeStreams(stream -> !stream.isAuthorized(epoch));
    streams.forEach(router::adoptStream);
  }

  public boolean hasPendingBundles() {
    return !streams.isEmpty();
  }

  /** Lists the lanes that were given bundles, and whose ordered tip has not moved since. */
  public List<Integer> listStalledLanes() {
    return router.listStalledLanes();
  }

  public LogCondition getLogCondition() {
    return router.getLogCondition();
  }

  /** Returns the {@link Cost} that {@code member} may submit now. If positive, any bundle fits. */
  public long getAllowance(int member) {
    long allowance = Math.max(MIN_ALLOWANCE, flow.getMeasuredWindow(0) * cursors.size() / 4);
    for (Map.Entry<StreamId, PendingStream> stream : streams.entrySet()) {
      allowance -= stream.getKey().member() == member ? stream.getValue().computeUnsentCost() : 0;
    }
    return allowance;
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
          timing.roundTripMs());
    }
    PendingStream stream =
        Objects.requireNonNullElseGet(streams.get(id), () -> router.createStream(id));
    boolean followsGap = stream.followsGap(header);
    if (!quotas.hasRoom(id.member(), Cost.computeBundleCost(bundle), followsGap, memberCount)) {
      return new Admission.Refused(
          "the replica already holds %d unordered bytes of member %d%s"
              .formatted(
                  quotas.getCost(id.member()),
                  id.member(),
                  followsGap ? ", and lacks a sequence below " + header.firstSequence() : ""),
          timing.roundTripMs());
    }

    long previousCost = stream.getCost();
    streams.put(id, stream);
    stream.addBundle(bundle);
    quotas.addCost(id.member(), stream.getCost() - previousCost);
    router.sendUnsent(stream);
    return new Admission.Accepted();
  }

  public void onRefusal(int sender, PeerMessage.BundleRefusal refusal) {
    PendingStream stream = streams.get(refusal.stream());
    if (stream != null) {
      router.onRefusal(sender, refusal, stream);
    }
  }

  /**
   * Drops ordered and revoked bundles. {@code isCurrent} is false for a block that is only part of
   * catching up.
   */
  public void onCommitted(CommittedBlock block, boolean isCurrent) {
    progress.onCommitted(isCurrent, timing.proposalTimeoutMs());
    if (streams.isEmpty()) {
      return;
    }

    removeStreams(stream -> !counters.matchesGeneration(stream.getFirstBundle().getHeader()));
    for (StoredRun stored : block.runs()) {
      StreamId id = stored.run().bundle().stream();
      PendingStream stream = streams.get(id);
      if (stream != null) {
        onOrdered(id, stream, block.batches().get(stored.batchIndex()).lane());
      }
    }
  }

  public void poll() {
    cursors.forEach(this::followLane);
    if (!streams.isEmpty() && nextCheck.restartIfExpired(timing.laneIntervalMs())) {
      long expiryMs = (long) EXPIRY_TARGET_DELAYS * timing.targetDelayMs();
      removeStreams(
          stream -> progress.limitToRunningMs(stream.getUnorderedMs(clock.getNowMs())) > expiryMs);
      router.checkTimeouts();
    }
  }

  private void followLane(LaneCursor cursor) {
    Lane lane = cursor.getLane();
    if (cursor.takeViewChange()) {
      streams.forEach(
          (id, stream) -> {
            if (stream.getLane() == lane.getIndex()) {
              router.onLeaderChange(id, stream, lane);
            }
          });
    }

    for (HeldBatch batch : cursor.takeNewBatches()) {
      for (HeldBatch.Slot slot : batch.bundles()) {
        PendingStream stream = streams.get(slot.header().stream());
        if (stream != null
            && stream.getLane() == lane.getIndex()
            && counters.matchesGeneration(slot.header())) {
          stream.onBatched(slot.header(), clock.getNowMs());
          router.sendUnsent(stream);
        }
      }
    }
  }

  private void onOrdered(StreamId id, PendingStream stream, int lane) {
    long previousCost = stream.getCost();
    boolean wasProbing = stream.getFailureCount() > 1;
    stream.onOrdered(counters.getNextSequence(id), clock.getNowMs());
    quotas.addCost(id.member(), stream.getCost() - previousCost);
    if (stream.isEmpty()) {
      streams.remove(id);
    } else {
      router.onOrdered(id, stream, lane, wasProbing);
    }
  }

  private void removeStreams(Predicate<PendingStream> isObsolete) {
    for (Iterator<Map.Entry<StreamId, PendingStream>> iterator = streams.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<StreamId, PendingStream> entry = iterator.next();
      if (isObsolete.test(entry.getValue())) {
        quotas.addCost(entry.getKey().member(), -entry.getValue().getCost());
        iterator.remove();
      }
    }
  }
}
