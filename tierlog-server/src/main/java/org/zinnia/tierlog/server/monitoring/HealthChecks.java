package org.zinnia.tierlog.server.monitoring;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.ReplicaStatus;

/** Decides liveness and readiness. Each check returns the cause of its failure, if it fails. */
public final class HealthChecks {
  /** Twice the longest commit gap that the protocol promises. An idle log commits too. */
  public static final long MAX_COMMIT_AGE_MS = 10_000;

  private static final long PROBE_TIMEOUT_MS = 5000;

  private HealthChecks() {}

  /** A replica that is still opening its store is live: a restart would only repeat that work. */
  static Optional<String> checkLiveness(@Nullable MonitoredReplica replica) {
    if (replica == null) {
      return Optional.empty();
    }
    return replica
        .probeProtocolThread()
        .orTimeout(PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenApply(_ -> Optional.<String>empty())
        .exceptionally(
            _ ->
                Optional.of("the protocol thread has not responded in " + PROBE_TIMEOUT_MS + " ms"))
        .join();
  }

  static Optional<String> checkReadiness(@Nullable MonitoredReplica replica, long wallClockMs) {
    if (replica == null) {
      return Optional.of("the store is not open");
    }
    ReplicaStatus status = replica.getStatus();
    if (!status.isActive()) {
      return Optional.of("recovering in tier 2 at height " + status.checkpoint().height());
    }
    if (!status.isLaneActive()) {
      return Optional.of("recovering in lane " + status.lane());
    }
    long ageMs = wallClockMs - status.checkpoint().timestampMs();
    return ageMs <= MAX_COMMIT_AGE_MS
        ? Optional.empty()
        : Optional.of(
            "the last committed block is %d ms old by this host's clock, expected at most %d"
                .formatted(ageMs, MAX_COMMIT_AGE_MS));
  }
}
