package org.zinnia.tierlog.consensus;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells a leader of many validators that its own link has become slow. The first vote of another
 * validator normally follows its own at once, whatever a third of them does, and however slow all
 * disks are. Only a queue at the leader delays every vote.
 */
final class UplinkMonitor {
  private static final long NEVER = Long.MAX_VALUE;

  private final EngineConfig config;
  private final StepClock clock;

  /** By height: when this leader voted for a proposal that has no other vote yet. */
  private final NavigableMap<Long, Long> ownVoteTimesMs = new TreeMap<>();

  private long answeredHeight;
  private long minDelayMs = NEVER;
  private long slowSinceMs = NEVER;
  private boolean isUplinkSlow;

  UplinkMonitor(EngineConfig config, StepClock clock) {
    this.config = config;
    this.clock = clock;
  }

  /** Reports a vote, which may be unverified, for an uncertified proposal. */
  void onVote(int member, long height) {
    if (height <= answeredHeight) {
      return;
    }
    long nowMs = clock.getNowMs();
    if (member == config.self()) {
      ownVoteTimesMs.putIfAbsent(height, nowMs);
      return;
    }
    long delayMs = nowMs - ownVoteTimesMs.getOrDefault(height, nowMs);
    ownVoteTimesMs.headMap(height, true).clear();
    answeredHeight = height;
    minDelayMs = Math.min(minDelayMs, delayMs);
    slowSinceMs = isLate(delayMs) ? Math.min(slowSinceMs, nowMs - delayMs) : NEVER;
  }

  /** Returns whether, at some time in this view, all votes were late for a silence timeout. */
  boolean isUplinkSlow() {
    if (config.usesHubs() && !ownVoteTimesMs.isEmpty()) {
      long nowMs = clock.getNowMs();
      long unansweredSinceMs = ownVoteTimesMs.firstEntry().getValue();
      isUplinkSlow |=
          isLate(nowMs - unansweredSinceMs)
              && nowMs - Math.min(slowSinceMs, unansweredSinceMs) >= config.getSilenceTimeoutMs();
    }
    return isUplinkSlow;
  }

  /** Only a change within the view counts, so a slow network replaces no series of leaders. */
  private boolean isLate(long delayMs) {
    return delayMs - minDelayMs > config.roundTripMs() / 3;
  }
}
