package org.zinnia.tierlog.consensus;

/** Why a validator sends a timeout vote. */
public enum TimeoutCause {
  RESIGNATION("the leader has resigned"),
  MISBEHAVIOR("the leader has misbehaved"),
  SILENCE("the leader is disconnected or silent"),
  SLOW_HOST("the leader's timers fire much later than this replica's"),
  OVERDUE_WORK("work has passed its inclusion deadline"),
  LATE_COMMIT("a commit is late");

  private final String description;

  TimeoutCause(String description) {
    this.description = description;
  }

  /** Returns whether the cause may also be an overload, or the absence of a quorum. */
  boolean isDeadline() {
    return this == OVERDUE_WORK || this == LATE_COMMIT;
  }

  public String getDescription() {
    return description;
  }
}
