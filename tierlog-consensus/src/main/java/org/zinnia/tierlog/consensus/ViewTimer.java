package org.zinnia.tierlog.consensus;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides when the leader of a round is late with a commit.
 *
 * <p>The leader has one timeout for each commit, counted from the previous commit or from this
 * validator's oldest uncommitted vote, whichever is earlier. A slow network looks like a series of
 * slow leaders, so the time for a round's first commit grows while rounds keep failing.
 */
final class ViewTimer {
  /** Liars lead several rounds in a row by chance, so this many failed rounds cause no backoff. */
  private static final int FREE_ROUND_COUNT = 4;

  private static final int MAX_BACKOFF_FACTOR = 8;

  /** A slow network delays messages but does not stop them, so silence needs less backoff. */
  private static final int MAX_SILENCE_FACTOR = 4;

  /** After this many base timeouts of timely commits, earlier failures are forgotten. */
  static final int STABLE_TIMEOUT_COUNT = 4;

  /**
   * A view certificate, a first commit and the commit of overdue work take about eight signatures
   * in series. Each waits for the running sync and for its own.
   */
  private static final int SYNCS_PER_TIMEOUT = 16;

  /** For this many base timeouts, a restarted process runs cold code and drains a backlog. */
  private static final int COLD_TIMEOUT_COUNT = 8;

  private static final int COLD_TIMEOUT_FACTOR = 3;

  /**
   * A round without progress for this many base timeouts has lacked a quorum. Its successor shares
   * the replicas with reconnections and a backlog, and so gets a cold process's time to commit.
   */
  private static final int OUTAGE_TIMEOUT_COUNT = 4;

  private static final long NEVER = Long.MAX_VALUE;

  private final LeaderLimits limits;
  private final StepClock clock;

  /** The votes of this view that await their commit, oldest first. */
  private final Deque<SentVote> votes = new ArrayDeque<>();

  private int failedRoundCount;
  private long coldUntilMs = Long.MIN_VALUE;
  private long earliestExpiryMs;
  private long deliveredHeight;
  private long lastProgressMs;
  private long timelySinceMs;
  private long workOverdueSinceMs = NEVER;
  private boolean hasLeaderReportedLateness;

  private record SentVote(long height, long timeMs) {}

  ViewTimer(LeaderLimits limits) {
    this.limits = limits;
    this.clock = limits.clock();
    restartRound();
  }

  /** Lengthens the timeouts for a while. That matters only if a quorum needs cold validators. */
  void onRestart() {
    coldUntilMs = clock.getNowMs() + (long) COLD_TIMEOUT_COUNT * limits.getCommitTimeoutMs();
  }

  /** Rounds advance only by quorum, so the backoff does not grow while a quorum is absent. */
  void onNewRound() {
    failedRoundCount = Math.min(failedRoundCount + 1, FREE_ROUND_COUNT + MAX_BACKOFF_FACTOR - 1);
    boolean endsOutage =
        clock.getNowMs() - lastProgressMs
            >= (long) OUTAGE_TIMEOUT_COUNT * limits.getCommitTimeoutMs();
    restartRound();
    if (endsOutage) {
      deferFirstCommit((COLD_TIMEOUT_FACTOR - 1L) * limits.getCommitTimeoutMs());
    }
  }

  private void restartRound() {
    lastProgressMs = clock.getNowMs();
    timelySinceMs = lastProgressMs;
    earliestExpiryMs =
        lastProgressMs + (long) getBackoffFactor() * limits.getFirstCommitTimeoutMs();
    onNewView();
  }

  void onNewView() {
    votes.clear();
    deliveredHeight = 0;
    hasLeaderReportedLateness = false;
  }

  /** Gives the leader {@code delayMs} more for its first commit, from now on. */
  void deferFirstCommit(long delayMs) {
    earliestExpiryMs =
        Math.max(earliestExpiryMs, clock.getNowMs() + delayMs + limits.getFirstCommitTimeoutMs());
  }

  void onKeepalive(boolean isLate) {
    hasLeaderReportedLateness = isLate;
  }

  /** Reports another validator's vote, which may be unverified, to this validator as the leader. */
  void onPeerVote(long height) {
    deliveredHeight = Math.max(deliveredHeight, height);
  }

  /**
   * Returns whether no other validator has followed a vote of this leader in time. One is enough,
   * so neither a faulty third nor slow disks cause that, but a queue on the leader's link does.
   */
  boolean isDeliveryLate() {
    for (SentVote vote : votes) {
      if (vote.height() > deliveredHeight) {
        return clock.isDue(
            vote.timeMs() + limits.getRoundTripMs() + 3L * limits.getKeepaliveIntervalMs());
      }
    }
    return false;
  }

  /** Reports a vote for a proposal that needs a commit. Heights ascend. */
  void onVote(long height) {
    if (votes.size() < 2 * EngineConfig.PIPELINE_DEPTH) {
      votes.add(new SentVote(height, clock.getNowMs()));
    }
  }

  /** Reports a commit, the round's first certificate, or a leader with nothing to commit. */
  void onProgress(long committedHeight) {
    votes.removeIf(vote -> vote.height() <= committedHeight);
    lastProgressMs = clock.getNowMs();
    hasLeaderReportedLateness = false;
    if (lastProgressMs - timelySinceMs
        >= (long) STABLE_TIMEOUT_COUNT * limits.getCommitTimeoutMs()) {
      failedRoundCount = 0;
      earliestExpiryMs = lastProgressMs;
    }
  }

  /** Returns the factor by which failed rounds and cold code lengthen the keepalive timeout. */
  int getSilenceFactor() {
    return Math.clamp(getBackoffFactor(), getColdFactor(), MAX_SILENCE_FACTOR);
  }

  /**
   * Returns whether the leader is late with a commit, or with the host's work.
   *
   * @param syncMs the duration of this validator's syncs. The leader may be waiting for them: a
   *     quorum that needs this validator's timeout vote needs its votes too.
   */
  boolean pollLateness(boolean isWorkOverdue, long syncMs) {
    long nowMs = clock.getNowMs();
    workOverdueSinceMs =
        isWorkOverdue || hasLeaderReportedLateness ? Math.min(workOverdueSinceMs, nowMs) : NEVER;
    long startMs = Math.min(lastProgressMs, votes.isEmpty() ? NEVER : votes.getFirst().timeMs());
    long dueMs = Math.min(startMs + limits.getCommitTimeoutMs(), workOverdueSinceMs);
    long ownDelayMs =
        Math.max((long) getColdFactor() * limits.getCommitTimeoutMs(), SYNCS_PER_TIMEOUT * syncMs)
            - limits.getCommitTimeoutMs();
    if (!clock.isDue(dueMs + ownDelayMs)) {
      return false;
    }
    timelySinceMs = nowMs;
    return clock.isDue(earliestExpiryMs + ownDelayMs);
  }

  private int getColdFactor() {
    return clock.isDue(coldUntilMs) ? 1 : COLD_TIMEOUT_FACTOR;
  }

  private int getBackoffFactor() {
    return Math.max(1, failedRoundCount - FREE_ROUND_COUNT + 1);
  }
}
