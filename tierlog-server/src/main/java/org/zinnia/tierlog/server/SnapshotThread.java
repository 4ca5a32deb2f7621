package org.zinnia.tierlog.server;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.zinnia.tierlog.execution.BackgroundRunner;

/** Writes each large snapshot on a new thread. */
final class SnapshotThread implements BackgroundRunner {
  @Override
  public Completion startTask(Runnable task) {
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(task, Thread.ofPlatform().name("snapshot").daemon()::start);
    return waits -> {
      if (!waits && !result.isDone()) {
        return false;
      }
      try {
        result.join();
        return true;
      } catch (CompletionException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    };
  }
}
