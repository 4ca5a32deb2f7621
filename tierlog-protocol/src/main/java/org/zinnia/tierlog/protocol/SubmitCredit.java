package org.zinnia.tierlog.protocol;

/** The constants of a Submit call's flow control, which log.proto describes. */
public final class SubmitCredit {
  /** A call may send whenever less than this is unanswered, so a quiet client needs no grant. */
  public static final long MIN_WINDOW = 128 << 10;

  /** How far a call may exceed its credit limit for streams that have no unanswered bundle. */
  public static final long MAX_OVERDRAFT = 1 << 20;

  private static final int SIGNATURE_COST = 4096;

  private SubmitCredit() {}

  public static long computeCost(int bundleByteCount) {
    return (long) bundleByteCount + SIGNATURE_COST;
  }
}
