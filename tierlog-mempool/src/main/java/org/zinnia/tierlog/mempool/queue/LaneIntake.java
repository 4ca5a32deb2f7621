package org.zinnia.tierlog.mempool.queue;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward.Route;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.LaneChain;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * What a committee member does with bundles. As the leader it admits or refuses them. Otherwise it
 * passes them to the leader.
 */
final class LaneIntake {

  private final StepClock clock;
  private final Outbox outbox;
  private final Parameters parameters;
  private final EngineId engine;
  private final StreamCounters counters;
  private final BundleRateLimit rateLimit;
  private final BundleQueue queue = new BundleQueue();

  /**
   * For each stream, the last bundle that this leader has admitted without a gap from the committed
   * log. All of that is ordered if the view lasts, so a resent copy would only use up the window.
   */
  private final Map<StreamId, BundleHeader> admittedBundles = new HashMap<>();

  /** By committee member: its demand that waits for the rate limit, the oldest first. */
  private final Map<Integer, VerifiedBundle> waitingDemands = new LinkedHashMap<>();

  /** By committee member: its last admitted demand. The queue holds one of each at most. */
  private final Map<Integer, BundleHeader> admittedDemands = new HashMap<>();

  private @Nullable View view;
  private int leader = -1;
  private long lastEmptyMs;

  /**
   * For each stream, the last bundle that the current view inherits from earlier ones without a
   * gap. Null until the view's first batch.
   */
  private @Nullable Map<StreamId, BundleHeader> inheritedBundles;

  LaneIntake(
      StepClock clock,
      Outbox outbox,
      Parameters parameters,
      EngineId engine,
      StreamCounters counters,
      BundleRateLimit rateLimit) {
    this.clock = clock;
    this.outbox = outbox;
    this.parameters = parameters;
    this.engine = engine;
    this.counters = counters;
    this.rateLimit = rateLimit;
  }

  /** Drops the queue when the leader changes: entry replicas resend to the new one. */
  void setView(View currentView, int currentLeader) {
    if (!currentView.equals(view)) {
      view = currentView;
      admittedBundles.clear();
      inheritedBundles = null;
    }
    if (leader != currentLeader) {
      leader = currentLeader;
      queue.clear();
      waitingDemands.clear();
    }
  }

  void onBundle(int sender, Route route, VerifiedBundle bundle) {
    if (counters.isOrdered(bundle.getHeader())) {
      return;
    }
    if (leader == outbox.getSelf() && route == Route.DEMANDED) {
      waitingDemands.put(sender, bundle);
      admitDemands();
    } else if (leader == outbox.getSelf()) {
      admitDemands();
      admitBundle(sender, bundle);
    } else if (route == Route.ENTRY) {
      outbox.forwardBundle(List.of(leader), engine, Route.MEMBER, bundle);
    }
  }

  void onProbe(int sender, PeerMessage.StreamProbe probe) {
    long nextSequence = getNextSequence(probe.stream(), admittedBundles);
    if (leader == outbox.getSelf() && nextSequence < probe.sequence()) {
      outbox.send(
          sender, new PeerMessage.BundleRefusal(engine, probe.stream(), nextSequence, false));
    }
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Returns for how long the queue has not been empty. */
  long getQueuedMs() {
    return queue.isEmpty() ? 0 : clock.getNowMs() - lastEmptyMs;
  }

  /**
   * Before a view's first batch, which follows {@code parent}, notes what earlier views have taken.
   */
  void inheritSequences(LaneChain chain, ProposalRef parent) {
    if (inheritedBundles == null) {
      inheritedBundles = findLastBundles(chain.getPath(0, parent));
      inheritedBundles.values().forEach(header -> extendStream(admittedBundles, header));
    }
  }

  /**
   * Takes a batch. It omits what an earlier view's batch has, and what has been ordered or revoked
   * meanwhile.
   */
  BatchBody takeBatch(long maxCost) {
    Map<StreamId, BundleHeader> inherited = Objects.requireNonNull(inheritedBundles);
    List<VerifiedBundle> bundles =
        queue.take(
            maxCost,
            header ->
                header.getEndSequence() <= getNextSequence(header.stream(), inherited)
                    || !counters.matchesGeneration(header));
    admitDemands();
    return BatchBody.concatenate(bundles);
  }

  /** A demand has the first claim to its member's rate, so {@link DemandWatch} sees it served. */
  private void admitDemands() {
    waitingDemands
        .entrySet()
        .removeIf(demand -> tryAdmitDemand(demand.getKey(), demand.getValue()));
  }

  /** Returns false if the demand has to wait. */
  private boolean tryAdmitDemand(int sender, VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    long nextSequence = getNextSequence(header.stream(), admittedBundles);
    if (nextSequence > counters.getNextSequence(header.stream())
        || header.getEndSequence() <= nextSequence
        || header.firstSequence() > nextSequence
        || !counters.matchesGeneration(header)) {
      return true;
    }
    BundleHeader previous = admittedDemands.get(sender);
    if ((previous != null && !counters.isOrdered(previous) && queue.containsBundle(previous))
        || !offerBundle(bundle, Long.MAX_VALUE)) {
      return false;
    }
    admittedDemands.put(sender, header);
    admittedBundles.put(header.stream(), header);
    return true;
  }

  private Map<StreamId, BundleHeader> findLastBundles(List<HeldBatch> batches) {
    Map<StreamId, BundleHeader> lastBundles = new HashMap<>();
    for (HeldBatch batch : batches) {
      for (HeldBatch.Slot slot : batch.bundles()) {
        BundleHeader header = slot.header();
        if (header.firstSequence() <= getNextSequence(header.stream(), lastBundles)) {
          extendStream(lastBundles, header);
        }
      }
    }
    return lastBundles;
  }

  private void extendStream(Map<StreamId, BundleHeader> lastBundles, BundleHeader header) {
    if (counters.matchesGeneration(header)
        && header.getEndSequence() > getNextSequence(header.stream(), lastBundles)) {
      lastBundles.put(header.stream(), header);
    }
  }

  /** Ignores a revoked bundle, whose sequences the next writer generation uses again. */
  private long getNextSequence(StreamId stream, Map<StreamId, BundleHeader> lastBundles) {
    BundleHeader last = lastBundles.get(stream);
    return Math.max(
        counters.getNextSequence(stream),
        last != null && counters.matchesGeneration(last) ? last.getEndSequence() : 0);
  }

  /**
   * Admits only what continues its stream, so that neither a duplicate nor a gap uses up the
   * window.
   */
  private void admitBundle(int sender, VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    StreamId stream = header.stream();
    long nextSequence = getNextSequence(stream, admittedBundles);
    boolean isDuplicate = header.getEndSequence() <= nextSequence;
    lastEmptyMs = queue.isEmpty() ? clock.getNowMs() : lastEmptyMs;

    if (!isDuplicate
        && counters.matchesGeneration(header)
        && header.firstSequence() <= nextSequence
        && offerBundle(bundle, parameters.laneWindowBytes())) {
      admittedBundles.put(stream, header);
    } else {
      outbox.send(sender, new PeerMessage.BundleRefusal(engine, stream, nextSequence, isDuplicate));
    }
  }

  /** A member with nothing queued is always admitted, so {@link BundleWatch} sees it served. */
  private boolean offerBundle(VerifiedBundle bundle, long capacity) {
    int member = bundle.getHeader().stream().member();
    return (rateLimit.tryChargeBundle(member, bundle.getByteCount())
            || !queue.containsMember(member))
        && queue.offer(bundle, capacity);
  }
}
