package org.zinnia.tierlog.client;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/** Decides from the epoch boundaries whether a cursor denotes a position of the current log. */
final class CursorCheck {
  private CursorCheck() {}

  /** See {@link TierlogClient#resolveCursor}. */
  static FeedCursor resolveCursor(EpochChain epochs, FeedCursor cursor) {
    long latestTerm = epochs.getLatestTerm();
    if (cursor.term() == FeedCursor.CURRENT_TERM) {
      return cursor.withTerm(latestTerm);
    }
    // The next answer brings the boundaries of a later term, and the check is repeated with it.
    if (cursor.term() < latestTerm) {
      checkKept(epochs, cursor, cursor.firstIndex());
    }
    return cursor;
  }

  /**
   * Throws {@link DiscardedCursorException} unless the log of {@code epochs} and that of the
   * cursor's term share every position below {@code endIndex}.
   */
  static void checkKept(EpochChain epochs, FeedCursor cursor, long endIndex) {
    EpochChain snapshot = epochs.copy();
    long latestTerm = snapshot.getLatestTerm();
    if (cursor.term() != latestTerm) {
      long keptLogSize = findKeptLogSize(snapshot, cursor.term());
      if (endIndex > keptLogSize || cursor.term() > latestTerm) {
        throw new DiscardedCursorException(cursor, keptLogSize, latestTerm);
      }
    }
  }

  /**
   * Throws {@link DiscardedCursorException} if the read of {@code cursor} has failed with {@code
   * error} because it is pruned, and a plan may also have discarded what precedes it. A consumer
   * that skipped to the horizon would never undo that. The position of a pruned batch is unknown,
   * but not above the horizon.
   */
  static void checkPrunedCursor(EpochChain epochs, FeedCursor cursor, Throwable error) {
    if (cursor.term() < epochs.getLatestTerm()) {
      boolean isIndex = cursor.batch() == 0 && cursor.offset() == 0;
      PrunedHistoryException.findIn(error)
          .ifPresent(
              pruned ->
                  checkKept(
                      epochs, cursor, isIndex ? cursor.firstIndex() : pruned.getFirstIndex()));
    }
  }

  /** Returns {@code read}, to whose failure {@link #checkPrunedCursor} applies. */
  static <T> CompletableFuture<T> checkFailure(
      EpochChain epochs, FeedCursor cursor, CompletableFuture<T> read) {
    return read.exceptionallyCompose(
        error -> {
          checkPrunedCursor(epochs, cursor, error);
          return CompletableFuture.failedFuture(error);
        });
  }

  /** A term that the log has not passed through was discarded whole, from an unknown index on. */
  static long findKeptLogSize(EpochChain epochs, long term) {
    long endedTerm = 0;
    for (OrderCertificate boundary : epochs.getBoundaries(epochs.getLatestEpoch().getNumber())) {
      long nextTerm = getNextTerm(boundary.checkpoint());
      if (endedTerm == term && nextTerm != term) {
        return boundary.checkpoint().logSize();
      }
      endedTerm = nextTerm;
    }
    return 0;
  }

  private static long getNextTerm(Checkpoint boundary) {
    return Objects.requireNonNull(boundary.nextEpoch()).getTerm().number();
  }
}
