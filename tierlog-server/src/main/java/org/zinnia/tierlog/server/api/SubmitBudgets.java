package org.zinnia.tierlog.server.api;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.UnaryOperator;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.server.runtime.CpuBudget;
import org.zinnia.tierlog.server.runtime.FairScheduler;

/**
 * Each member's share of the submit thread. Besides its measured CPU time, a member pays for small
 * bundles, because every replica verifies the signature of each. Above its budget, its requests
 * wait and gRPC's flow control slows it. Thread-safe.
 */
final class SubmitBudgets {
  private record Share(CpuBudget budget, Executor queue) {}

  private final FairScheduler scheduler;
  private final UnaryOperator<Runnable> taskGuard;
  private final Map<Integer, Share> shares = new ConcurrentHashMap<>();

  /** Creates the budgets. {@code taskGuard} wraps a task so that it cannot throw. */
  SubmitBudgets(ScheduledExecutorService submitThread, UnaryOperator<Runnable> taskGuard) {
    this.scheduler = new FairScheduler(submitThread);
    this.taskGuard = taskGuard;
  }

  /** Runs {@code task} on the submit thread, after the member's earlier ones. */
  void queueTask(int member, Runnable task) {
    getShare(member).queue().execute(taskGuard.apply(task));
  }

  void chargeBundle(int member, int byteCount, int lingerMs) {
    getShare(member)
        .budget()
        .chargeCpu(Cost.computeBundleIntervalNs(byteCount, lingerMs), System.nanoTime());
  }

  private Share getShare(int member) {
    return shares.computeIfAbsent(
        member,
        _ -> {
          CpuBudget budget = new CpuBudget(1, () -> 1, System.nanoTime());
          return new Share(budget, scheduler.createQueue(budget));
        });
  }
}
