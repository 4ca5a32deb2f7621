package org.zinnia.tierlog.gateway.writer;

/** The writer has refused a call's payments, because too many are not yet saved. */
public final class WriterOverloadedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  static final String MESSAGE = "too many payments are pending";

  public WriterOverloadedException() {
    super(MESSAGE, null, false, false);
  }
}
