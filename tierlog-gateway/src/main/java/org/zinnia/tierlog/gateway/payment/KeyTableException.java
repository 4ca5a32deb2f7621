package org.zinnia.tierlog.gateway.payment;

/** The key table cannot be read or written, so the gateway cannot tell which keys are new. */
public final class KeyTableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  KeyTableException(String message, Throwable cause) {
    super(message, cause);
  }
}
