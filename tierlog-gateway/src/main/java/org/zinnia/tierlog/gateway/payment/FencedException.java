package org.zinnia.tierlog.gateway.payment;

/** Another process writes one of the gateway's streams, so this one must sign nothing more. */
public final class FencedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  FencedException(int stream) {
    super(
        "another process writes stream "
            + stream
            + "; run one gateway for each member and --instance");
  }
}
