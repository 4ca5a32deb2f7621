package org.zinnia.tierlog.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Shares one thread among remote parties. It measures the CPU time of each task, charges it to the
 * party's {@link CpuBudget}, and continues with the party that has used the least. A party in debt
 * waits. Thread-safe. See journal/peer-budgets.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks end with their thread.
public final class FairScheduler {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** After this much CPU time, the thread polls its sockets and runs its other tasks. */
  private static final long TIME_SLICE_NS = 4_000_000;

  private final ScheduledExecutorService thread;
  private final Queue<TaskQueue> readyQueues =
      new PriorityQueue<>((a, b) -> Long.signum(a.idleAtNs - b.idleAtNs));
  private boolean isSliceScheduled;

  /** One party's tasks, which run in order and must not throw. The caller bounds their number. */
  public final class TaskQueue implements Executor {
    private final CpuBudget budget;
    private final Queue<Runnable> tasks = new ArrayDeque<>(0);

    /** Whether the queue is ready, running, or waiting for its budget. */
    private boolean isActive;

    private long idleAtNs;

    private TaskQueue(CpuBudget budget) {
      this.budget = budget;
    }

    @Override
    public void execute(Runnable task) {
      synchronized (FairScheduler.this) {
        tasks.add(task);
        if (!isActive) {
          scheduleQueue(this);
        }
      }
    }

    /** Returns whether every task has finished. */
    public boolean isIdle() {
      synchronized (FairScheduler.this) {
        return !isActive;
      }
    }

    /** Drops the tasks that have not started. */
    public void clearTasks() {
      synchronized (FairScheduler.this) {
        tasks.clear();
      }
    }
  }

  /** Creates a scheduler for an executor with one thread. */
  public FairScheduler(ScheduledExecutorService thread) {
    this.thread = thread;
  }

  public TaskQueue createQueue(CpuBudget budget) {
    return new TaskQueue(budget);
  }

  /**
   * Runs {@code task} on the calling thread, and returns the nanoseconds charged to {@code budget}.
   * Unlike elapsed time, CPU time excludes preemption and garbage collection.
   */
  public static long runCharged(CpuBudget budget, Runnable task) {
    long startCpuNs = THREADS.getCurrentThreadCpuTime();
    task.run();
    long cpuNs = THREADS.getCurrentThreadCpuTime() - startCpuNs;
    budget.chargeCpu(cpuNs, System.nanoTime());
    return cpuNs;
  }

  private void runSlice() {
    for (long usedNs = 0; usedNs < TIME_SLICE_NS; ) {
      TaskQueue queue;
      Runnable task;
      synchronized (this) {
        queue = readyQueues.poll();
        if (queue == null) {
          isSliceScheduled = false;
          return;
        }
        task = queue.tasks.poll();
      }
      if (task != null) {
        usedNs += runCharged(queue.budget, task);
      }
      scheduleQueue(queue);
    }
    // An event loop runs a delayed task only after it has polled its sockets again.
    submitTask(this::runSlice, 1);
  }

  private synchronized void scheduleQueue(TaskQueue queue) {
    queue.isActive = !queue.tasks.isEmpty();
    if (!queue.isActive) {
      return;
    }
    long delayNs = queue.budget.getDelayNs(System.nanoTime());
    if (delayNs > 0) {
      submitTask(() -> scheduleQueue(queue), delayNs);
      return;
    }
    queue.idleAtNs = queue.budget.getIdleAtNs();
    readyQueues.add(queue);
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      submitTask(this::runSlice, 0);
    }
  }

  private void submitTask(Runnable task, long delayNs) {
    try {
      if (delayNs == 0) {
        thread.execute(task);
      } else {
        thread.schedule(task, delayNs, TimeUnit.NANOSECONDS);
      }
    } catch (RejectedExecutionException _) {
      // The thread has been shut down.
    }
  }
}
