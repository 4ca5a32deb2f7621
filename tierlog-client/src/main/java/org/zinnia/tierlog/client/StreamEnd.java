package org.zinnia.tierlog.client;

import java.util.OptionalLong;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Where a client has last seen one of its streams end. A recovery plan or a retired key can leave a
 * gap, and no later instruction is ordered before the missing ones. Not thread-safe.
 */
final class StreamEnd {
  private long endSequence;

  /** The log of {@link #term} holds every earlier sequence below this index. */
  private long endIndex;

  private long term;

  /** The latest term in which the caller has repeated the last instruction, or -1. */
  private long retryTerm = -1;

  /** The highest sequence that has failed with a retired key and is not repeated, or -1. */
  private long lastFailedSequence = -1;

  /**
   * Takes proof that the current log holds the sequences below {@code sequence}, below {@code
   * index}.
   */
  void recordEnd(long sequence, long index, EpochChain epochs) {
    if (sequence > endSequence || (sequence == endSequence && exceedsKeptLog(epochs))) {
      endSequence = sequence;
      endIndex = index;
      term = epochs.getLatestTerm();
      retryTerm = -1;
    }
  }

  /** A caller that repeats the last instruction knows of the gap, but of no later plan. */
  void onRetry(long sequence, EpochChain epochs) {
    if (sequence + 1 == endSequence) {
      retryTerm = epochs.getLatestTerm();
    }
    if (sequence == lastFailedSequence) {
      lastFailedSequence = -1;
    }
  }

  /** Takes a {@code sequence} that the client has stopped sending, without a result. */
  void recordFailure(long sequence) {
    lastFailedSequence = Math.max(lastFailedSequence, sequence);
  }

  /** Returns the highest failed sequence that the log is not known to hold, if there is one. */
  OptionalLong findFailedSequence() {
    return lastFailedSequence < endSequence
        ? OptionalLong.empty()
        : OptionalLong.of(lastFailedSequence);
  }

  long getEndSequence() {
    return endSequence;
  }

  boolean mayBeDropped(EpochChain epochs) {
    return retryTerm != epochs.getLatestTerm() && exceedsKeptLog(epochs);
  }

  private boolean exceedsKeptLog(EpochChain epochs) {
    return term != epochs.getLatestTerm()
        && endIndex > CursorCheck.findKeptLogSize(epochs.copy(), term);
  }
}
