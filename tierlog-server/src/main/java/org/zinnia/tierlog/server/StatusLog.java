package org.zinnia.tierlog.server;

import java.lang.System.Logger;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.runtime.LogEvent;

/** Logs one event for each change of a replica's state that an operator cares about. */
final class StatusLog {
  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());

  private StatusLog() {}

  static void logChanges(ReplicaStatus before, ReplicaStatus after) {
    int lane = after.lane();
    long height = after.checkpoint().height();
    if (after.epoch() != before.epoch()) {
      logEvent(
          "epoch",
          "entered epoch "
              + after.epoch()
              + (after.isActive() ? " in the committee of lane " + lane : ""),
          Map.of("epoch", after.epoch(), "lane", lane));
    }
    if (!after.topLayerView().equals(before.topLayerView())) {
      logEvent(
          "top_layer_view",
          "tier 2 entered view "
              + after.topLayerView()
              + ", led by member "
              + after.topLayerLeader(),
          Map.of("round", after.topLayerView().getRoundInTerm(), "leader", after.topLayerLeader()));
    }
    if (getLaneLeader(after) != getLaneLeader(before)) {
      logEvent(
          "lane_leader",
          "lane " + lane + " is led by member " + getLaneLeader(after),
          Map.of("lane", lane, "leader", getLaneLeader(after)));
    }
    for (int suspended : after.suspendedLanes()) {
      if (!before.suspendedLanes().contains(suspended)) {
        logEvent(
            "lane_suspended",
            "lane " + suspended + " is suspended for the rest of the epoch",
            Map.of("lane", suspended));
      }
    }
    findHistoryEvent(before, after).ifPresent(event -> event.log(LOGGER));
    if (after.lifecycle() == ReplicaLifecycle.LEARNER
        && before.lifecycle() != ReplicaLifecycle.LEARNER) {
      logEvent(
          "learner",
          "following the log as a learner at height " + height,
          Map.of("height", height));
    }
    ReplicaStatus.Feed feed = after.feed();
    if (feed != null && (before.feed() == null || before.feed().source() != feed.source())) {
      logEvent(
          "feed_source",
          "following the log from " + NodeIds.formatNode(feed.source()),
          Map.of("source", feed.source()));
    }
    if (after.isObserver() != before.isObserver()) {
      logEvent(
          "site_switch",
          "this site is its member's "
              + (after.isObserver() ? "standby" : "voter")
              + " at height "
              + height,
          Map.of("standby", after.isObserver(), "height", height));
    }
    if (after.isActive() != before.isActive() && !after.isObserver()) {
      logEvent(
          "top_layer_recovery",
          describeRecovery(after.isActive()) + " in tier 2 at height " + height,
          Map.of("active", after.isActive(), "height", height));
    }
    if (after.isLaneActive() != before.isLaneActive() && !after.isObserver()) {
      logEvent(
          "lane_recovery",
          describeRecovery(after.isLaneActive()) + " in lane " + lane,
          Map.of("active", after.isLaneActive(), "lane", lane));
    }
    logFaultChange("disk", before.diskFault(), after.diskFault());
    logFaultChange("execution", before.executionFault(), after.executionFault());
    logFaultChange("clock", before.clockFault(), after.clockFault());
  }

  static void logTimeoutVote(EngineId engine, long round, String cause) {
    String chain = engine.isTopLayer() ? "tier 2" : "lane " + engine.lane();
    long roundInTerm = new View(round, 0).getRoundInTerm();
    logEvent(
        "timeout_vote",
        "timeout vote in round " + roundInTerm + " of " + chain + ": " + cause,
        Map.of("chain", chain, "round", roundInTerm, "cause", cause));
  }

  static Optional<LogEvent> findHistoryEvent(ReplicaStatus before, ReplicaStatus after) {
    long height = after.checkpoint().height();
    long missingCount = after.missingBlockCount();
    if (after.installedSnapshotCount() > before.installedSnapshotCount()) {
      return Optional.of(
          new LogEvent(
              "snapshot_installed",
              "installed a snapshot and reached height "
                  + height
                  + ", with "
                  + missingCount
                  + " blocks to backfill",
              Map.of("height", height, "missing_blocks", missingCount)));
    }
    if (missingCount > before.missingBlockCount()) {
      return Optional.of(
          new LogEvent(
              "history_lost",
              missingCount + " blocks are missing after damage",
              Map.of("missing_blocks", missingCount)));
    }
    return missingCount == 0 && before.missingBlockCount() > 0
        ? Optional.of(new LogEvent("backfill_complete", "backfill is complete", Map.of()))
        : Optional.empty();
  }

  private static void logFaultChange(
      String component, @Nullable String before, @Nullable String after) {
    if (before == null && after != null) {
      LOGGER.log(Logger.Level.WARNING, "not voting: " + after);
    } else if (before != null && after == null) {
      logEvent(component + "_fault_ended", "the " + component + " fault has ended", Map.of());
    }
  }

  private static int getLaneLeader(ReplicaStatus status) {
    return status.laneLeaders().get(status.lane());
  }

  private static String describeRecovery(boolean isActive) {
    return isActive ? "recovered" : "recovering";
  }

  private static void logEvent(String name, String message, Map<String, Object> fields) {
    new LogEvent(name, message, fields).log(LOGGER);
  }
}
