package org.zinnia.tierlog.client;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * The operation needs history that is proven to be below the retention horizon. For a retry, the
 * identifier was used and this attempt has had no effect. The earlier instruction may be this one,
 * so do not submit it again. An instruction that is too new for that gets a {@link
 * ConflictException} instead.
 */
public final class PrunedHistoryException extends TierlogException {
  private static final long serialVersionUID = 1;

  private final String firstCursor;
  private final long firstSequence;
  private final long horizonTimeMs;

  /** Names the pruned data by {@code subject}, such as "index 7". */
  public PrunedHistoryException(String subject, long firstIndex) {
    this(subject, FeedCursor.createAtIndex(firstIndex), 0, 0);
  }

  PrunedHistoryException(String subject, FeedCursor first, long firstSequence, long horizonTimeMs) {
    super(
        subject
            + " is below the retention horizon; the log now starts at index "
            + first.firstIndex()
            + (first.equals(FeedCursor.createAtIndex(first.firstIndex()))
                ? ""
                : ", and a feed at the cursor " + first));
    this.firstCursor = first.toString();
    this.firstSequence = firstSequence;
    this.horizonTimeMs = horizonTimeMs;
  }

  /** Returns the exception among {@code error} and its causes, if there is one. */
  public static Optional<PrunedHistoryException> findIn(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .filter(PrunedHistoryException.class::isInstance)
        .map(PrunedHistoryException.class::cast)
        .findFirst();
  }

  /** Returns the first index that the answering replica retained. */
  public long getFirstIndex() {
    return getFirstCursor().firstIndex();
  }

  /** Returns the cursor from which the feed that has failed reads exactly what is retained. */
  public FeedCursor getFirstCursor() {
    return FeedCursor.parse(firstCursor);
  }

  /** Returns the first retained sequence of the stream of a look-up. */
  public long getFirstSequence() {
    return firstSequence;
  }

  /** Returns, for a look-up, a log time that no pruned block exceeds. */
  public long getHorizonTimeMs() {
    return horizonTimeMs;
  }
}
