package org.zinnia.tierlog.execution;

/** The block at which the application has stopped execution. */
public record ExecutionFailure(long height, ApplicationFailedException cause) {
  public String formatMessage() {
    return "execution has stopped at height " + height + ": " + cause.getMessage();
  }
}
