package org.zinnia.tierlog.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;

/**
 * Selects the remainder of a member's feed: the events from {@code batch} on, without the first
 * {@code offset} of that batch, whose {@link FeedBatch#getPosition position} is at least {@code
 * firstIndex}.
 */
public record FeedCursor(long firstIndex, long batch, int offset) {
  private static final Pattern TEXT_FORM =
      Pattern.compile("([0-9]{1,18})(?::([0-9]{1,18}):([0-9]{1,9}))?");

  public FeedCursor {
    Checks.checkRange("first index", firstIndex, 0, Limits.MAX_COUNTER);
    Checks.checkRange("first batch", batch, 0, Limits.MAX_COUNTER);
    Checks.checkRange("event offset", offset, 0, FeedBatch.MAX_BYTES);
  }

  public static FeedCursor createAtIndex(long firstIndex) {
    return new FeedCursor(firstIndex, 0, 0);
  }

  public static FeedCursor createAtBatch(long batch) {
    return new FeedCursor(0, batch, 0);
  }

  public static FeedCursor fromRequest(ReadEventsRequest request) {
    return new FeedCursor(
        request.getFirstIndex(), request.getFirstBatch(), request.getEventOffset());
  }

  /** Parses a log index, or a result of {@link #toString}. */
  public static FeedCursor parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    Checks.checkArgument(
        matcher.matches(), "cursor is \"%s\", expected a log index or index:batch:offset", text);
    long firstIndex = Long.parseLong(matcher.group(1));
    return matcher.group(2) == null
        ? createAtIndex(firstIndex)
        : new FeedCursor(
            firstIndex, Long.parseLong(matcher.group(2)), Integer.parseInt(matcher.group(3)));
  }

  /** Returns whether a feed that ends at {@code head} has a batch that this cursor needs. */
  public boolean precedesHead(FeedHead head) {
    return batch < head.getBatchCount() && firstIndex < head.endIndex();
  }

  /** Returns the selected events of {@code page}, which starts at or after {@code batch}. */
  public List<LocatedEvent> selectEvents(EventPage page) {
    List<LocatedEvent> selected = new ArrayList<>();
    long number = page.firstBatch();
    for (FeedBatch source : page.batches()) {
      List<FeedEvent> events = source.decodeEvents();
      for (int next = number == batch ? offset : 0; next < events.size(); next++) {
        FeedEvent event = events.get(next);
        long position = source.getPosition(event);
        if (position >= firstIndex) {
          selected.add(
              new LocatedEvent(
                  new FeedCursor(firstIndex, number, next), position, source.timestampMs(), event));
        }
      }
      number++;
    }
    return selected;
  }

  @Override
  public String toString() {
    return firstIndex + ":" + batch + ":" + offset;
  }
}
