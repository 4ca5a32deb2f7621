package org.zinnia.tierlog.ordering.block;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Times everything that a block must include: committed batches, evidence and governance records.
 * All follow one schedule. The leader is reminded of what it has left out, and is overdue if that
 * is still not committed at the order deadline. A backlog is no excuse, because one block orders
 * all that a quorum holds.
 */
final class InclusionMonitor {
  private final StepClock clock;
  private final Outbox outbox;
  private final Epoch epoch;
  private final Timing timing;
  private final List<Lane> lanes;
  private final BlockChain chain;

  /** By lane: its unordered commits, oldest first. The lane's window bounds them. */
  private final List<Deque<Commit>> commitsByLane;

  /** By the class of the reports, so that a liar's reports cannot restart the time of others. */
  private final Map<Class<?>, ReportTimer> reportTimers = new HashMap<>();

  private final int deadlineMs;

  private final Deadline nextAssignedReminder;

  /** Shared by the lanes other than {@link #assignedLane}. */
  private final Deadline nextUnassignedReminder;

  /**
   * The lane of which this replica always reminds the leader. After a stall all lanes are late, and
   * a reminder for each lane from each member would overload the leader.
   */
  private final int assignedLane;

  private @Nullable View view;

  private record ReportTimer(int reportCount, long sinceMs, Deadline nextReminder) {}

  private record Commit(QuorumCertificate certificate, long sinceMs) {}

  InclusionMonitor(
      StepClock clock, Outbox outbox, Epoch epoch, List<Lane> lanes, BlockChain chain) {
    this.clock = clock;
    this.outbox = outbox;
    this.epoch = epoch;
    this.timing = epoch.getTiming();
    this.lanes = lanes;
    this.chain = chain;
    this.deadlineMs = timing.computeOrderDeadlineMs(epoch.getValidators().getSize());
    this.nextAssignedReminder = new Deadline(clock);
    this.nextUnassignedReminder = new Deadline(clock);
    this.assignedLane = Math.floorMod(outbox.getSelf(), epoch.getLaneCount());
    this.commitsByLane =
        Stream.<Deque<Commit>>generate(ArrayDeque::new).limit(epoch.getLaneCount()).toList();
  }

  /** Starts all times afresh in a new view, whose leader is not blamed for its predecessor. */
  void setView(View currentView) {
    if (!currentView.equals(view)) {
      view = currentView;
      reportTimers.clear();
      resetBatches();
    }
  }

  /** Forgets the batches' times, while this replica is too far behind to judge. */
  void resetBatches() {
    commitsByLane.forEach(Deque::clear);
  }

  /** Returns a lane with an overdue committed batch, or null. */
  @Nullable Lane pollBatches(int leader) {
    Lane overdueLane = null;
    // Members start at different lanes, so that their unassigned reminders differ too.
    for (int offset = 0; offset < lanes.size(); offset++) {
      Lane lane = lanes.get((assignedLane + offset) % lanes.size());
      if (pollLane(lane, leader)
          && overdueLane == null
          && verifyCommit(lane, commitsByLane.get(lane.getIndex()).getFirst().certificate())) {
        overdueLane = lane;
      }
    }
    return overdueLane;
  }

  /**
   * Most certificates are never verified, but no reminder or timeout vote rests on a forged one.
   */
  private boolean verifyCommit(Lane lane, QuorumCertificate certificate) {
    boolean isValid = lane.verifyCertificate(certificate);
    if (!isValid) {
      removeForgedCommits(lane);
    }
    return isValid;
  }

  /**
   * A forged certificate hides the lane's valid ones. The time of one of those must run from now
   * on, or each further forger could restart the deadline.
   */
  private void removeForgedCommits(Lane lane) {
    Deque<Commit> commits = commitsByLane.get(lane.getIndex());
    commits.removeIf(commit -> !lane.verifyCertificate(commit.certificate()));
    QuorumCertificate valid = commits.isEmpty() ? lane.findValidCommit() : null;
    if (valid != null) {
      commits.add(new Commit(valid, clock.getNowMs()));
    }
  }

  private boolean pollLane(Lane lane, int leader) {
    Deque<Commit> commits = commitsByLane.get(lane.getIndex());
    QuorumCertificate newest = lane.findOrderableCommit();
    if (newest == null) {
      commits.clear();
      return false;
    }
    while (!commits.isEmpty()
        && lane.getChain().getProposal(commits.getFirst().certificate().getCommitted()) == null) {
      commits.removeFirst();
    }
    if (commits.isEmpty()
        || commits.getLast().certificate().getCommitted().height()
            < newest.getCommitted().height()) {
      commits.add(new Commit(newest, clock.getNowMs()));
    }
    long sinceMs = commits.getFirst().sinceMs();
    boolean isProposed =
        chain.getProposedTip(lane.getIndex()).height()
            >= commits.getFirst().certificate().getCommitted().height();
    if (!isProposed
        && takeReminder(
            sinceMs,
            lane.getIndex() == assignedLane ? nextAssignedReminder : nextUnassignedReminder)) {
      if (!verifyCommit(lane, newest)) {
        if (!commits.isEmpty()) {
          outbox.send(leader, new DisseminationMessage.LaneCommit(commits.getLast().certificate()));
        }
        return false;
      }
      outbox.send(leader, new DisseminationMessage.LaneCommit(newest));
    }
    // Where batches queue on their way to this replica, they also do on their way to the leader.
    return isOverdue(sinceMs + lane.getRelayQueueMs());
  }

  /**
   * Returns whether any of {@code reports} is overdue. Only this replica may know of them, so the
   * leader gets them at once, and with each reminder so do neighbours, until a quorum can send
   * timeout votes.
   */
  boolean pollReports(int leader, List<PeerMessage> reports) {
    if (reports.isEmpty()) {
      reportTimers.clear();
      return false;
    }
    Map<Class<?>, List<PeerMessage>> reportsByClass =
        reports.stream()
            .collect(
                Collectors.groupingBy(Object::getClass, LinkedHashMap::new, Collectors.toList()));
    reportTimers.keySet().retainAll(reportsByClass.keySet());
    boolean isOverdue = false;
    for (List<PeerMessage> group : reportsByClass.values()) {
      isOverdue |= pollReportClass(leader, group);
    }
    return isOverdue;
  }

  private boolean pollReportClass(int leader, List<PeerMessage> reports) {
    ReportTimer timer = reportTimers.get(reports.getFirst().getClass());
    if (timer == null || timer.reportCount() != reports.size()) {
      timer = new ReportTimer(reports.size(), clock.getNowMs(), new Deadline(clock));
      reportTimers.put(reports.getFirst().getClass(), timer);
      reports.forEach(report -> outbox.send(leader, report));
    }
    if (takeReminder(timer.sinceMs(), timer.nextReminder())) {
      // A block records one report, so one is enough to judge the leader by.
      outbox.multicast(listRecipients(leader), reports.getFirst());
    }
    return isOverdue(timer.sinceMs());
  }

  private boolean takeReminder(long sinceMs, Deadline nextReminder) {
    return clock.isDue(sinceMs + timing.orderReminderMs())
        && nextReminder.restartIfExpired(timing.orderReminderMs());
  }

  private boolean isOverdue(long sinceMs) {
    return clock.isDue(sinceMs + deadlineMs);
  }

  /** Lists the leader, this replica's committee, and its slot in the other committees. */
  private Set<Integer> listRecipients(int leader) {
    List<ValidatorSet> committees = epoch.getCommitteesFrom(outbox.getSelf());
    int slot = committees.getFirst().getIndex(outbox.getSelf());
    Set<Integer> recipients = new TreeSet<>(committees.getFirst().getMembers());
    committees.forEach(
        other -> recipients.add(other.getMembers().get(Math.floorMod(slot, other.getSize()))));
    recipients.add(leader);
    return recipients;
  }
}
