package org.zinnia.tierlog.gateway.payment;

/** Another process writes one of the gateway's streams, so this one must sign nothing more. */
public final class FencedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  FencedException(int stream) {
    super("another gateway has taken over stream " + stream);
  }
}
