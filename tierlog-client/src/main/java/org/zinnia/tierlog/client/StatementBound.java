package org.zinnia.tierlog.client;

/**
 * The start or end of a statement. It follows exactly the instructions below {@code index}.
 * Reservations also expire between two instructions, so those expiries are divided by their time.
 *
 * @param timeMs an expiry directly before {@code index} precedes the bound if it is not later
 * @param height that of a state which has all of those expiries, or 0
 */
public record StatementBound(long index, long timeMs, long height) {
  /** Returns the bound directly after the instruction before {@code index}. */
  public static StatementBound createAtIndex(long index) {
    return new StatementBound(index, -1, 0);
  }

  /**
   * Returns the bound after everything that is certified before the instruction at {@code logSize}.
   */
  public static StatementBound createAtPresent(long logSize) {
    return new StatementBound(logSize, Long.MAX_VALUE, 0);
  }

  boolean followsEvent(FeedEntry event) {
    return event.position() < index
        || (event.position() == index
            && event.instruction() == null
            && event.timestampMs() <= timeMs);
  }
}
