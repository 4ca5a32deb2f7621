package org.zinnia.tierlog.execution;

/** Runs a task beside execution. The shell supplies the thread. */
@FunctionalInterface
public interface BackgroundRunner {
  /** Finishes each task, or throws its failure, before {@link #startTask} returns. */
  BackgroundRunner DIRECT =
      task -> {
        task.run();
        return _ -> true;
      };

  @FunctionalInterface
  interface Completion {
    /**
     * Returns whether the task has finished, after waiting if {@code waits}, or throws its failure.
     */
    boolean pollTask(boolean waits);
  }

  Completion startTask(Runnable task);
}
