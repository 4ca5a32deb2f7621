package org.zinnia.tierlog.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells tier 2's leader that its own link has become slow. Another validator's vote normally
 * follows the leader's own after a constant delay, however slow all disks are. Only a queue at the
 * leader delays every vote.
 *
 * <p>Without hubs, each validator's delay is compared with its own minimum. The few that are near
 * the leader may all fail or lie, and the votes of the others are then first but not late. They
 * may also share the leader's processors, so the time in which those are busy does not count.
 */
final class UplinkMonitor {
  private static final long NEVER = Long.MAX_VALUE;

  private final EngineConfig config;
  private final StepClock clock;

  /** By height: when this leader voted for a proposal that may be uncertified. */
  private final NavigableMap<Long, Long> ownVoteTimesMs = new TreeMap<>();

  private final Map<Integer, Long> minDelaysMsByMember = new HashMap<>();
  private long answeredHeight;
  private long minDelayMs = NEVER;
  private long slowSinceMs = NEVER;
  private long lastBusyMs;
  private boolean isUplinkSlow;

  UplinkMonitor(EngineConfig config, StepClock clock) {
    this.config = config;
    this.clock = clock;
  }

  /** Reports a vote, which may be unverified, for an uncertified block. */
  void onVote(int member, long height) {
    long nowMs = clock.getNowMs();
    if (member == config.self()) {
      ownVoteTimesMs.putIfAbsent(height, nowMs);
      ownVoteTimesMs.headMap(height - EngineConfig.PIPELINE_DEPTH).clear();
      return;
    }
    long delayMs = nowMs - ownVoteTimesMs.getOrDefault(height, nowMs);
    minDelayMs = Math.min(minDelayMs, delayMs);
    long baselineMs =
        config.usesHubs() ? minDelayMs : minDelaysMsByMember.merge(member, delayMs, Math::min);
    if (!isLate(delayMs, baselineMs)) {
      slowSinceMs = NEVER;
    } else if (height > answeredHeight) {
      slowSinceMs = Math.min(slowSinceMs, nowMs - delayMs);
    }
    answeredHeight = Math.max(answeredHeight, height);
  }

  /** Returns whether, at some time in this view, all votes were late for a silence timeout. */
  boolean isUplinkSlow() {
    long nowMs = clock.getNowMs();
    if (!config.usesHubs() && clock.getQueueDelayUs() >= StepClock.BUSY_QUEUE_DELAY_US) {
      lastBusyMs = nowMs;
    }
    Map.Entry<Long, Long> unanswered = ownVoteTimesMs.higherEntry(answeredHeight);
    if (unanswered != null) {
      long unansweredSinceMs = unanswered.getValue();
      long startMs = Math.max(lastBusyMs, Math.min(slowSinceMs, unansweredSinceMs));
      isUplinkSlow |=
          isLate(nowMs - unansweredSinceMs, minDelayMs)
              && nowMs - startMs >= config.getSilenceTimeoutMs();
    }
    return isUplinkSlow;
  }

  /** Only a change within the view counts, so a slow network replaces no series of leaders. */
  private boolean isLate(long delayMs, long baselineMs) {
    return delayMs - baselineMs > config.roundTripMs() / 3;
  }
}
