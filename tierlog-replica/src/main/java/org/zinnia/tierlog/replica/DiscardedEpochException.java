package org.zinnia.tierlog.replica;

/**
 * The replica has learned a boundary that a recovery plan has given up, but has not stored it. The
 * shell must start it again with a new epoch chain.
 */
public final class DiscardedEpochException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  DiscardedEpochException(long epoch) {
    super(
        "a peer has supplied a boundary of epoch " + epoch + " that a recovery plan has discarded");
  }
}
