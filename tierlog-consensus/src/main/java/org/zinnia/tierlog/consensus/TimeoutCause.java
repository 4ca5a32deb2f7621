package org.zinnia.tierlog.consensus;

/** Why a validator sends a timeout vote. It is only logged, and affects no decision. */
public enum TimeoutCause {
  RESIGNATION("the leader has resigned"),
  MISBEHAVIOR("the leader has misbehaved"),
  SILENCE("the leader is disconnected or silent"),
  OVERDUE_WORK("work has passed its inclusion deadline"),
  LATE_COMMIT("a commit is late");

  private final String description;

  TimeoutCause(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
