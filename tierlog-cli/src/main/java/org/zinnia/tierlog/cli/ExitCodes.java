package org.zinnia.tierlog.cli;

/** The exit codes of every command. */
public final class ExitCodes {
  public static final int SUCCESS = 0;

  /** The operation failed, or a check was violated. */
  public static final int FAILURE = 1;

  /** Wrong usage, or an input file that is missing or malformed. */
  public static final int INVALID_INPUT = 2;

  private ExitCodes() {}
}
