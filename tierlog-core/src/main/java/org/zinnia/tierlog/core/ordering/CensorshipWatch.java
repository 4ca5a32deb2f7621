package org.zinnia.tierlog.core.ordering;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.lane.Lane;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;

/**
 * Notices a leader that leaves out a lane. When a committed batch stays unordered for a timeout, it
 * sends the leader the certificate; a timeout later it has a reason to complain.
 */
final class CensorshipWatch {
  private final ReplicaContext context;
  private final int timeoutMs;
  private final List<Lane> lanes;
  private final Map<Lane, Watch> watches = new HashMap<>();
  private final Runnable onReminder;
  private int watchedLeader = -1;

  private record Watch(QuorumCertificate certificate, Deadline nextReminder, Deadline overdue) {}

  CensorshipWatch(ReplicaContext context, int timeoutMs, List<Lane> lanes, Runnable onReminder) {
    this.context = context;
    this.onReminder = onReminder;
    this.timeoutMs = timeoutMs;
    this.lanes = lanes;
  }

  /**
   * Returns whether a batch is overdue. While {@code isExcused}, this replica is too far behind to
   * judge.
   */
  boolean poll(int leader, boolean isExcused) {
    if (leader != watchedLeader || isExcused) {
      watchedLeader = leader;
      watches.clear();
      return false;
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
        watch = new Watch(committed, context.createDeadline(), context.createDeadline());
        watch.nextReminder().restart(timeoutMs);
        watch.overdue().restart(2L * timeoutMs);
        watches.put(lane, watch);
      }
      return false;
    }
    if (watch.nextReminder().restartIfExpired(2L * timeoutMs)) {
      if (!lane.verifyCertificate(watch.certificate())) {
        watches.remove(lane);
        return false;
      }
      context.outbox().send(leader, new PeerMessage.LaneCommit(watch.certificate()));
      onReminder.run();
    }
    return watch.overdue().hasExpired();
  }
}
