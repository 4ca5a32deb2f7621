package org.zinnia.tierlog.runtime;

import org.jspecify.annotations.Nullable;

/** Tells the execution thread to stop. Thread-safe, and never reset. */
final class AbortSignal {
  private volatile @Nullable String reason;

  void raise(String abortReason) {
    reason = abortReason;
  }

  void throwIfRaised() {
    String current = reason;
    if (current != null) {
      throw new ExecutionAbortedError(current);
    }
  }
}
