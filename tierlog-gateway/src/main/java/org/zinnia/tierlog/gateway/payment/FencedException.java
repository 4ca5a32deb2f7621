package org.zinnia.tierlog.gateway.payment;

/** The writer has lost its streams, so it must sign nothing more. */
public final class FencedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  FencedException(String message) {
    super(message);
  }
}
