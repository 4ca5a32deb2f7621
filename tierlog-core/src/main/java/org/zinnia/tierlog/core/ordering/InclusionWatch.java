package org.zinnia.tierlog.core.ordering;

import java.util.List;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Sends what a block must record to tier 2's leader. If the leader leaves it out, the replica
 * passes it on to its committee and to its slot in the other committees, so that a quorum comes to
 * complain.
 */
final class InclusionWatch {
  private static final long SPREAD_PERIOD_TIMEOUTS = 4;

  private final ReplicaContext context;
  private final Epoch epoch;
  private final Deadline nextReport;
  private final Deadline nextSpread;
  private final Deadline overdue;
  private int reportedCount;
  private int reportedLeader = -1;

  InclusionWatch(ReplicaContext context, Epoch epoch) {
    this.context = context;
    this.epoch = epoch;
    this.nextReport = context.createDeadline();
    this.nextSpread = context.createDeadline();
    this.overdue = context.createDeadline();
  }

  /**
   * Returns whether {@code leader} has had {@code reports} for two timeouts without recording any.
   */
  boolean poll(int leader, List<PeerMessage> reports) {
    boolean hasChanged = reports.size() != reportedCount || leader != reportedLeader;
    reportedCount = reports.size();
    reportedLeader = leader;
    if (reports.isEmpty()) {
      return false;
    }
    int timeoutMs = epoch.getParameters().blockTimeoutMs();
    if (hasChanged) {
      nextReport.expire();
      nextSpread.restart(timeoutMs);
      overdue.restart(2L * timeoutMs);
    }
    if (nextReport.restartIfExpired(timeoutMs)) {
      reports.forEach(report -> context.outbox().send(leader, report));
    }
    if (nextSpread.restartIfExpired(SPREAD_PERIOD_TIMEOUTS * timeoutMs)) {
      reports.forEach(report -> context.outbox().multicast(listNeighbors(), report));
    }
    return overdue.hasExpired();
  }

  private List<Integer> listNeighbors() {
    List<ValidatorSet> committees = epoch.getCommitteesFrom(context.getSelf());
    int slot = committees.getFirst().getIndex(context.getSelf());
    return Stream.concat(
            committees.getFirst().getMembers().stream(),
            committees.stream()
                .skip(1)
                .map(other -> other.getMembers().get(Math.floorMod(slot, other.getSize()))))
        .toList();
  }
}
