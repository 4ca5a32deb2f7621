package org.zinnia.tierlog.execution;

/**
 * The classes and stack frames of an application's exception and of its causes. Their messages may
 * quote an instruction, which no log may hold.
 */
final class RedactedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Causes may form a cycle. */
  private static final int MAX_CAUSE_COUNT = 8;

  RedactedException(Throwable original) {
    this(original, MAX_CAUSE_COUNT);
  }

  private RedactedException(Throwable original, int maxCauseCount) {
    super(
        original.getClass().getName(),
        original.getCause() == null || maxCauseCount == 0
            ? null
            : new RedactedException(original.getCause(), maxCauseCount - 1));
    setStackTrace(original.getStackTrace());
  }
}
