package org.zinnia.tierlog.dissemination.relay;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * Sheds subscribers while this replica is short of CPU, or links are congested, and it uploads more
 * than its share. Receivers wait long for a parent in a backlog, whereas a refusal moves them at
 * once, and sends no batch twice.
 */
public final class UploadLimiter {
  /** Below this upload, copies are not what keeps a replica busy. */
  private static final int MIN_BYTES_PER_MS = 2000;

  /** Congested links carry few batches in a round trip, so their period is longer. */
  private static final int CONGESTED_PERIOD_ROUND_TRIPS = 4;

  private final StepClock clock;
  private final Timing timing;
  private final PeerRecords peers;

  // Of the current period, which lasts a round trip or more.
  private long periodStartMs;
  private long receivedBytes;
  private long sentBytes;
  private long maxPushBytes;
  private @Nullable Relay busiestRelay;

  private long saturatedUntilMs;

  public UploadLimiter(StepClock clock, Timing timing, PeerRecords peers) {
    this.peers = peers;
    this.clock = clock;
    this.timing = timing;
  }

  /** Returns whether this replica has recently shed a subscriber, and so takes no new one. */
  boolean isSaturated() {
    return clock.getNowMs() < saturatedUntilMs;
  }

  /** Reports a batch of any lane. The mean replica sends one copy of each. */
  void onPushed(Relay relay, long byteCount, int copyCount) {
    receivedBytes += byteCount;
    sentBytes += byteCount * copyCount;
    if (byteCount * copyCount > maxPushBytes) {
      maxPushBytes = byteCount * copyCount;
      busiestRelay = relay;
    }
    long periodMs = clock.getNowMs() - periodStartMs;
    boolean isCongested = peers.computeQueueMs() > 0;
    if (periodMs < timing.roundTripMs() * (isCongested ? CONGESTED_PERIOD_ROUND_TRIPS : 1L)) {
      return;
    }
    boolean isAboveShare =
        isCongested
            ? sentBytes > receivedBytes * 2
            : clock.getQueueDelayUs() > StepClock.BUSY_QUEUE_DELAY_US
                && sentBytes > Math.max(receivedBytes * 5 / 4, MIN_BYTES_PER_MS * periodMs);
    if (busiestRelay != null && isAboveShare) {
      saturatedUntilMs = clock.getNowMs() + 2L * timing.laneTimeoutMs();
      busiestRelay.shedSubscriber();
    }
    periodStartMs += periodMs;
    receivedBytes = 0;
    sentBytes = 0;
    maxPushBytes = 0;
  }
}
