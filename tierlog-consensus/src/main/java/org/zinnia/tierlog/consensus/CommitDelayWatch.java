package org.zinnia.tierlog.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Notices a leader whose proposals keep taking long to commit. The timer does not, since it sees
 * only the time between commits, which a pipeline keeps short.
 *
 * <p>A slow network looks the same. From the fourth slow leader in a row, each is therefore
 * tolerated eight times as long, which bounds the view changes that achieve nothing. See
 * journal/lying-leaders.md.
 */
final class CommitDelayWatch {
  /** A commit takes two round trips and an interval. This share of the timeout covers three. */
  private static final double MAX_DELAY_TIMEOUTS = 0.75;

  /** A slow period ends when no commit has been late for this long. */
  private static final double SLOW_PERIOD_GAP_TIMEOUTS = 1.5;

  /** How long a slow period is tolerated, by the number of slow leaders that were replaced. */
  private static final double[] TOLERANCE_TIMEOUTS = {0.5, 0.5, 0.5, 4, 32, 256, 2048};

  /** The replaced leaders are forgotten after this long without a late commit. */
  private static final double RESET_TIMEOUTS = 64;

  private final StepClock clock;
  private final int timeoutMs;
  private final BooleanSupplier isBacklogged;

  /** The uncommitted proposals of this view. The pipeline depth bounds them. */
  private final Deque<Arrival> arrivals = new ArrayDeque<>();

  private final Deadline slowPeriodEnd;
  private final Deadline countReset;
  private long slowPeriodStartMs;
  private boolean isToleranceExceeded;
  private int replacedLeaderCount;

  private record Arrival(long height, long timeMs) {}

  /** Creates a watch that counts no commit as late while {@code isBacklogged} holds. */
  CommitDelayWatch(StepClock clock, int timeoutMs, BooleanSupplier isBacklogged) {
    this.clock = clock;
    this.timeoutMs = timeoutMs;
    this.isBacklogged = isBacklogged;
    this.slowPeriodEnd = new Deadline(clock);
    this.countReset = new Deadline(clock);
  }

  boolean isLeaderSlow() {
    return isToleranceExceeded && !slowPeriodEnd.hasExpired();
  }

  void onViewChange() {
    if (isLeaderSlow()) {
      replacedLeaderCount = Math.min(replacedLeaderCount + 1, TOLERANCE_TIMEOUTS.length - 1);
    }
    arrivals.clear();
    slowPeriodEnd.expire();
  }

  /** Reports a proposal of the current view that needs a commit. Heights ascend. */
  void onProposal(long height) {
    arrivals.add(new Arrival(height, clock.getNowMs()));
  }

  void onCommit(long committedHeight) {
    while (!arrivals.isEmpty() && arrivals.getFirst().height() <= committedHeight) {
      long arrivalMs = arrivals.removeFirst().timeMs();
      if (clock.getNowMs() - arrivalMs > convertToMs(MAX_DELAY_TIMEOUTS)
          && !isBacklogged.getAsBoolean()) {
        onLateCommit(arrivalMs);
      }
    }
  }

  /** Only what arrived after the period's first late commit counts, so one stall never does. */
  private void onLateCommit(long arrivalMs) {
    if (countReset.hasExpired()) {
      replacedLeaderCount = 0;
    }
    if (slowPeriodEnd.hasExpired()) {
      slowPeriodStartMs = clock.getNowMs();
    }
    countReset.restart(convertToMs(RESET_TIMEOUTS));
    slowPeriodEnd.restart(convertToMs(SLOW_PERIOD_GAP_TIMEOUTS));
    isToleranceExceeded =
        arrivalMs - slowPeriodStartMs >= convertToMs(TOLERANCE_TIMEOUTS[replacedLeaderCount]);
  }

  private long convertToMs(double timeoutCount) {
    return (long) (timeoutCount * timeoutMs);
  }
}
