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
 * Estimates how long each member's ordered instructions will still take. The times are this
 * replica's own, so they decide only when a bundle is ordered, and never an outcome. A shell that
 * reports no times limits nobody.
 */
public final class ExecutionBacklog {
  /** The time constant of a member's mean time, in budgets. */
  private static final double DECAY_BUDGETS = 0.25;

  private final StepClock clock;
  private final Deque<OrderedRun> orderedRuns = new ArrayDeque<>();
  private final Map<Integer, Account> accounts = new HashMap<>();
  private long budgetMs;
  private boolean isMeasured;

  private record OrderedRun(Run run, long height) {}

  private static final class Account {
    long unexecutedCount;

    // Exponentially decayed sums over the executed instructions.
    double recentMs;
    double recentCount;
    long decayedMs;
  }

  public ExecutionBacklog(StepClock clock) {
    this.clock = clock;
  }

  public void setEpoch(Epoch epoch) {
    budgetMs = epoch.getTiming().targetDelayMs();
  }

  /** Returns the execution time that one member may have batched or ordered, and not executed. */
  public long getBudgetMs() {
    return budgetMs;
  }

  public boolean isMeasured() {
    return isMeasured;
  }

  /** Reports the {@code runs} of a current block, which certifies {@code executedHeight}. */
  public void onCommitted(long height, List<Run> runs, long executedHeight) {
    if (!isMeasured) {
      return;
    }
    for (Run run : runs) {
      orderedRuns.add(new OrderedRun(run, height));
      getAccount(run.bundle().stream().member()).unexecutedCount += run.getInstructionCount();
    }
    // A replica's own lag is no member's fault.
    while (!orderedRuns.isEmpty() && orderedRuns.getFirst().height() <= executedHeight) {
      removeOldestRun();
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
        removeOldestRun();
      }
    }
  }

  /** Returns the time of the member's unexecuted instructions, and {@code addedCount} more. */
  public double estimateBacklogMs(int member, long addedCount) {
    Account account = getAccount(member);
    // The added 1 makes the mean decay to 0, so only recently measured times hold a member.
    return (account.unexecutedCount + addedCount) * account.recentMs / (account.recentCount + 1);
  }

  private void removeOldestRun() {
    OrderedRun oldest = orderedRuns.removeFirst();
    getAccount(oldest.run().bundle().stream().member()).unexecutedCount -=
        oldest.run().getInstructionCount();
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
