package org.zinnia.tierlog.mempool.entry;

/** Whether late receipts have a cause that another entry replica would not remove. */
public enum LogCondition {
  NORMAL,
  /** The leaders of half the lanes report a queue. */
  OVERLOADED,
  /** Tier 2 does not commit, or has only just resumed. */
  STALLED
}
