package org.zinnia.tierlog.dissemination.relay;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** What all lanes of an epoch have learned about the peers that push or offer batches. */
public final class PeerRecords {
  /** A delay or a failure counts for this many lane timeouts. */
  private static final int MEMORY_TIMEOUTS = 8;

  /** Each further failure doubles the time for which a peer is avoided, this many times at most. */
  private static final int MAX_BACKOFF_EXPONENT = 5;

  private static final int MAX_SAMPLE_COUNT = 3;

  /** A parent's queue may hold this many batches like the one that a new parent would send. */
  private static final int SERVICE_FACTOR = 4;

  private static final int MIN_STALL_MS = 20;

  private final StepClock clock;
  private final Epoch epoch;
  private final BooleanSupplier isOverloaded;
  private final @Nullable String ownRegion;
  private final Map<Integer, Peer> peers = new HashMap<>();

  /** By peer, oldest first: the latest times from a subscription to its first push. */
  private final SequencedMap<Integer, Long> samplesMs = new LinkedHashMap<>();

  private long serviceMs;
  private long serviceExpiryMs;

  private long polledMs;

  private long resumedMs;
  private long backlogEndMs;
  private long backlogGapMs;

  private static final class Peer {
    int subscriberCount;

    int failureCount;
    long avoidedUntilMs;
    boolean isForger;
  }

  public PeerRecords(StepClock clock, Epoch epoch, int self, BooleanSupplier isOverloaded) {
    this.isOverloaded = isOverloaded;
    this.clock = clock;
    this.epoch = epoch;
    this.ownRegion = epoch.getValidators().contains(self) ? epoch.getMember(self).region() : null;
  }

  /** Must be called in each poll. After a stall of this process, pushes are waiting to be read. */
  public void onPoll() {
    long stallMs = clock.getNowMs() - polledMs;
    polledMs = clock.getNowMs();
    if (stallMs > MIN_STALL_MS && polledMs + stallMs > backlogEndMs) {
      backlogEndMs = polledMs + Math.min(stallMs, getMemoryMs() / 2);
      backlogGapMs = Math.min(stallMs, epoch.getTiming().laneTimeoutMs()) / 4;
      onChainExtended();
    }
  }

  /** Reports a useful push. Those that have waited may take as long again as the stall. */
  public void onChainExtended() {
    resumedMs = Math.min(clock.getNowMs() + backlogGapMs, backlogEndMs);
  }

  /** Returns the time before which no peer is late, because this replica was. */
  public long getResumedMs() {
    return resumedMs;
  }

  public void setSubscriberCount(int peer, int subscriberCount) {
    getPeer(peer).subscriberCount = subscriberCount;
  }

  /** Returns whether {@code peer} has sent an invalid signature, and gets no further check. */
  public boolean isForger(int peer) {
    return getPeer(peer).isForger;
  }

  public void markForger(int peer) {
    getPeer(peer).isForger = true;
  }

  /**
   * Returns by how much congestion may delay a correct parent. In an overload every push is queued,
   * and a change of parent only adds copies and hops. A false report gains a liar that one delay.
   */
  public long computeCongestionMs() {
    long overloadMs = isOverloaded() ? clock.applyPace(epoch.getTiming()).laneTimeoutMs() / 2 : 0;
    return Math.max(overloadMs, SERVICE_FACTOR * computeServiceMs());
  }

  /**
   * Returns how long most of the latest new parents have taken to push a batch that they held. That
   * is congestion, which another parent would not cure, and which one liar cannot feign.
   */
  private long computeServiceMs() {
    return clock.getNowMs() < serviceExpiryMs ? serviceMs : 0;
  }

  /** Reports the time from a subscription to the first push of {@code peer}. */
  void recordService(int peer, long sampleMs) {
    if (clock.getNowMs() >= serviceExpiryMs) {
      samplesMs.clear();
    }
    samplesMs.putLast(peer, sampleMs);
    if (samplesMs.size() > MAX_SAMPLE_COUNT) {
      samplesMs.pollFirstEntry();
    }
    serviceMs = samplesMs.values().stream().sorted().toList().get((samplesMs.size() - 1) / 2);
    serviceExpiryMs = clock.getNowMs() + getMemoryMs();
  }

  /** Reports that {@code peer} has offered a batch, and has not pushed it in time. */
  void recordFailure(int peer) {
    Peer record = getPeer(peer);
    record.avoidedUntilMs =
        clock.getNowMs() + (getMemoryMs() << Math.min(record.failureCount++, MAX_BACKOFF_EXPONENT));
  }

  /** Returns the measured congestion beyond a round trip. A leader's report has no part in it. */
  public long computeQueueMs() {
    Timing timing = epoch.getTiming();
    return Math.clamp(
        SERVICE_FACTOR * computeServiceMs() - timing.roundTripMs(), 0, timing.laneTimeoutMs());
  }

  boolean isOverloaded() {
    return isOverloaded.getAsBoolean();
  }

  boolean isAvoided(int peer) {
    return clock.getNowMs() < getPeer(peer).avoidedUntilMs;
  }

  boolean isRemote(int peer) {
    return !epoch.getMember(peer).region().equals(ownRegion);
  }

  /** Returns how long a copy would wait behind those that {@code peer} sends beyond its share. */
  long estimateQueueMs(int peer) {
    int share = Math.min(epoch.getLaneCount(), RelayPlan.MAX_BUSY_LANES);
    return Math.max(0, getSubscriberCount(peer) - share) * computeServiceMs();
  }

  int getSubscriberCount(int peer) {
    return getPeer(peer).subscriberCount;
  }

  private long getMemoryMs() {
    return (long) MEMORY_TIMEOUTS * epoch.getTiming().laneTimeoutMs();
  }

  private Peer getPeer(int peer) {
    return peers.computeIfAbsent(peer, _ -> new Peer());
  }
}
