package org.zinnia.tierlog.dissemination.fetch;

import java.util.function.BooleanSupplier;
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
  private final BooleanSupplier isOverloaded;

  /** When the delay is back at its base. */
  private long restoredMs;

  public RepairDelay(StepClock clock, Timing timing, BooleanSupplier isOverloaded) {
    this.isOverloaded = isOverloaded;
    this.clock = clock;
    this.baseDelayMs = timing.repairDelayMs();
    this.decayMs = (long) DECAY_TIMEOUTS * timing.laneTimeoutMs();
  }

  /**
   * Reports that a push has overtaken an answer which took {@code answerMs}. The delay doubles
   * until it covers twice that time, so a race on quick links does not lengthen it.
   */
  public void onOvertakenAnswer(long answerMs) {
    int exponent = 0;
    while (exponent < MAX_EXPONENT && (baseDelayMs << exponent) < 2 * answerMs) {
      exponent++;
    }
    restoredMs = Math.max(restoredMs, clock.getNowMs() + exponent * decayMs);
  }

  /** A push after its answer may be a liar's, so it doubles only the base delay. */
  public void onLatePush() {
    restoredMs = Math.max(restoredMs, clock.getNowMs() + decayMs);
  }

  public boolean isLengthened() {
    return clock.getNowMs() < restoredMs;
  }

  /**
   * In an overload, pushes are queued and one base delay apart, so the delay is at least doubled. A
   * false report gains a liar no more than a late push does.
   */
  public long getDelayMs() {
    long exponent = Math.ceilDiv(Math.max(0, restoredMs - clock.getNowMs()), decayMs);
    return baseDelayMs << Math.max(exponent, isOverloaded.getAsBoolean() ? 1 : 0);
  }
}
