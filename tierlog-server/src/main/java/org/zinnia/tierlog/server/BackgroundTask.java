package org.zinnia.tierlog.server;

/** Runs a blocking task on a virtual thread until it is closed. An exception stops the replica. */
final class BackgroundTask implements AutoCloseable {
  interface Task {
    void runTask() throws InterruptedException;
  }

  private final Thread thread;

  BackgroundTask(String activity, Lifecycle lifecycle, Task task) {
    thread =
        Thread.ofVirtual()
            .name(activity)
            .start(lifecycle.guardTask(activity, () -> runUntilClosed(task)));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void runUntilClosed(Task task) {
    try {
      task.runTask();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
