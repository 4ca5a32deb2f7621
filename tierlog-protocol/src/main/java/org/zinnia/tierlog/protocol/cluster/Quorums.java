package org.zinnia.tierlog.protocol.cluster;

/** Thresholds for a set of validators: the whole membership, or one committee. */
public final class Quorums {
  private Quorums() {}

  /** Returns f, the largest number of faulty validators that the set tolerates. */
  public static int getFaultTolerance(int size) {
    return (size - 1) / 3;
  }

  /** Returns a size at which any two subsets share more than f validators, for every set size. */
  public static int getQuorum(int size) {
    return Math.ceilDiv(2 * size, 3);
  }

  /** Returns how many matching replies a client needs from a committee: more than a third. */
  public static int getReplyThreshold(int size) {
    return size / 3 + 1;
  }
}
