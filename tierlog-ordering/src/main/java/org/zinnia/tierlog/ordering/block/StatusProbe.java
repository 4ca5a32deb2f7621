package org.zinnia.tierlog.ordering.block;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * Lets tier 2's leader unblock a committed batch that too few voters report. Either they lack it,
 * and its certificate makes them fetch it, or their hub withholds their statuses.
 */
final class StatusProbe {
  private final Outbox outbox;
  private final int periodMs;
  private final List<Lane> lanes;
  private final StatusTable statuses;
  private final Deadline nextCheck;

  /** The commit certificates whose batches the leader held at the last check. */
  private List<QuorumCertificate> awaited = List.of();

  StatusProbe(StepClock clock, Outbox outbox, Epoch epoch, List<Lane> lanes, StatusTable statuses) {
    this.outbox = outbox;
    this.periodMs = epoch.getTiming().hubTimeoutMs();
    this.lanes = lanes;
    this.statuses = statuses;
    this.nextCheck = new Deadline(clock);
  }

  void poll(LeaderLink link) {
    if (!link.isLeader() || !nextCheck.restartIfExpired(periodMs)) {
      return;
    }
    Set<Integer> blockingMembers = new TreeSet<>();
    awaited.forEach(certificate -> blockingMembers.addAll(announceIfBlocked(certificate)));
    link.requestStatuses(blockingMembers);
    // After a probe one check is skipped, in which the answers and the batches arrive.
    awaited =
        blockingMembers.isEmpty()
            ? lanes.stream().map(Lane::getCommitted).filter(Objects::nonNull).toList()
            : List.of();
  }

  /** Returns the members that have been sent {@code certificate}. */
  private List<Integer> announceIfBlocked(QuorumCertificate certificate) {
    int index = certificate.statement().engine().lane();
    Lane lane = lanes.get(index);
    if (lane.getChain().getProposal(certificate.getCommitted()) == null) {
      return List.of();
    }
    List<Integer> members =
        statuses.listBlockingMembers(index, lane.getChain(), certificate.getCommitted());
    if (members.isEmpty() || !lane.verifyCertificate(certificate)) {
      return List.of();
    }
    outbox.multicast(members, new PeerMessage.LaneCommit(certificate));
    return members;
  }
}
