package org.zinnia.tierlog.client.failover;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The candidates of a search for a replica. Several are probed at once and the first to answer
 * wins, so a dead or paused one costs no timeout. Successive rounds cover all replicas, best first.
 */
public final class ProbeRounds {
  private static final int PROBES_PER_ROUND = 3;
  private static final int PROBES_PER_WIDE_ROUND = 12;
  private static final long MIN_INTERVAL_MS = 200;
  private static final long MAX_INTERVAL_MS = 800;

  /**
   * If this many rounds fail, the whole log is probably down. Wide rounds of all clients would then
   * cost each starting replica a handshake for every member.
   */
  private static final int LAST_WIDE_ROUND = 3;

  private final ReplicaRanking ranking;
  private final long maxIntervalMs;
  private final BitSet probed = new BitSet();
  private long intervalMs;
  private boolean isWidening;
  private int roundCount;

  /** {@code timeoutMs} is the cluster's resend timeout. */
  public ProbeRounds(ReplicaRanking ranking, long timeoutMs) {
    this.maxIntervalMs = Math.max(MAX_INTERVAL_MS, timeoutMs * 2 / 5);
    this.ranking = ranking;
  }

  /** Returns the time from the latest round to the next. */
  public long getIntervalMs() {
    return Math.max(MIN_INTERVAL_MS, intervalMs);
  }

  /** Widens the second and third round, in case a whole region is down. */
  void widenRounds() {
    isWidening = true;
  }

  /**
   * A replica does not share a round with one of a higher priority, since it might answer first.
   */
  public List<Integer> startRound(IntPredicate isExcluded, long nowMs) {
    List<Integer> ranked =
        ranking.rankCandidates(nowMs).stream()
            .filter(replica -> !isExcluded.test(replica))
            .toList();
    if (ranked.stream().allMatch(probed::get)) {
      probed.clear();
    }
    List<Integer> remaining = ranked.stream().filter(replica -> !probed.get(replica)).toList();
    ReplicaRanking.Priority priority = ranking.getPriority(remaining.getFirst(), nowMs);
    intervalMs = Math.clamp(2 * intervalMs, MIN_INTERVAL_MS, maxIntervalMs);
    roundCount++;
    List<Integer> candidates =
        remaining.stream()
            .takeWhile(replica -> ranking.getPriority(replica, nowMs) == priority)
            .limit(
                (isWidening && roundCount > 1 && roundCount <= LAST_WIDE_ROUND)
                    ? PROBES_PER_WIDE_ROUND
                    : PROBES_PER_ROUND)
            .toList();
    candidates.forEach(probed::set);

    return candidates;
  }
}
