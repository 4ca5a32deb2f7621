package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** The time limits of a leader change, at the current pace. No leader can raise that pace. */
record LeaderLimits(EngineConfig config, StepClock clock) {
  /** A longer round trip delays every keepalive alike, and so does not add to their age. */
  private static final int CONTINENTAL_ROUND_TRIP_MS = 160;

  private static final int KEEPALIVES_PER_TIMEOUT = 4;

  int getRoundTripMs() {
    return clock.applyPace(config.timing()).roundTripMs();
  }

  /** Returns the time that a leader has for each commit. */
  int getCommitTimeoutMs() {
    Timing timing = clock.applyPace(config.timing());
    return config.validators().getEngine().isTopLayer()
        ? timing.blockTimeoutMs()
        : timing.laneTimeoutMs();
  }

  /** Returns a new leader's time for its first commit. It first addresses every validator. */
  int getFirstCommitTimeoutMs() {
    return getCommitTimeoutMs() + 2 * config.getFanOutMs();
  }

  /** Returns the age at which the leader's newest message is late. */
  int getKeepaliveTimeoutMs() {
    // The round trip of replicas that share cores stands for their scheduling delays.
    int distanceMs =
        Parameters.isPackedInterval(config.proposalIntervalMs())
            ? 0
            : Math.max(0, config.roundTripMs() - CONTINENTAL_ROUND_TRIP_MS);
    return (config.baseTimeoutMs() - 4 * distanceMs) / 3
        + config.getFanOutMs() / 2
        + 2 * clock.getPaceMs();
  }

  int getKeepaliveIntervalMs() {
    return Math.ceilDiv(getKeepaliveTimeoutMs(), KEEPALIVES_PER_TIMEOUT);
  }
}
