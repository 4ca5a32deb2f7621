package org.zinnia.tierlog.protocol.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.cluster.Term;

/**
 * Selects the remainder of a member's feed: the events from {@code batch} on, without the first
 * {@code offset} of that batch, whose {@link FeedBatch#getPosition position} is at least {@code
 * firstIndex}. In the log itself, it selects the entries from {@code firstIndex} on.
 *
 * @param term the {@link Term#number} of the log that was read up to here, since a recovery plan
 *     reuses indexes and batch numbers. A cursor that states none is of term 0, so a bare index is
 *     valid only as far as every plan has kept the log.
 */
public record FeedCursor(long firstIndex, long batch, int offset, long term) {
  /** The {@code term} of a cursor that follows no earlier read, and is valid in whichever log. */
  public static final long CURRENT_TERM = -1;

  private static final String CURRENT_TERM_NAME = "current";
  private static final Pattern TEXT_FORM =
      Pattern.compile("([0-9]{1,18})(?::([0-9]{1,18}):([0-9]{1,9}))?(?:@([0-9]{1,10}|current))?");

  public FeedCursor {
    Checks.checkRange("first index", firstIndex, 0, Limits.MAX_COUNTER);
    Checks.checkRange("first batch", batch, 0, Limits.MAX_COUNTER);
    Checks.checkRange("event offset", offset, 0, FeedBatch.MAX_BYTES);
    Checks.checkRange("term", term, CURRENT_TERM, Term.MAX_NUMBER);
  }

  public FeedCursor(long firstIndex, long batch, int offset) {
    this(firstIndex, batch, offset, 0);
  }

  /** Starts at an index of the current log. Never use it for an index that was stored. */
  public static FeedCursor createInCurrentTerm(long firstIndex) {
    return new FeedCursor(firstIndex, 0, 0, CURRENT_TERM);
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

  /** Returns whether {@code text} has the syntax that {@link #parse} accepts. */
  public static boolean isCursor(String text) {
    return TEXT_FORM.matcher(text).matches();
  }

  /** Parses {@code index[:batch:offset][@term]}. The term is a number or {@code current}. */
  public static FeedCursor parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    Checks.checkArgument(
        matcher.matches(),
        "cursor is \"%s\", expected a log index or index:batch:offset, optionally followed by @term or @current",
        text);
    String term = Objects.requireNonNullElse(matcher.group(4), "0");
    return new FeedCursor(
        Long.parseLong(matcher.group(1)),
        Long.parseLong(Objects.requireNonNullElse(matcher.group(2), "0")),
        Integer.parseInt(Objects.requireNonNullElse(matcher.group(3), "0")),
        term.equals(CURRENT_TERM_NAME) ? CURRENT_TERM : Long.parseLong(term));
  }

  public FeedCursor withTerm(long number) {
    return new FeedCursor(firstIndex, batch, offset, number);
  }

  /** Returns the cursor of a reader that has advanced from this one to {@code index}. */
  public FeedCursor moveToIndex(long index) {
    return index == firstIndex ? this : new FeedCursor(index, 0, 0, term);
  }

  /** Returns the cursor of a reader that has advanced from this one to the batch {@code number}. */
  public FeedCursor moveToBatch(long number) {
    return number == batch ? this : new FeedCursor(firstIndex, number, 0, term);
  }

  /** Returns {@code firstIndex}, for a reader of the log, where batches have no meaning. */
  public long getLogIndex() {
    Checks.checkArgument(
        batch == 0 && offset == 0,
        "cursor %s is of a member's feed, expected one of the log",
        this);
    return firstIndex;
  }

  /**
   * Returns an index above the position of everything that precedes this cursor, in the feed of
   * which {@code page} is for this cursor. It is {@link Long#MAX_VALUE} if that feed is too short.
   */
  public long findPriorEndIndex(EventPage page) {
    if (page.batches().isEmpty()) {
      return batch + (offset > 0 ? 1 : 0) > page.feedSize()
          ? Long.MAX_VALUE
          : Math.max(firstIndex, page.feedEndIndex());
    }
    FeedBatch first = page.batches().getFirst();
    return Math.max(
        firstIndex,
        offset > 0 && page.firstBatch() == batch ? first.endIndex() : first.previousEndIndex());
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
      selected.addAll(selectEvents(number++, source));
    }
    return selected;
  }

  /**
   * Returns the selected events of {@code source}, whose {@code number} is at least {@code batch}.
   */
  public List<LocatedEvent> selectEvents(long number, FeedBatch source) {
    List<LocatedEvent> selected = new ArrayList<>();
    List<FeedEvent> events = source.decodeEvents();
    for (int next = number == batch ? offset : 0; next < events.size(); next++) {
      FeedEvent event = events.get(next);
      long position = source.getPosition(event);
      if (position >= firstIndex) {
        selected.add(
            new LocatedEvent(
                new FeedCursor(firstIndex, number, next, term),
                position,
                source.timestampMs(),
                event));
      }
    }
    return selected;
  }

  @Override
  public String toString() {
    String position = firstIndex + ":" + batch + ":" + offset;
    return term == 0
        ? position
        : position + "@" + (term == CURRENT_TERM ? CURRENT_TERM_NAME : term);
  }
}
