package org.zinnia.tierlog.core.ordering;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Notices a leader that leaves out a lane. When a committed batch stays unordered for a timeout, it
 * sends the leader the certificate; a timeout later it has a reason to complain. It has one sooner
 * if the leader orders nothing of the lane, and no backlog explains that.
 */
final class CensorshipWatch {
  private final ReplicaContext context;
  private final int timeoutMs;

  /** How long a lane's ordered tip may stand still. A steady leader needs no fan-out time. */
  private final long skipTimeoutMs;

  private final List<Lane> lanes;
  private final Map<Lane, Watch> watches = new HashMap<>();

  private int watchedLeader = -1;

  private record Watch(
      QuorumCertificate certificate,
      ProposalRef orderedTip,
      Deadline nextReminder,
      Deadline skipLimit,
      Deadline overdue) {
    boolean isSkipped(Lane lane) {
      return lane.getChain().getRoot().equals(orderedTip) && skipLimit.hasExpired();
    }
  }

  CensorshipWatch(ReplicaContext context, Epoch epoch, List<Lane> lanes) {
    this.context = context;

    this.timeoutMs = epoch.getParameters().blockTimeoutMs();
    int fanOutMs = Parameters.computeFanOutMs(epoch.getValidators().getSize());
    this.skipTimeoutMs = Math.max(3L * timeoutMs / 2, 2L * (timeoutMs - fanOutMs));
    this.lanes = lanes;
  }

  /**
   * Returns whether a batch is overdue. While {@code isExcused}, this replica is too far behind to
   * judge.
   */
  boolean poll(int leader, boolean isExcused) {
    if (isExcused) {
      watches.clear();
      return false;
    }
    if (leader != watchedLeader) {
      watchedLeader = leader;
      // The batches that the last leader skipped have had the time to reach a quorum.
      watches.entrySet().removeIf(entry -> !entry.getValue().isSkipped(entry.getKey()));
      watches.replaceAll((lane, watch) -> createWatch(lane, watch.certificate(), timeoutMs));
    }
    boolean isOverdue = false;
    for (Lane lane : lanes) {
      isOverdue |= !lane.isSuspended() && pollLane(lane, leader);
    }
    return isOverdue;
  }

  private boolean pollLane(Lane lane, int leader) {
    Watch watch = watches.get(lane);
    if (watch == null || lane.getChain().getProposal(watch.certificate().getCommitted()) == null) {
      watches.remove(lane);
      QuorumCertificate committed = lane.getCommitted();
      if (committed != null) {
        watches.put(lane, createWatch(lane, committed, skipTimeoutMs));
      }
      return false;
    }
    if (watch.nextReminder().restartIfExpired(2L * timeoutMs)) {
      if (!lane.verifyCertificate(watch.certificate())) {
        watches.remove(lane);
        return false;
      }
      context.outbox().send(leader, new PeerMessage.LaneCommit(watch.certificate()));
    }
    return watch.overdue().hasExpired() || (watch.isSkipped(lane) && !Lane.hasLargeBacklog(lanes));
  }

  private Watch createWatch(Lane lane, QuorumCertificate certificate, long skipLimitMs) {
    return new Watch(
        certificate,
        lane.getChain().getRoot(),
        startDeadline(Lane.hasLargeBacklog(lanes) ? timeoutMs : skipLimitMs / 2),
        startDeadline(skipLimitMs),
        startDeadline(2L * timeoutMs));
  }

  private Deadline startDeadline(long delayMs) {
    Deadline deadline = context.createDeadline();
    deadline.restart(delayMs);
    return deadline;
  }
}
