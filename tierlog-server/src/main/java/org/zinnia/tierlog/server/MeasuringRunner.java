package org.zinnia.tierlog.server;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.zinnia.tierlog.core.budget.RunTime;
import org.zinnia.tierlog.execution.BlockRunner;
import org.zinnia.tierlog.execution.ExecutionState.RunSource;

/** Reports how long each run takes. */
record MeasuringRunner(BlockRunner delegate, Consumer<List<RunTime>> listener)
    implements BlockRunner {
  /** Times are reported at the end of a block, and whenever they add up to this. */
  private static final double REPORT_INTERVAL_MS = 20;

  /** Waiting for a processor or the collector counts, but a paused process is no member's fault. */
  private static final int MAX_CPU_TIME_FACTOR = 8;

  @Override
  public boolean isDeferred(long height) {
    return delegate.isDeferred(height);
  }

  @Override
  public void runBlock(long height, Runnable task, BooleanSupplier isObsolete) {
    delegate.runBlock(height, task, isObsolete);
  }

  @Override
  public RunSource measureRuns(RunSource runs) {
    return visitor -> {
      ThreadMXBean threads = ManagementFactory.getThreadMXBean();
      List<RunTime> times = new ArrayList<>();
      double[] unreportedMs = {0};
      runs.forEachRun(
          (run, bundle) -> {
            long startCpuNs = threads.getCurrentThreadCpuTime();
            long startNs = System.nanoTime();
            visitor.accept(run, bundle);
            long durationNs =
                Math.min(
                    System.nanoTime() - startNs,
                    MAX_CPU_TIME_FACTOR * (threads.getCurrentThreadCpuTime() - startCpuNs));
            times.add(new RunTime(run, durationNs / 1e6));
            unreportedMs[0] += times.getLast().durationMs();
            if (unreportedMs[0] >= REPORT_INTERVAL_MS) {
              listener.accept(List.copyOf(times));
              times.clear();
              unreportedMs[0] = 0;
            }
          });
      listener.accept(times);
    };
  }
}
