package org.zinnia.tierlog.server.api;

import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The newest of a series of values, which threads wait on until it meets their condition. */
final class LatestValue<T> {
  private @Nullable T value;
  private int waiterCount;

  /** After null, threads wait for the next value. */
  synchronized void publishValue(@Nullable T newValue) {
    value = newValue;
    notifyAll();
  }

  synchronized @Nullable T getValue() {
    return value;
  }

  synchronized boolean hasWaiters() {
    return waiterCount > 0;
  }

  /**
   * Returns a value that meets the condition, or null once {@link System#nanoTime} passes the
   * deadline.
   */
  synchronized @Nullable T awaitValue(Predicate<T> condition, long deadlineNs)
      throws InterruptedException {
    waiterCount++;
    try {
      while (value == null || !condition.test(value)) {
        long remainingNs = deadlineNs - System.nanoTime();
        if (remainingNs <= 0) {
          return null;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
      }
      return value;
    } finally {
      waiterCount--;
    }
  }
}
