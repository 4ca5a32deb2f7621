package org.zinnia.tierlog.client;

import org.zinnia.tierlog.protocol.state.FeedCursor;

/** Creates the errors that the SDK gives for a pruned identifier. */
public final class Horizons {
  private Horizons() {}

  public static PrunedHistoryException createError(
      long firstIndex, long firstSequence, long timeMs) {
    return new PrunedHistoryException(
        "an instruction", FeedCursor.createAtIndex(firstIndex), firstSequence, timeMs);
  }
}
