package org.zinnia.tierlog.execution;

import org.jspecify.annotations.Nullable;

/**
 * The application has failed in a way that other replicas may not share, so the block has no
 * outcomes. Execution stops, and ordering continues.
 */
public final class ApplicationFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ApplicationFailedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
