package org.zinnia.tierlog.consensus;

/** Remembers that a quorum has replaced this validator as its leader while it was committing. */
final class LeaderChangeHistory {
  /** If a leader is replaced later than this after its last commit, the cause is an outage. */
  private static final int MAX_DELAY_TIMEOUTS = 3;

  private static final int RETENTION_TIMEOUTS = 32;

  private final long timeoutMs;
  private final Deadline ledCommitExpiry;
  private final Deadline depositionExpiry;

  LeaderChangeHistory(int timeoutMs, StepClock clock) {
    this.timeoutMs = timeoutMs;
    this.ledCommitExpiry = new Deadline(clock);
    this.depositionExpiry = new Deadline(clock);
  }

  /** Reports a commit while this validator leads. */
  void onLedCommit() {
    ledCommitExpiry.restart(MAX_DELAY_TIMEOUTS * timeoutMs);
  }

  void onNewRound() {
    if (!ledCommitExpiry.hasExpired()) {
      depositionExpiry.restart(RETENTION_TIMEOUTS * timeoutMs);
    }
  }

  boolean isRecentlyDeposed() {
    return !depositionExpiry.hasExpired();
  }
}
