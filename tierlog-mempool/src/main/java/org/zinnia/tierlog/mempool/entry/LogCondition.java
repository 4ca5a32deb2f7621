package org.zinnia.tierlog.mempool.entry;

/** Whether late receipts have a cause that another entry replica would not remove. */
public enum LogCondition {
  NORMAL,
  /** Lane leaders throttle a member at this replica, or batches wait long for their order. */
  OVERLOADED,
  /** Tier 2 does not commit, or has only just resumed. */
  STALLED
}
