package org.zinnia.tierlog.client;

import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * A recovery plan may have discarded part of what precedes a cursor, and other instructions now
 * have those indexes. Undo what was read from {@link #getRestartCursor} on, and read from there.
 */
public final class DiscardedCursorException extends TierlogException {
  private static final long serialVersionUID = 1;

  private final long keptLogSize;
  private final long term;

  DiscardedCursorException(FeedCursor cursor, long keptLogSize, long term) {
    super(
        ("a recovery plan may have discarded what was read before the cursor %s: only the log below index %d is proven to be kept."
                + " Undo what you have read from that index on, and resume at the cursor %d@%d."
                + " For an index that was read after the plan, use the cursor INDEX@%d")
            .formatted(cursor, keptLogSize, keptLogSize, term, term));
    this.keptLogSize = keptLogSize;
    this.term = term;
  }

  /** Returns the cursor of the current term at the first index that may have changed. */
  public FeedCursor getRestartCursor() {
    return FeedCursor.createAtIndex(keptLogSize).withTerm(term);
  }
}
