package org.zinnia.tierlog.gateway.access;

/** The caller may not run an operation. The message is for the caller. */
public final class ForbiddenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ForbiddenException(String message) {
    super(message, null, false, false);
  }
}
