package org.zinnia.tierlog.gateway.payment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs the steps of several processes in a seeded order. Blocking code gets a thread, but only one
 * thread runs at a time, so a seed always gives the same run.
 */
final class ModelScheduler implements AutoCloseable {
  private record Step(Host host, Runnable action) {}

  private final Random random;
  private final List<Step> steps = new ArrayList<>();
  private final Set<Task> tasks = new LinkedHashSet<>();
  private final Semaphore schedulerPermit = new Semaphore(0);
  private Task currentTask;
  private Throwable failure;
  private boolean isClosed;

  ModelScheduler(Random random) {
    this.random = random;
  }

  /** Runs a step of any host that is not paused, and returns false if there is none. */
  boolean runStep() {
    steps.removeIf(step -> step.host().isKilled);
    List<Step> runnable = steps.stream().filter(step -> !step.host().isPaused).toList();
    if (runnable.isEmpty()) {
      return false;
    }
    Step step = runnable.get(random.nextInt(runnable.size()));
    steps.remove(step);
    step.action().run();
    if (failure != null) {
      throw new AssertionError(failure.getMessage(), failure);
    }
    return true;
  }

  /** Ends the threads that are still blocked. */
  @Override
  public void close() {
    isClosed = true;
    List.copyOf(tasks).forEach(Task::resumeTask);
  }

  /** One process. */
  final class Host {
    boolean isPaused;
    boolean isKilled;

    void addStep(Runnable action) {
      steps.add(new Step(this, action));
    }

    /** Returns an executor that keeps the order of its tasks, as one thread does. */
    Executor createExecutor() {
      ArrayDeque<Runnable> queue = new ArrayDeque<>();
      return action -> {
        queue.add(action);
        addStep(() -> queue.remove().run());
      };
    }

    /** Runs {@code body}, which may block on the results of {@link #deliverResult}. */
    void startTask(Runnable body) {
      addStep(() -> new Task(this, body).resumeTask());
    }

    /** Returns a future that completes like {@code source}, in a later step of this host. */
    <T> CompletableFuture<T> deliverResult(CompletableFuture<T> source) {
      CompletableFuture<T> result = new YieldingFuture<>();
      var _ =
          source.whenComplete(
              (_, _) -> {
                var _ = result.completeAsync(source::join, this::addStep);
              });
      return result;
    }
  }

  private final class Task {
    private final Host host;
    private final Semaphore permit = new Semaphore(0);

    Task(Host host, Runnable body) {
      this.host = host;
      tasks.add(this);
      Thread.startVirtualThread(
          () -> {
            permit.acquireUninterruptibly();
            try {
              body.run();
            } catch (RuntimeException | AssertionError e) {
              failure = e;
            } finally {
              tasks.remove(this);
              schedulerPermit.release();
            }
          });
    }

    void resumeTask() {
      currentTask = this;
      permit.release();
      schedulerPermit.acquireUninterruptibly();
    }

    void yieldUntilDone(CompletableFuture<?> future) {
      if (!future.isDone() && !isClosed) {
        var _ = future.whenComplete((_, _) -> host.addStep(this::resumeTask));
        schedulerPermit.release();
        permit.acquireUninterruptibly();
      }
      if (isClosed) {
        throw new CancellationException();
      }
    }
  }

  private final class YieldingFuture<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new YieldingFuture<>();
    }

    @Override
    public T join() {
      if (!isDone()) {
        currentTask.yieldUntilDone(this);
      }
      return super.join();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException {
      currentTask.yieldUntilDone(this);
      return get();
    }
  }
}
