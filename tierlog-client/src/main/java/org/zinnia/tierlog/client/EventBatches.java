package org.zinnia.tierlog.client;

import java.util.List;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.LocatedEvent;

/**
 * The batches of a member's feed that follow a cursor.
 *
 * @param cursor the requested one, in the term of the log that has {@code page}
 * @param page its first batch may also have events that precede {@code cursor}
 */
public record EventBatches(FeedCursor cursor, EventPage page) {
  /** Returns the events of the batch {@code number} of {@code page} that follow the cursor. */
  public List<LocatedEvent> selectEvents(long number) {
    return cursor.selectEvents(
        number, page.batches().get(Math.toIntExact(number - page.firstBatch())));
  }

  /** Returns the cursor that selects exactly the events after {@code page}. */
  public FeedCursor getNextCursor() {
    return cursor.moveToBatch(page.getNextBatch());
  }
}
