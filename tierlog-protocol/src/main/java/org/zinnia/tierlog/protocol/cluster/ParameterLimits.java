package org.zinnia.tierlog.protocol.cluster;

import org.zinnia.tierlog.protocol.Checks;

/**
 * The times within which a cluster commits and its clients connect, so that a later record can
 * correct a mistaken one. {@link Parameters} itself accepts more, because earlier releases did and
 * their logs must decode.
 */
final class ParameterLimits {
  static final int MIN_ROUND_TRIP_MS = 100;
  static final int MIN_TIMEOUT_MS = 700;
  private static final int MIN_RESEND_TIMEOUT_MS = 1000;
  private static final int MIN_INTERVAL_MS = 10;

  /** A replica is healthy only if it commits every 10 s, so this bounds an idle log's too. */
  static final int MAX_INTERVAL_MS = 6000;

  private static final int MAX_ROUND_TRIP_MS = 10_000;
  private static final int MAX_TIMEOUT_MS = 60_000;
  private static final int MAX_RESEND_TIMEOUT_MS = 120_000;

  private interface RangeFunction {
    int applyRange(String name, int value, int min, int max);
  }

  private ParameterLimits() {}

  /**
   * Checks every time.
   *
   * @throws IllegalArgumentException if one is outside its limits
   */
  static void checkLimits(Parameters parameters) {
    var _ =
        applyLimits(
            parameters,
            (name, value, min, max) -> {
              Checks.checkRange(name, value, min, max);
              return value;
            });
  }

  /** Replaces each time that is outside its limits by the nearest limit. */
  static Parameters clampToLimits(Parameters parameters) {
    return applyLimits(parameters, (_, value, min, max) -> Math.clamp(value, min, max));
  }

  /** Returns the time that a receipt may take without any fault. */
  static int computeMinResendTimeoutMs(int roundTripMs, int laneIntervalMs, int blockIntervalMs) {
    return Math.max(
        MIN_RESEND_TIMEOUT_MS, 5 * roundTripMs + 2 * (laneIntervalMs + blockIntervalMs));
  }

  private static Parameters applyLimits(Parameters values, RangeFunction range) {
    int roundTripMs =
        range.applyRange(
            "round_trip_ms", values.roundTripMs(), MIN_ROUND_TRIP_MS, MAX_ROUND_TRIP_MS);
    int laneIntervalMs =
        range.applyRange(
            "lane_interval_ms", values.laneIntervalMs(), MIN_INTERVAL_MS, MAX_INTERVAL_MS);
    int blockIntervalMs =
        range.applyRange(
            "block_interval_ms", values.blockIntervalMs(), MIN_INTERVAL_MS, MAX_INTERVAL_MS);
    return new Parameters(
        roundTripMs,
        laneIntervalMs,
        blockIntervalMs,
        range.applyRange(
            "lane_timeout_ms",
            values.laneTimeoutMs(),
            Math.max(MIN_TIMEOUT_MS, 4 * roundTripMs + laneIntervalMs),
            MAX_TIMEOUT_MS),
        range.applyRange(
            "block_timeout_ms",
            values.blockTimeoutMs(),
            Math.max(MIN_TIMEOUT_MS, 4 * roundTripMs + blockIntervalMs),
            MAX_TIMEOUT_MS),
        range.applyRange(
            "resend_timeout_ms",
            values.resendTimeoutMs(),
            computeMinResendTimeoutMs(roundTripMs, laneIntervalMs, blockIntervalMs),
            MAX_RESEND_TIMEOUT_MS),
        range.applyRange("bundle_linger_ms", values.bundleLingerMs(), 0, MAX_INTERVAL_MS),
        values.laneWindowBytes(),
        values.epochDurationMs(),
        values.leaderRegion(),
        values.retentionS());
  }
}
