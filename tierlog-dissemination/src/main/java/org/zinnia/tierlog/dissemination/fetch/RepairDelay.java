package org.zinnia.tierlog.dissemination.fetch;

import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * How long a replica waits for a relay parent before it fetches. A push that overtakes the answer
 * shows that the batch was only queued, and fetching such batches would lengthen the queues. Each
 * duplicate therefore lengthens the delay, as a spurious retransmission does in TCP.
 */
public final class RepairDelay {
  private static final int MAX_EXPONENT = 3;

  /** The delay halves again after this many lane timeouts. */
  private static final int DECAY_TIMEOUTS = 8;

  private final StepClock clock;
  private final long baseDelayMs;
  private final long decayMs;

  /** When the delay is back at its base. */
  private long restoredMs;

  public RepairDelay(StepClock clock, Timing timing) {
    this.clock = clock;
    this.baseDelayMs = timing.repairDelayMs();
    this.decayMs = (long) DECAY_TIMEOUTS * timing.laneTimeoutMs();
  }

  /** Doubles the delay, up to its limit. */
  public void onDuplicateBatch() {
    long nowMs = clock.getNowMs();
    restoredMs = Math.min(Math.max(restoredMs, nowMs) + decayMs, nowMs + MAX_EXPONENT * decayMs);
  }

  /** A push after its answer may be a liar's, so it doubles only the base delay. */
  public void onLatePush() {
    restoredMs = Math.max(restoredMs, clock.getNowMs() + decayMs);
  }

  public boolean isLengthened() {
    return clock.getNowMs() < restoredMs;
  }

  public long getDelayMs() {
    return baseDelayMs << Math.ceilDiv(Math.max(0, restoredMs - clock.getNowMs()), decayMs);
  }
}
