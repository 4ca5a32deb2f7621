package org.zinnia.tierlog.core.ordering;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Tells tier 2's leader what this replica holds: with each vote, or alone once a change has waited
 * an interval.
 */
final class StatusReporter {

  private final Epoch epoch;
  private final List<Lane> lanes;
  private final ExecutedStates executedStates;
  private final Deadline nextReport;
  private List<LaneStatus> reportedLanes = List.of();
  private @Nullable View reportedView;

  StatusReporter(
      ReplicaContext context, Epoch epoch, List<Lane> lanes, ExecutedStates executedStates) {

    this.epoch = epoch;
    this.lanes = lanes;
    this.executedStates = executedStates;
    this.nextReport = context.createDeadline();
  }

  /**
   * Sends a status in the same flush as a vote. The next vote is given a little slack to carry the
   * next one.
   */
  void reportWithVote(LeaderLink link) {
    report(link, getLaneStatuses(), epoch.getParameters().blockIntervalMs() * 5 / 4);
  }

  void poll(LeaderLink link) {
    boolean isNewView = !link.getView().equals(reportedView);
    if (isNewView || nextReport.hasExpired()) {
      List<LaneStatus> statuses = getLaneStatuses();
      if (isNewView || !statuses.equals(reportedLanes)) {
        report(link, statuses, epoch.getParameters().blockIntervalMs());
      }
    }
  }

  /**
   * Votes are cast in the first two round trips of an interval. In a longer one, the next block
   * would otherwise be cut from statuses that are most of an interval old.
   */
  private int getPauseMs(LeaderLink link, int shortIntervalPauseMs) {
    Parameters parameters = epoch.getParameters();
    if (parameters.blockIntervalMs() > 2 * parameters.roundTripMs()) {
      return parameters.roundTripMs();
    }
    return shortIntervalPauseMs
        + (link.isDirect() ? Parameters.computeFanOutMs(epoch.getValidators().getSize()) : 0);
  }

  private List<LaneStatus> getLaneStatuses() {
    return lanes.stream().map(Lane::getStatus).toList();
  }

  private void report(LeaderLink link, List<LaneStatus> statuses, int shortIntervalPauseMs) {
    reportedView = link.getView();
    reportedLanes = statuses;
    nextReport.restart(getPauseMs(link, shortIntervalPauseMs));
    link.sendAnswer(
        new PeerMessage.Status(
            epoch.getValidators().getEngine(), executedStates.getExecutedHeight(), statuses));
  }
}
