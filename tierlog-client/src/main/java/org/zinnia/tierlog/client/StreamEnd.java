package org.zinnia.tierlog.client;

import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Where a client has last seen one of its streams end. A recovery plan can shorten the stream, and
 * no later instruction is ordered before the dropped ones. Not thread-safe.
 */
final class StreamEnd {
  private long endSequence;

  /** The log of {@link #term} holds every earlier sequence below this index. */
  private long endIndex;

  private long term;

  /**
   * Takes proof that the current log holds the sequences below {@code sequence}, below {@code
   * index}.
   */
  void recordEnd(long sequence, long index, EpochChain epochs) {
    if (sequence > endSequence || (sequence == endSequence && mayBeDropped(epochs))) {
      endSequence = sequence;
      endIndex = index;
      term = epochs.getLatestTerm();
    }
  }

  /** A caller that repeats the last instruction knows of the plan. */
  void onRetry(long sequence, EpochChain epochs) {
    if (sequence + 1 == endSequence && mayBeDropped(epochs)) {
      endIndex = 0;
    }
  }

  long getEndSequence() {
    return endSequence;
  }

  boolean mayBeDropped(EpochChain epochs) {
    return term != epochs.getLatestTerm()
        && endIndex > CursorCheck.findKeptLogSize(epochs.copy(), term);
  }
}
