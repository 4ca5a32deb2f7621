package org.zinnia.tierlog.consensus;

/**
 * Whether a process may sign in one engine, and on what grounds. Tier 2's stage carries over to
 * both engines of the next epoch, except an assumption to a lane before its plan's term. See
 * docs/reference/recovery.md.
 */
public enum RecoveryStage {
  /** Its disk matches the mark, but may have been rolled back with it. It signs nothing binding. */
  WAITING,

  /** Its disk is known to be empty or old. It signs nothing binding. */
  STALE,

  /**
   * The engine was stalled, so it signs from its disk and from the highest state of a roll call. A
   * disk that lacks an epoch's boundary also shows that nothing was signed in the next epoch.
   */
  RESUMED_FROM_DISK,

  /**
   * Its disk is stale, but it assumes that nothing was committed above some certificate, and so
   * nothing in the next epoch, which may start before the nonce commits.
   */
  CERTIFICATE_ASSUMED,

  /** Its nonce has committed, so no earlier process has signed, or will sign, anything later. */
  NONCE_COMMITTED,

  /** A later process has taken the member over. This one signs and requests nothing more. */
  FENCED;

  /** Returns whether the stored safety state is taken to cover every signature of the member. */
  public boolean isDiskTrusted() {
    return this == WAITING || isRecovered();
  }

  /** Returns whether the process votes, leads and serves without restriction. */
  public boolean isRecovered() {
    return this == RESUMED_FROM_DISK || this == NONCE_COMMITTED;
  }

  /** Returns whether the process still needs a reason to sign. */
  boolean isStarting() {
    return this == WAITING || this == STALE;
  }

  boolean canChangeTo(RecoveryStage next) {
    return switch (next) {
      case WAITING -> false;
      case STALE -> isDiskTrusted();
      case RESUMED_FROM_DISK -> this == WAITING;
      case CERTIFICATE_ASSUMED -> this == STALE;
      case NONCE_COMMITTED, FENCED -> this != next && this != FENCED;
    };
  }
}
