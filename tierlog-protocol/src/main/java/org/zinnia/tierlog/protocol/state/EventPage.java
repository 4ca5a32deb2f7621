package org.zinnia.tierlog.protocol.state;

import java.util.List;

/**
 * Consecutive batches of one member's feed, with none missing.
 *
 * @param firstBatch the number of the first, counted from 0
 * @param feedSize how many batches the feed has in the certified state
 * @param feedEndIndex the {@link FeedHead#endIndex} of that state
 */
public record EventPage(
    long firstBatch, List<FeedBatch> batches, long feedSize, long feedEndIndex) {
  public EventPage {
    batches = List.copyOf(batches);
  }

  /** Returns the number from which to continue. */
  public long getNextBatch() {
    return firstBatch + batches.size();
  }

  /** Returns whether the certified state has no later batch. */
  public boolean isLast() {
    return getNextBatch() >= feedSize;
  }
}
