package org.zinnia.tierlog.replica;

/** The replica's log has blocks that a recovery plan has given up. No restart can fix that. */
public final class DiscardedLogException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public DiscardedLogException(long height) {
    super(
        "a recovery plan has discarded this replica's block "
            + height
            + ": move the data directory aside, and start on an empty one");
  }
}
