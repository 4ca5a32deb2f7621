package org.zinnia.tierlog.client;

import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The sequences of one stream that a client has given an empty instruction, and is not sending. No
 * caller repeats them if a recovery plan or a retired key leaves them unordered. Not thread-safe.
 */
final class EmptySequences {
  /** The lowest are forgotten, since a plan drops the end of a stream. */
  private static final int MAX_COUNT = 1 << 14;

  private final NavigableSet<Long> sequences = new TreeSet<>();

  void addSequence(long sequence) {
    sequences.add(sequence);
    if (sequences.size() > MAX_COUNT) {
      sequences.pollFirst();
    }
  }

  /**
   * Removes {@code sequence} and its consecutive neighbours in one direction, and returns the last
   * of those, or else {@code sequence}.
   *
   * @param step 1 or -1
   */
  long removeRun(long sequence, int step) {
    sequences.remove(sequence);
    long last = sequence;
    while (sequences.remove(last + step)) {
      last += step;
    }
    return last;
  }
}
