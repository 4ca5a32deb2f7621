package org.zinnia.tierlog.core.ordering;

import java.util.List;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Tells tier 2's leader what this replica holds: with each vote, or alone once a change has waited
 * an interval.
 */
final class StatusReporter {
  private final ReplicaContext context;
  private final Epoch epoch;
  private final List<Lane> lanes;
  private final ExecutedStates executedStates;
  private final Deadline nextReport;
  private List<LaneStatus> reportedLanes = List.of();
  private int reportedLeader = -1;

  StatusReporter(
      ReplicaContext context, Epoch epoch, List<Lane> lanes, ExecutedStates executedStates) {
    this.context = context;
    this.epoch = epoch;
    this.lanes = lanes;
    this.executedStates = executedStates;
    this.nextReport = context.createDeadline();
  }

  /**
   * Sends a status in the same flush as a vote. The next vote is given a little slack to carry the
   * next one.
   */
  void reportWithVote(int leader) {
    report(leader, getLaneStatuses(), getPauseMs(epoch.getParameters().blockIntervalMs() * 5 / 4));
  }

  void poll(int leader) {
    if (leader != reportedLeader || nextReport.hasExpired()) {
      List<LaneStatus> statuses = getLaneStatuses();
      if (leader != reportedLeader || !statuses.equals(reportedLanes)) {
        report(leader, statuses, getPauseMs(epoch.getParameters().blockIntervalMs()));
      }
    }
  }

  /**
   * Votes are cast in the first two round trips of an interval. In a longer one, the next block
   * would otherwise be cut from statuses that are most of an interval old.
   */
  private int getPauseMs(int shortIntervalPauseMs) {
    Parameters parameters = epoch.getParameters();
    return parameters.blockIntervalMs() > 2 * parameters.roundTripMs()
        ? parameters.roundTripMs()
        : shortIntervalPauseMs + Parameters.computeFanOutMs(epoch.getValidators().getSize());
  }

  private List<LaneStatus> getLaneStatuses() {
    return lanes.stream().map(Lane::getStatus).toList();
  }

  private void report(int leader, List<LaneStatus> statuses, int pauseMs) {
    reportedLeader = leader;
    reportedLanes = statuses;
    nextReport.restart(pauseMs);
    context
        .outbox()
        .send(
            leader,
            new PeerMessage.Status(
                epoch.getValidators().getEngine(), executedStates.getExecutedHeight(), statuses));
  }
}
