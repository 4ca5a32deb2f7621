package org.zinnia.tierlog.consensus;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Notices a leader whose commits are frequent but slow, as pipelining allows. It times each
 * proposal from this validator's own vote, so its own queues, disk and missing data do not count.
 *
 * <p>One stall may be anyone's fault, so the leader is slow only if a later vote waits too long
 * again. When several leaders in a row are slow, the network is, and the tolerance grows.
 */
final class CommitTimer {
  /**
   * This many slow leaders in a row get no tolerance. Each further one gets eight times as much.
   */
  private static final int UNTOLERATED_LEADER_COUNT = 3;

  /** The longest tolerance, and the time without a slow commit that clears the count of leaders. */
  private static final int MAX_TOLERANCE_TIMEOUTS = 64;

  private static final long NONE = Long.MAX_VALUE;

  private final StepClock clock;
  private final int timeoutMs;
  private final int slowCommitMs;

  /** The votes of this view that await their commit. The pipeline depth bounds them. */
  private final Deque<SentVote> votes = new ArrayDeque<>();

  private long firstSlowCommitMs = NONE;
  private long lastSlowCommitMs;
  private int slowLeaderCount;

  private record SentVote(long height, long timeMs) {}

  CommitTimer(EngineConfig config, StepClock clock) {
    this.clock = clock;
    this.timeoutMs = config.baseTimeoutMs();
    this.slowCommitMs = config.getSlowCommitMs();
  }

  void onViewChange() {
    slowLeaderCount += firstSlowCommitMs == NONE ? 0 : 1;
    firstSlowCommitMs = NONE;
    votes.clear();
  }

  /** Reports a vote for a proposal that needs a commit. Heights ascend. */
  void onVote(long height) {
    votes.add(new SentVote(height, clock.getNowMs()));
  }

  void onCommit(long committedHeight) {
    long nowMs = clock.getNowMs();
    while (!votes.isEmpty() && votes.getFirst().height() <= committedHeight) {
      SentVote vote = votes.removeFirst();
      if (vote.timeMs() - lastSlowCommitMs > (long) MAX_TOLERANCE_TIMEOUTS * timeoutMs) {
        slowLeaderCount = 0;
      }
      if (!followsSlowCommit(vote)) {
        firstSlowCommitMs = NONE;
      }
      if (nowMs - vote.timeMs() >= slowCommitMs) {
        firstSlowCommitMs = Math.min(firstSlowCommitMs, nowMs);
        lastSlowCommitMs = nowMs;
      }
    }
  }

  /**
   * Returns whether the leader is slow, even if the pending commit may take {@code extensionMs}
   * longer.
   */
  boolean isLeaderSlow(long extensionMs) {
    SentVote vote = votes.peekFirst();
    return vote != null
        && vote.timeMs() - firstSlowCommitMs >= getToleranceMs()
        && followsSlowCommit(vote)
        && clock.isDue(vote.timeMs() + slowCommitMs + extensionMs);
  }

  private boolean followsSlowCommit(SentVote vote) {
    return vote.timeMs() - lastSlowCommitMs <= 2L * timeoutMs;
  }

  private long getToleranceMs() {
    if (slowLeaderCount < UNTOLERATED_LEADER_COUNT) {
      return 0;
    }
    return (long) timeoutMs
        * (slowLeaderCount == UNTOLERATED_LEADER_COUNT
            ? MAX_TOLERANCE_TIMEOUTS / 8
            : MAX_TOLERANCE_TIMEOUTS);
  }
}
