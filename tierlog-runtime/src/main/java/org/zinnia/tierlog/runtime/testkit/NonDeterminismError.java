package org.zinnia.tierlog.runtime.testkit;

/** Two runs of an application have given different results for the same input. */
public final class NonDeterminismError extends AssertionError {
  private static final long serialVersionUID = 1;

  NonDeterminismError(String message) {
    super(message);
  }
}
