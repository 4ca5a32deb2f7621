package org.zinnia.tierlog.ordering.block;
import org.zinnia.tierlog.consensus.message.EngineMessage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.dissemination.lane.Lane;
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
  private OrderingMessage.@Nullable Status reported;
  private @Nullable View reportedView;
  private boolean isRepeatRequested;

  StatusReporter(StepClock clock, Epoch epoch, List<Lane> lanes, ExecutedStates executedStates) {
    this.epoch = epoch;
    this.lanes = lanes;
    this.executedStates = executedStates;
    this.nextReport = new Deadline(clock);
  }

  /**
   * Has the last status repeated directly, just before the next one. A correct hub has delivered it
   * by then, so the leader learns whether this replica's hub is one.
   */
  void onRepeatRequest() {
    isRepeatRequested = true;
  }

  /**
   * Sends a status in the same flush as a vote. The next vote is given a little slack to carry the
   * next one.
   */
  void reportWithVote(LeaderLink link, EngineMessage.Vote vote) {
  if (!vote.statement().isCommitVote() || !createStatus().equals(reported)) {
    report(link, epoch.getParameters().blockIntervalMs() * 5 / 4);
  }
}

/** Reports new outcomes at once unless {@code isVoteExpected}, since clients wait for them. */
  void poll(LeaderLink link, boolean isVoteExpected) {
    if (reported == null
        || !link.getView().equals(reportedView)
        || (!link.isAwaitingFirstProposal() && isReportDue(reported, isVoteExpected))) {
report(link, epoch.getParameters().blockIntervalMs());
    }
  }

  private boolean isReportDue(OrderingMessage.Status last, boolean isVoteExpected) {
    boolean hasNewOutcomes = executedStates.findOutcomeHeightAbove(last.executedHeight()) != Long.MAX_VALUE;
    return (hasNewOutcomes && !isVoteExpected)
        || (nextReport.hasExpired() && (isRepeatRequested || hasNewOutcomes || !getLaneStatuses().equals(last.lanes())));
  }

  private List<LaneStatus> getLaneStatuses() {
    return lanes.stream().map(Lane::getStatus).toList();
  }

  private OrderingMessage.Status createStatus() {
 long height = executedStates.getExecutedHeight();
 return new OrderingMessage.Status(epoch.getValidators().getEngine(), height, executedStates.getDigestTag(height), getLaneStatuses());
}

private void report(LeaderLink link, int pauseMs) {
    if (isRepeatRequested && reported != null) {
      link.sendDirectly(reported);
    }
    isRepeatRequested = false;
    reportedView = link.getView();
    reported = createStatus();
link.sendAnswer(reported);
    // Votes are cast early in a long interval, so the next block would otherwise be cut from
    // statuses that are most of an interval old.
    int intervalMs = epoch.getParameters().blockIntervalMs();
    nextReport.restart(Parameters.isPackedInterval(intervalMs) ? intervalMs * 2 / 5 : pauseMs);
  }
}
