package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Chooses the next cutoff of the {@link DatedKeys}. Any cutoff is safe, because the keys below it
 * are refused. One that is too high refuses new keys too and cannot be lowered, so it follows the
 * slowest of three clocks: the log's, the host's and that of a stored key.
 */
record CutoffPolicy(Duration retention) {
  /** Bounds how often an advancing time orders a cutoff record. */
  private static final int STEPS_PER_RETENTION = 16;

  /** Returns empty unless {@code table} has a dated key that is older than the retention. */
  OptionalLong findNextCutoffMs(LogAccess log, KeyTable table) {
    long nowMs = Math.min(log.getCertifiedTimeMs(), log.getHostTimeMs());
    long stepMs = Math.max(1, retention.toMillis() / STEPS_PER_RETENTION);
    long horizonMs = nowMs - Math.floorMod(nowMs, stepMs) - retention.toMillis();
    return table.findLatestKeyTimeMs(horizonMs).stream().map(timeMs -> timeMs + 1).findAny();
  }
}
