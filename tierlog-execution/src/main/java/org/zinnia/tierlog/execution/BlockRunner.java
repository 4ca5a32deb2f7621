package org.zinnia.tierlog.execution;

import java.util.function.BooleanSupplier;

/** Runs the part of a block's execution that calls the application, and may therefore never end. */
public interface BlockRunner {
  /** Runs each task on the caller's thread. */
  BlockRunner DIRECT = (_, task, _) -> task.run();

  /** Returns whether the block must wait for a later commit. */
  default boolean isDeferred(long height) {
    return false;
  }

  /**
   * Runs {@code task}, which writes nothing to a store, so that it can be abandoned at any point.
   *
   * @param isObsolete tells the calling thread whether the task's result is no longer needed
   * @throws ApplicationFailedException if the task has failed, was refused or has been abandoned
   */
  void runBlock(long height, Runnable task, BooleanSupplier isObsolete);

  /** Returns {@code runs}, or a source that also measures how long its visitor takes for each. */
  default ExecutionState.RunSource measureRuns(ExecutionState.RunSource runs) {
    return runs;
  }
}
