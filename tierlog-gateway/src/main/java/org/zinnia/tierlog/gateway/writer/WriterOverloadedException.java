package org.zinnia.tierlog.gateway.writer;

/** The writer has refused a call's payments, because too many are not yet saved. */
public final class WriterOverloadedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  WriterOverloadedException() {
    super("too many payments are pending", null, false, false);
  }
}
