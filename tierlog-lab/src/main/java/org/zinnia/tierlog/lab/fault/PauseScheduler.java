package org.zinnia.tierlog.lab.fault;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Pauses and resumes each of several replicas by a {@link PausePattern}, on one thread. */
final class PauseScheduler implements AutoCloseable {
  /** Pauses or resumes one member's process. */
  @FunctionalInterface
  interface Target {
    void setPaused(int member, boolean isPaused) throws IOException;
  }

  private final PausePattern pattern;
  private final Target target;
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("lab-pauses").factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile @Nullable Exception failure;

  /** Starts at once. A member's pauses depend only on {@code seed} and its id. */
  PauseScheduler(PausePattern pattern, List<Integer> members, long seed, Target target) {
    this.pattern = pattern;
    this.target = target;
    timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    long startNs = System.nanoTime();
    for (int member : members) {
      RandomGenerator random = new SplittableRandom(new SplittableRandom(seed).nextLong() + member);
      scheduleChange(member, true, startNs + pattern.drawFirstRunMs(random) * 1_000_000, random);
    }
  }

  /** Returns after the last change. The caller resumes the replicas. */
  @Override
  public void close() throws IOException {
    timer.close();
    if (failure != null) {
      throw new IOException("cannot pause or resume a replica: " + failure, failure);
    }
  }

  /** Each deadline counts from the previous one, so the timer's latency does not add up. */
  private void scheduleChange(int member, boolean isPaused, long dueNs, RandomGenerator random) {
    Runnable change =
        () -> {
          try {
            target.setPaused(member, isPaused);
            long durationMs = isPaused ? pattern.drawPauseMs(random) : pattern.drawRunMs(random);
            scheduleChange(member, !isPaused, dueNs + durationMs * 1_000_000, random);
          } catch (IOException | RuntimeException e) {
            failure = e;
          }
        };
    var _ = timer.schedule(change, dueNs - System.nanoTime(), TimeUnit.NANOSECONDS);
  }
}
