package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * The time of the current step, as the shell supplied it, and the earliest time at which a state
 * machine needs another. Logic is level-triggered: each poll re-examines the state, and each
 * deadline that it finds still pending registers itself here.
 */
public final class StepClock {
  /** The queue delay of a replica whose processors are about 85% busy. */
  public static final int BUSY_QUEUE_DELAY_US = 4000;

  private final long originMs;
  private long nowMs;
  private long wallClockMs;
  private long nextPollMs = Long.MAX_VALUE;
  private ProposalTracer tracer = ProposalTracer.NONE;
  private int queueDelayUs = BUSY_QUEUE_DELAY_US;
  private int paceMs;

  public StepClock(long nowMs, long wallClockMs) {
    this.originMs = nowMs;
    this.wallClockMs = wallClockMs;
  }

  public void setTime(long nowMs, long wallClockMs) {
    this.nowMs = nowMs - originMs;
    this.wallClockMs = wallClockMs;
  }

  /**
   * Returns the time since this clock was created. Unlike the shell's monotonic time, it is never
   * negative.
   */
  public long getNowMs() {
    return nowMs;
  }

  /** Returns Unix time, which only block timestamps use. */
  public long getWallClockMs() {
    return wallClockMs;
  }

  /**
   * Returns for how long events have recently waited for the protocol thread, whether behind its
   * own work or for a processor. A replica whose shell does not measure it counts as busy.
   */
  public int getQueueDelayUs() {
    return queueDelayUs;
  }

  public void setQueueDelayUs(int delayUs) {
    queueDelayUs = delayUs;
  }

  /**
   * Returns the <em>pace</em>: by how much a quorum is slower than the parameters assume. It is 0
   * in a healthy cluster, and is added to every interval and round trip. Read it at each use.
   */
  public int getPaceMs() {
    return paceMs;
  }

  public void setPaceMs(int paceMs) {
    this.paceMs = paceMs;
  }

  /** Returns an epoch's {@code timing} at the current pace. Do not keep it beyond the step. */
  public Timing applyPace(Timing timing) {
    return timing.withPace(paceMs);
  }

  /** Returns the shell's tracer, whose clock also advances within a step. */
  public ProposalTracer getTracer() {
    return tracer;
  }

  public void setTracer(ProposalTracer tracer) {
    this.tracer = tracer;
  }

  /** Returns whether {@code deadlineMs} has passed. If not, it asks for a poll at that time. */
  public boolean isDue(long deadlineMs) {
    schedulePoll(deadlineMs);
    return deadlineMs <= nowMs;
  }

  /** Asks for a poll at {@code timeMs}, if that is in the future. */
  public void schedulePoll(long timeMs) {
    if (timeMs > nowMs) {
      nextPollMs = Math.min(nextPollMs, timeMs);
    }
  }

  /**
   * Asks for another poll at once, because state has changed that this one may already have
   * examined.
   */
  public void requestPoll() {
    nextPollMs = nowMs;
  }

  /** Forgets all requests. The poll that follows registers those that still apply. */
  public void beginPoll() {
    nextPollMs = Long.MAX_VALUE;
  }

  public boolean isPollDue() {
    return nextPollMs <= nowMs;
  }

  /** Returns the time of the next poll on the shell's clock, or {@link Long#MAX_VALUE} for none. */
  public long getNextPollMs() {
    return nextPollMs == Long.MAX_VALUE ? nextPollMs : originMs + nextPollMs;
  }
}
