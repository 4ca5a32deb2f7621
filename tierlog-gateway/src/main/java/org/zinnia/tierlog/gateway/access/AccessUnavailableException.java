package org.zinnia.tierlog.gateway.access;

/** The gateway cannot decide who may read or pay until its operator repairs a file. */
public final class AccessUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  AccessUnavailableException(String message) {
    super(message, null, false, false);
  }
}
