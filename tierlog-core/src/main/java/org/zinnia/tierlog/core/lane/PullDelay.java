package org.zinnia.tierlog.core.lane;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * How long a replica waits for the relay to deliver a missing batch, before it pulls it. Pulling
 * what is merely queued doubles the traffic just when replicas are busiest. So the delay doubles
 * after a pull that the relay outran, and returns to its minimum after one that helped.
 */
final class PullDelay {
  private static final int MAX_DELAY_TIMEOUTS = 2;

  /** The delay halves after this many base timeouts in which the relay outran no pull. */
  private static final int HALF_LIFE_TIMEOUTS = 8;

  private static final int MAX_PUSHED_COUNT = 64;

  private final long minDelayMs;
  private final long timeoutMs;
  private final Deadline deadline;
  private final Deadline nextDecay;

  private final Deadline answerTimeout;
  private final Deadline answerSilence;
  private final Deadline silence;
  private final Deadline longestWait;
  private final Deadline pushGap;
  private final Deadline drainLimit;

  /** Pending while the relay is believed to deliver another branch than the one that is needed. */
  private final Deadline conflictEnd;

  /** The latest batches that the relay has offered, by height. */
  private final SequencedMap<Long, ProposalRef> pushedBatches = new LinkedHashMap<>();

  private long delayMs;
  private boolean isDrainStarted;

  /** The batch that has been missing the longest. */
  private @Nullable ProposalRef awaited;

  /** In the current answer: the batches that were new, less those that the relay had delivered. */
  private int answerBenefit;

  /** Whether the last answer helped, and something has been missing ever since. */
  private boolean isRelayBehind;

  PullDelay(ReplicaContext context, Parameters parameters) {
    this.minDelayMs = parameters.roundTripMs() / 2L + parameters.laneIntervalMs();
    this.timeoutMs = parameters.laneTimeoutMs();
    this.deadline = context.createDeadline();
    this.nextDecay = context.createDeadline();
    this.answerTimeout = context.createDeadline();
    this.answerSilence = context.createDeadline();
    this.silence = context.createDeadline();
    this.longestWait = context.createDeadline();
    this.pushGap = context.createDeadline();
    this.drainLimit = context.createDeadline();
    this.conflictEnd = context.createDeadline();
    this.delayMs = minDelayMs;
  }

  /**
   * Returns whether the relay has lately offered another batch at the height of a missing one, as
   * it does while the leader equivocates. Waiting for the relay is then useless.
   */
  boolean isRelayConflicting(ProposalRef missing) {
    if (!pushedBatches.getOrDefault(missing.height(), missing).equals(missing)) {
      conflictEnd.restart(timeoutMs);
    }
    return !conflictEnd.hasExpired();
  }

  /** Reports a pushed batch, whether or not it can be stored. */
  void onOffered(ProposalRef batch) {
    pushedBatches.putLast(batch.height(), batch);
    if (pushedBatches.size() > MAX_PUSHED_COUNT) {
      pushedBatches.pollFirstEntry();
    }
  }

  /** Returns whether it is time to pull. Called in each poll in which a batch is missing. */
  boolean hasExpired(ProposalRef missing, LaneChain chain) {
    if (awaited == null || chain.hasReached(awaited)) {
      if (nextDecay.restartIfExpired(HALF_LIFE_TIMEOUTS * timeoutMs)) {
        delayMs = Math.max(minDelayMs, delayMs / 2);
      }
      awaited = missing;
      deadline.restart(delayMs);
      longestWait.restart(MAX_DELAY_TIMEOUTS * timeoutMs);
    }
    return isRelayBehind || deadline.hasExpired();
  }

  /** Returns whether the relay is still delivering, and the longest delay has not passed. */
  boolean isRelayArriving() {
    return !silence.hasExpired() && !longestWait.hasExpired();
  }

  /**
   * Returns whether the answer to the last request may still be queued: for two longest delays
   * while batches arrive, but for only one timeout if none do, since the peer may be withholding
   * them.
   */
  boolean isAnswerPending() {
    return !answerTimeout.hasExpired() && !(answerSilence.hasExpired() && silence.hasExpired());
  }

  void onRequest() {
    answerSilence.restart(timeoutMs);
    answerTimeout.restart(2 * MAX_DELAY_TIMEOUTS * timeoutMs);
  }

  /** Reports a batch that arrived without a pull. */
  void onPushed() {
    silence.restart(timeoutMs);
  }

  /** Reports a pushed batch that was new and could be stored. */
  void onPushStored(boolean isCatchingUp) {
    pushGap.restart(minDelayMs);
    if (!isCatchingUp || !isDrainStarted) {
      drainLimit.restart(2 * MAX_DELAY_TIMEOUTS * timeoutMs);
    }
    isDrainStarted = isCatchingUp;
  }

  /**
   * Returns whether the pushes that were queued when catching up began are still arriving. A
   * supplier that ignores its pause holds up pulls only for a bounded time.
   */
  boolean isRelayDraining() {
    return !pushGap.hasExpired() && !drainLimit.hasExpired();
  }

  /** Reports that nothing is missing. */
  void reset() {
    awaited = null;
    isRelayBehind = false;
  }

  /** Reports a pulled batch, and whether the relay had delivered it first. */
  void onPulled(boolean wasRelayed) {
    answerSilence.restart(timeoutMs);
    answerBenefit += wasRelayed ? -1 : 1;
  }

  void onAnswerEnd() {
    answerTimeout.expire();
    if (answerBenefit > 0) {
      delayMs = minDelayMs;
      isRelayBehind = awaited != null;
    } else if (answerBenefit < 0) {
      delayMs = Math.min(2 * delayMs, MAX_DELAY_TIMEOUTS * timeoutMs);
      isRelayBehind = false;
      nextDecay.restart(HALF_LIFE_TIMEOUTS * timeoutMs);
    }
    answerBenefit = 0;
  }
}
