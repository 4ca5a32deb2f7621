package org.zinnia.tierlog.ordering.block;

import java.util.List;
import java.util.Objects;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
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

  /** The index in {@link #awaited} of the certificate that was examined last. */
  private int awaitedIndex = -1;

  StatusProbe(StepClock clock, Outbox outbox, Epoch epoch, List<Lane> lanes, StatusTable statuses) {
    this.outbox = outbox;
    this.periodMs = epoch.getTiming().hubTimeoutMs();
    this.lanes = lanes;
    this.statuses = statuses;
    this.nextCheck = new Deadline(clock);
  }

  void poll(LeaderLink link) {
    // Until the view's first votes have arrived, the statuses are out of date.
    if (!link.isLeader() || !link.hasCertifiedBlock() || !nextCheck.restartIfExpired(periodMs)) {
      return;
    }
    List<Integer> blockingMembers = announceNextBlockedLane();
    link.requestStatuses(blockingMembers);
    // After a probe one check is skipped, in which the answers and the batches arrive.
    awaited =
        blockingMembers.isEmpty()
            ? lanes.stream().map(Lane::getCommitted).filter(Objects::nonNull).toList()
            : List.of();
  }

  /**
   * Announces one certificate at most, and returns its recipients. After a stall all lanes appear
   * blocked, and a message for each lane and member would delay the statuses that unblock them. See
   * journal/bugs/bug-800-collapse-at-1000-members.md.
   */
  private List<Integer> announceNextBlockedLane() {
    for (int count = 0; count < awaited.size(); count++) {
      awaitedIndex = (awaitedIndex + 1) % awaited.size();
      List<Integer> members = announceIfBlocked(awaited.get(awaitedIndex));
      if (!members.isEmpty()) {
        return members;
      }
    }
    return List.of();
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
    outbox.multicast(members, new DisseminationMessage.LaneCommit(certificate));
    return members;
  }
}
