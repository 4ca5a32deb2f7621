package org.zinnia.tierlog.core.service;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * Decides whether the wall clock may be used to propose and to check block timestamps.
 *
 * <p>The log's time never decreases, so a wall clock that has stepped against the monotonic clock
 * is not used until the step is confirmed. The monotonic clock cannot replace it meanwhile, because
 * it may stop while a hypervisor pauses the host. A start has no such reference, so it is only
 * checked against the log's time. The rules are in docs/internals/ordering.md.
 */
public final class ClockMonitor {
  /** How far a block's timestamp may be from a voter's clock, either way. */
  public static final int MAX_DRIFT_MS = 120_000;

  /** A step that nothing else confirms must last this long. */
  public static final int MIN_STEP_DURATION_MS = 300_000;

  /** A replica that starts further ahead of the log's time needs a confirmation. */
  public static final Duration MAX_UNCONFIRMED_OUTAGE = Duration.ofDays(14);

  /** How far a confirmed date may be from the clock's, which allows for any time zone. */
  private static final int MAX_DATE_ERROR_DAYS = 1;

  /** A backward step, which can be undone, must also last for its size divided by this. */
  private static final int STEP_DURATION_DIVISOR = 100;

  private final StepClock clock;
  private final PeerClocks peerClocks;
  private long monotonicMs;

  /** The last committed timestamp, or 0 before the first block. */
  private long logTimeMs;

  private @Nullable LocalDate confirmedDate;

  /** The operator's reading, until the clock differs from it or a block agrees with the clock. */
  private @Nullable Reading confirmedReading;

  /** A reading that a committed block has agreed with, or null if there is none. */
  private @Nullable Reading reference;

  /** The reference before the last confirmed forward step, to which a corrected clock returns. */
  private @Nullable Reading previousReference;

  /** The first reading after the start, or after the last step. */
  private @Nullable Reading stepStart;

  private boolean isStepConfirmed;
  private boolean wasClockTrusted;

  /** {@code offsetMs} is the Unix time less {@code monotonicMs}. */
  private record Reading(long monotonicMs, long offsetMs) {}

  public ClockMonitor(int self, StepClock clock, Outbox outbox) {
    this.clock = clock;
    this.peerClocks = new PeerClocks(self, clock, outbox);
  }

  static boolean isWithinDrift(long timeMs, long ownTimeMs) {
    return ownTimeMs - MAX_DRIFT_MS <= timeMs && timeMs <= ownTimeMs + MAX_DRIFT_MS;
  }

  /** Sets the host's monotonic time, after the {@link StepClock} has been set. */
  public void setMonotonicMs(long monotonicMs) {
    this.monotonicMs = monotonicMs;
    if (!matchesOffset(confirmedReading)) {
      confirmedReading = null;
    }
    // Several small steps may leave the reference without any of them being a step by itself.
    if (!matchesOffset(stepStart) || (wasClockTrusted && !isClockTrusted())) {
      stepStart = createReading();
      isStepConfirmed = false;
      peerClocks.clearReplies();
    }
    wasClockTrusted = isClockTrusted();
  }

  /** Returns the Unix time less the monotonic time at the reference, if there is one. */
  public OptionalLong getReferenceOffsetMs() {
    return reference == null ? OptionalLong.empty() : OptionalLong.of(reference.offsetMs());
  }

  /** Takes over the reference of an earlier process that had the same monotonic clock. */
  public void restoreReference(long offsetMs) {
    reference = new Reading(monotonicMs, offsetMs);
  }

  /** Sets the last committed timestamp before the first {@link #poll}. */
  public void setLogTimeMs(long logTimeMs) {
    this.logTimeMs = logTimeMs;
  }

  /**
   * Replaces the operator's statement by today's date, or withdraws it if {@code date} is null. A
   * date confirms an outage on that day, and is too coarse to confirm a step.
   */
  public void confirmDate(@Nullable LocalDate date) {
    confirmedDate = date;
    confirmedReading = null;
  }

  /**
   * Replaces the operator's statement by the current Unix time, which confirms the present step or
   * outage, and no later one.
   *
   * @return false if {@code timeMs} is over {@link #MAX_DRIFT_MS} from the clock, and so is ignored
   */
  public boolean confirmTime(long timeMs) {
    confirmedDate = null;
    confirmedReading =
        isWithinDrift(timeMs, clock.getWallClockMs())
            ? new Reading(monotonicMs, timeMs - monotonicMs)
            : null;
    return confirmedReading != null;
  }

  public long getMonotonicMs() {
    return monotonicMs;
  }

  /**
   * Returns false while the wall clock has made a step or shows an outage that is not confirmed.
   */
  public boolean isClockTrusted() {
    return (reference == null && !isOutageUnconfirmed())
        || isStepConfirmed
        || matchesOffset(confirmedReading)
        || matchesOffset(reference)
        || matchesOffset(previousReference);
  }

  /** Reports the timestamp of a block that has just been committed by the cluster. */
  public void onCommitted(long timestampMs) {
    if (!isWithinDrift(timestampMs, clock.getWallClockMs())) {
      return;
    }
    // A reference that followed every block would let a series of small steps pass.
    if (matchesOffset(reference)) {
      if (getAgeMs(reference) >= MIN_STEP_DURATION_MS) {
        reference = createReading();
      }
    } else if (isClockTrusted() || !isWithinDrift(timestampMs, getReferenceTimeMs())) {
      previousReference = timestampMs > getReferenceTimeMs() ? reference : null;
      reference = createReading();
      isStepConfirmed = false;
    }
    confirmedReading = null;
  }

  public void onQuery(int sender, PeerMessage.ClockQuery query) {
    // An empty log cannot show that the clock is wrong.
    if (logTimeMs > 0 && isClockTrusted()) {
      peerClocks.answerQuery(sender, query);
    }
  }

  public void onReply(int sender, PeerMessage.ClockReply reply) {
    peerClocks.onReply(sender, reply);
  }

  /** Compares clocks with peers after a step, and while the clock is far from {@code logTimeMs}. */
  public void poll(Epoch epoch, long logTimeMs) {
    setLogTimeMs(logTimeMs);
    if (isClockTrusted() && isWithinDrift(logTimeMs, clock.getWallClockMs())) {
      peerClocks.clearReplies();
      return;
    }
    boolean isConfirmedByPeers = peerClocks.isClockConfirmed(epoch);
    if (!isConfirmedByPeers) {
      peerClocks.pollQueries(epoch);
    }
    if (!isClockTrusted() && (isConfirmedByPeers || hasStepLasted())) {
      isStepConfirmed = true;
      clock.requestPoll();
    }
  }

  /** Returns why the clock keeps this replica from voting in tier 2, or null. */
  public @Nullable String findFault(Epoch epoch) {
    if (!isClockTrusted() && reference == null) {
      return "the clock's date is %s, over %d days after the last block of %s, and too few peers confirm it: correct the clock, or if it is correct, write today's date to the file confirmed-date in the data directory"
          .formatted(
              toDate(clock.getWallClockMs()), MAX_UNCONFIRMED_OUTAGE.toDays(), toDate(logTimeMs));
    }
    if (!isClockTrusted()) {
      return "the clock has stepped by %d s, which no block and too few peers confirm: correct it, or if it is correct, write the current time from another clock as YYYY-MM-DDThh:mmZ to the file confirmed-date in the data directory while the replica runs"
          .formatted(Math.round(getStepMs() / 1000.0));
    }
    return peerClocks.isClockContradicted(epoch)
        ? "the clock differs by over %d s from those of a third of the members or more"
            .formatted(MAX_DRIFT_MS / 1000)
        : null;
  }

  /**
   * A wrong forward step would leave the log ahead for as long as its size, so it must last that
   * long. A clock that is behind the log freezes the log's time, so that nothing expires. Such a
   * step must also have lasted for most of this incarnation.
   */
  private boolean hasStepLasted() {
    long stepMs = getStepMs();
    long minDurationMs =
        Math.max(MIN_STEP_DURATION_MS, stepMs > 0 ? stepMs : -stepMs / STEP_DURATION_DIVISOR);
    return reference != null
        && getAgeMs(stepStart) >= minDurationMs
        && (clock.getWallClockMs() >= logTimeMs - MAX_DRIFT_MS
            || getAgeMs(stepStart) > clock.getNowMs() / 2);
  }

  private boolean isOutageUnconfirmed() {
    long wallClockMs = clock.getWallClockMs();
    return logTimeMs > 0
        && wallClockMs - logTimeMs > MAX_UNCONFIRMED_OUTAGE.toMillis()
        && (confirmedDate == null
            || Math.abs(confirmedDate.toEpochDay() - toDate(wallClockMs).toEpochDay())
                > MAX_DATE_ERROR_DAYS);
  }

  private static LocalDate toDate(long timeMs) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), ZoneOffset.UTC);
  }

  private long getStepMs() {
    return clock.getWallClockMs() - getReferenceTimeMs();
  }

  private long getReferenceTimeMs() {
    return reference == null ? clock.getWallClockMs() : monotonicMs + reference.offsetMs();
  }

  private long getAgeMs(@Nullable Reading reading) {
    return reading == null ? 0 : monotonicMs - reading.monotonicMs();
  }

  private boolean matchesOffset(@Nullable Reading reading) {
    return reading != null
        && isWithinDrift(monotonicMs + reading.offsetMs(), clock.getWallClockMs());
  }

  private Reading createReading() {
    return new Reading(monotonicMs, clock.getWallClockMs() - monotonicMs);
  }
}
