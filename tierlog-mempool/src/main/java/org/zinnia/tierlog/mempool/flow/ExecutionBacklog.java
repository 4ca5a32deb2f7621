package org.zinnia.tierlog.mempool.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.RunTime;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Run;

/**
 * Charges execution time to members: what their ordered instructions will still take, and a penalty
 * for having delayed the others. The times are this replica's own, so they decide only when a
 * bundle is ordered, and never an outcome. A shell that reports no times limits nobody.
 */
public final class ExecutionBacklog {
  // A member without recent instructions counts as having sent this many, of these times.
  private static final int PRIOR_INSTRUCTION_COUNT = 16;
  private static final double PRIOR_JAR_MS = 1;
  private static final double PRIOR_LEDGER_MS = 0.002;

  /** The time constant of a member's mean time, in budgets. */
  private static final double DECAY_BUDGETS = 0.25;

  /** A member that has delayed execution by more than this many budgets gets a penalty. */
  private static final int TOLERATED_BUDGETS = 2;

  /** The penalty is this multiple of that delay. */
  private static final int PENALTY_FACTOR = 5;

  private static final long MAX_PENALTY_MS = 60_000;

  private final StepClock clock;
  private final Deque<OrderedRun> orderedRuns = new ArrayDeque<>();
  private final Map<Integer, Account> accounts = new HashMap<>();
  private long budgetMs;
  private double priorMs;
  private boolean isMeasured;
  private boolean isBehind;

  private record OrderedRun(Run run, long height, long committedMs) {}

  private static final class Account {
    long unexecutedCount;

    // Exponentially decayed sums over the executed instructions.
    double recentMs;
    double recentCount;
    long decayedMs;

    /** The queueing delay that the member's runs alone cause, as of {@link #committedMs}. */
    double delayMs;

    long committedMs;
    long penaltyStartMs;
    long penaltyMs;
  }

  public ExecutionBacklog(StepClock clock) {
    this.clock = clock;
  }

  public void setEpoch(Epoch epoch) {
    budgetMs = epoch.getTiming().targetDelayMs();
    priorMs =
        epoch.getConfiguration().application().jarSha256() == null ? PRIOR_LEDGER_MS : PRIOR_JAR_MS;
  }

  /** Returns the execution time that one member may have batched or ordered, and not executed. */
  public long getBudgetMs() {
    return budgetMs;
  }

  public boolean isMeasured() {
    return isMeasured;
  }

  /** Returns whether a quorum has certified runs before this replica has executed them. */
  public boolean isBehind() {
    return isBehind;
  }

  /** Reports the {@code runs} of a current block, which certifies {@code executedHeight}. */
  public void onCommitted(long height, List<Run> runs, long executedHeight) {
    if (!isMeasured) {
      return;
    }
    for (Run run : runs) {
      orderedRuns.add(new OrderedRun(run, height, clock.getNowMs()));
      getAccount(run.bundle().stream().member()).unexecutedCount += run.getInstructionCount();
    }
    // A replica's own lag is no member's fault.
    while (!orderedRuns.isEmpty() && orderedRuns.getFirst().height() <= executedHeight) {
      removeOldestRun();
      isBehind = true;
    }
  }

  public void onExecuted(List<RunTime> times) {
    isMeasured = true;
    for (RunTime time : times) {
      Account account = getAccount(time.run().bundle().stream().member());
      decayMean(account);
      account.recentMs += time.durationMs();
      account.recentCount += time.run().getInstructionCount();
      while (!orderedRuns.isEmpty()
          && orderedRuns.getFirst().run().firstIndex() <= time.run().firstIndex()) {
        OrderedRun ordered = removeOldestRun();
        if (ordered.run().firstIndex() == time.run().firstIndex()) {
          isBehind = false;
          chargeDelay(account, ordered.committedMs(), time.durationMs());
        }
      }
    }
  }

  /** Returns the time of the member's unexecuted instructions, and {@code addedCount} more. */
  public double estimateBacklogMs(int member, long addedCount) {
    Account account = getAccount(member);
    return (account.unexecutedCount + addedCount)
        * (account.recentMs + PRIOR_INSTRUCTION_COUNT * priorMs)
        / (account.recentCount + PRIOR_INSTRUCTION_COUNT);
  }

  /** Returns what is left of the member's penalty, if that were {@code scale} times as long. */
  public long getRemainingPenaltyMs(int member, double scale) {
    Account account = getAccount(member);
    return Math.max(
        0, account.penaltyStartMs + (long) (scale * account.penaltyMs) - clock.getNowMs());
  }

  /** An estimate cannot foresee a costly bundle after cheap ones, so this uses the actual time. */
  private void chargeDelay(Account account, long committedMs, double durationMs) {
    account.delayMs =
        Math.max(0, account.delayMs - (committedMs - account.committedMs)) + durationMs;
    account.committedMs = committedMs;
    if (account.delayMs > TOLERATED_BUDGETS * budgetMs) {
      account.penaltyStartMs = clock.getNowMs();
      account.penaltyMs = Math.min(MAX_PENALTY_MS, (long) (PENALTY_FACTOR * account.delayMs));
    }
  }

  private OrderedRun removeOldestRun() {
    OrderedRun oldest = orderedRuns.removeFirst();
    getAccount(oldest.run().bundle().stream().member()).unexecutedCount -=
        oldest.run().getInstructionCount();
    return oldest;
  }

  /** A mean is kept while the member's instructions wait for execution. */
  private Account getAccount(int member) {
    Account account = accounts.computeIfAbsent(member, _ -> new Account());
    if (account.unexecutedCount == 0) {
      decayMean(account);
    }
    return account;
  }

  private void decayMean(Account account) {
    if (account.decayedMs != clock.getNowMs()) {
      double factor =
          StrictMath.exp((account.decayedMs - clock.getNowMs()) / (DECAY_BUDGETS * budgetMs));
      account.recentMs *= factor;
      account.recentCount *= factor;
      account.decayedMs = clock.getNowMs();
    }
  }
}
