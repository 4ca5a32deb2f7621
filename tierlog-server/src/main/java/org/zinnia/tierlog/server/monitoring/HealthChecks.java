package org.zinnia.tierlog.server.monitoring;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.runtime.BootClock;

/**
 * Decides liveness, service and readiness. Each check returns the cause of its failure, if it
 * fails.
 */
public final class HealthChecks {
  /** Twice the longest commit gap that the protocol promises. An idle log commits too. */
  public static final long MAX_COMMIT_AGE_MS = 10_000;

  private static final long PROBE_TIMEOUT_MS = 5000;

  private HealthChecks() {}

  /** Returns the host's monotonic time, which a step of the wall clock does not change. */
  public static long getMonotonicMs() {
    return BootClock.getTimeMs();
  }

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

  /** A ready replica serves and is a whole copy of the log, so that another one may be wiped. */
  static Optional<String> checkReadiness(@Nullable MonitoredReplica replica, long monotonicMs) {
    return checkReadiness(replica, monotonicMs, /* needsHistory= */ true);
  }

  private static Optional<String> checkReadiness(
      @Nullable MonitoredReplica replica, long monotonicMs, boolean needsHistory) {
    Optional<String> failure = checkService(replica, monotonicMs);
    if (replica == null || failure.isPresent()) {
      return failure;
    }
    ReplicaStatus status = replica.getStatus();
    return replica
        .findApplicationFault()
        .or(() -> checkHistory(replica, status).filter(_ -> needsHistory))
        .or(() -> checkDiskLatency(status))
        .or(() -> checkUnsavedInstructions(status));
  }

  /**
   * Like {@link #checkReadiness}, but as of a block that is newer than the request. A status alone
   * may be that of a paused process whose member has moved on to another.
   *
   * @param needsHistory false if the other replica is only stopped, and keeps its disk
   */
  static Optional<String> confirmReadiness(
      @Nullable MonitoredReplica replica, boolean needsHistory) {
    Optional<String> failure = checkReadiness(replica, getMonotonicMs(), needsHistory);
    if (replica == null || failure.isPresent()) {
      return failure;
    }
    long timeoutMs = computeCommitTimeoutMs(replica.getParameters());
    try {
      if (!replica.commitFreshNonce(Duration.ofMillis(timeoutMs))) {
        return Optional.of(
            "no block has been committed within " + timeoutMs + " ms of this request");
      }
      // The others commit that block without this replica's disk.
      replica.probeDisk().get(PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      return Optional.of("slow disk: a sync has not ended within " + PROBE_TIMEOUT_MS + " ms");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.of("the check was interrupted");
    }
    return checkReadiness(replica, getMonotonicMs(), needsHistory);
  }

  /** A nonce may wait for the round in flight, and each takes up to two blocks. */
  static long computeCommitTimeoutMs(Parameters parameters) {
    return Math.max(
        PROBE_TIMEOUT_MS, 4L * (parameters.blockIntervalMs() + parameters.roundTripMs()));
  }

  private static Optional<String> checkDiskLatency(ReplicaStatus status) {
    return status.isDiskSlow()
        ? Optional.of("slow disk: a quorum that needed this replica would wait for its syncs")
        : Optional.empty();
  }

  /** Tier 2 goes on committing empty blocks while no lane serves a member. */
  private static Optional<String> checkUnsavedInstructions(ReplicaStatus status) {
    return status.isActive() && status.load().isStalled()
        ? Optional.of(
            "instructions that this replica has admitted are unsaved after %d ms"
                .formatted(status.load().unsavedMs()))
        : Optional.empty();
  }

  /** The list of members that may have more says nothing about a failed archive's blocks. */
  private static Optional<String> checkHistory(MonitoredReplica replica, ReplicaStatus status) {
    return replica.findArchiveFailure().or(() -> checkBackfill(status));
  }

  private static Optional<String> checkBackfill(ReplicaStatus status) {
    return status.missingBlockCount() > 0
        ? Optional.of(
            "backfilling: %d blocks of the history are missing; %s"
                .formatted(
                    status.missingBlockCount(),
                    status.possibleSources().isEmpty()
                        ? "no member has more of them"
                        : "members " + status.possibleSources() + " may have more of them"))
        : Optional.empty();
  }

  /** A serving replica votes and answers clients, although it may lack old history. */
  static Optional<String> checkService(@Nullable MonitoredReplica replica, long monotonicMs) {
    if (replica == null) {
      return Optional.of("the store is not open");
    }
    ReplicaStatus status = replica.getStatus();
    if (status.findFault().isPresent()) {
      return status.findFault();
    }
    if (status.isObserver()) {
      return status.isServing()
          ? checkCommitAge(status, monotonicMs)
          : Optional.of("catching up at height " + status.checkpoint().height());
    }
    if (status.lifecycle() == ReplicaLifecycle.LEARNER) {
      return Optional.of(
          "a learner at height "
              + status.checkpoint().height()
              + ", which awaits its promotion"
              + checkDiskLatency(status).map(cause -> "; " + cause).orElse(""));
    }
    if (!status.isActive()) {
      return Optional.of(
          "recovering in tier 2 at height "
              + status.checkpoint().height()
              + (status.checkpoint().height() == 0 && status.missingBlockCount() == 0
                  ? "; a new cluster waits for all its founders, and a lost disk must not be formatted"
                  : "")
              + checkHistory(replica, status).map(history -> "; " + history).orElse(""));
    }
    if (!status.isLaneActive()) {
      return Optional.of("recovering in lane " + status.lane());
    }
    return checkCommitAge(status, monotonicMs);
  }

  private static Optional<String> checkCommitAge(ReplicaStatus status, long monotonicMs) {
    // The block's own timestamp is from the leader's clock, which may be minutes off.
    return status.caughtUpAtMs() >= monotonicMs - MAX_COMMIT_AGE_MS
        ? Optional.empty()
        : Optional.of(
            "no recent block has been committed for over %d ms, at height %d"
                .formatted(MAX_COMMIT_AGE_MS, status.checkpoint().height()));
  }
}
