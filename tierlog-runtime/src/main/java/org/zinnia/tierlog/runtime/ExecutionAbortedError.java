package org.zinnia.tierlog.runtime;

/** Ends an aborted call. It is an {@link Error} so that it cannot become an outcome. */
public final class ExecutionAbortedError extends Error {
  private static final long serialVersionUID = 1;

  ExecutionAbortedError(String reason) {
    super(reason);
  }
}
