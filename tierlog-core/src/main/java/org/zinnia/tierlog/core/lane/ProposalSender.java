package org.zinnia.tierlog.core.lane;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.RelayRoster;
import org.zinnia.tierlog.core.message.RelayRoles;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The root of a lane's relay tree. As the leader, this replica publishes the roster, and sends a
 * large batch only to its hubs and the header to the rest of the committee. As a member, it reports
 * its load to the leader, and asks it for an exemption.
 */
final class ProposalSender {
  private static final int REPORT_PERIOD_MS = 1000;
  private static final int SATURATED_CPU_PERCENT = 95;

  /** While a relay sends less than this, relaying is a small part of any machine's load. */
  private static final int MIN_REPORTED_BYTES_PER_MS = 8000;

  private final ReplicaContext context;
  private final Epoch epoch;
  private final ValidatorSet committee;
  private final Lane lane;
  private final List<Lane> lanes;
  private final RosterHistory rosters;
  private final Relay relay;
  private final RelayExemption exemption;
  private final Deadline nextExemptionRequest;

  /** Of the last view that this replica has led. */
  private @Nullable RosterSelector selector;

  private @Nullable RelayRoles publishedRoles;
  private boolean hasLargeBatches;
  private @Nullable ProposalRef lastSent;
  private int requestedLeader = -1;
  private boolean isSaturated;
  private long periodStartMs;
  private long periodStartByteCount;

  ProposalSender(ReplicaContext context, Epoch epoch, Lane lane, RelayExemption exemption) {
    this.context = context;
    this.epoch = epoch;
    this.committee = lane.getCommittee();
    this.lane = lane;
    this.lanes = lane.getAllLanes();
    this.rosters = lane.getRosters();
    this.relay = lane.getRelay();
    this.exemption = exemption;
    this.nextExemptionRequest = context.createDeadline();
    this.periodStartMs = context.getNowMs();
  }

  /**
   * Sends this leader's proposal. A retransmitted large one is only a header: the rest is pulled.
   */
  void sendProposal(Collection<Integer> members, EngineMessage.Propose message, Bytes body) {
    Proposal proposal = message.proposal();
    boolean isFirstCopy = !proposal.getRef().equals(lastSent);
    lastSent = proposal.getRef();
    if (isFirstCopy) {
      updateRoster(message);
    }
    RosterHistory.Route route = rosters.getRoute(proposal);
    relay.announceRoster(route, members);
    List<Integer> bodyReceivers = new ArrayList<>();
    List<Integer> headerReceivers = new ArrayList<>();
    for (int member : members) {
      boolean isSupplied = route.receivers().contains(member) || relay.isSubscriber(member);
      boolean getsBody = !relay.isLarge(proposal) || (isFirstCopy && isSupplied);
      (getsBody ? bodyReceivers : headerReceivers).add(member);
    }
    context
        .outbox()
        .multicast(
            bodyReceivers,
            new PeerMessage.BatchDelivery(proposal, message.viewCertificate(), false, body));
    context.outbox().multicast(headerReceivers, new PeerMessage.Agreement(message));
  }

  void onEngineMessage(int sender, EngineMessage message) {
    if (selector != null
        && committee.contains(sender)
        && message instanceof EngineMessage.Vote vote) {
      selector.onVote(sender, vote.statement());
    }
  }

  void onExemptionRequest(int sender) {
    if (selector != null && committee.contains(sender)) {
      selector.onExemptionRequest(sender);
    }
  }

  /** Returns whether this member's last report was that its machine has no CPU to spare. */
  boolean isSaturated() {
    return isSaturated;
  }

  void onLoadReport(int sender, int cpuPercent) {
    if (selector != null && committee.contains(sender)) {
      selector.onLoadReport(sender, cpuPercent);
    }
  }

  void onConnectionLost(int member) {
    if (selector != null && committee.contains(member)) {
      selector.onConnectionLost(member);
    }
  }

  void poll() {
    RelayRoster roster = rosters.getLatest().roster();
    if (roster == null) {
      return;
    }
    int leader = committee.getLeader(roster.getRank().view());
    reportLoad(leader);
    if (exemption.isExempt()) {
      renewExemption(leader);
    }
  }

  /** Needs no timer, because a busy replica is polled often. */
  private void reportLoad(int leader) {
    long periodMs = context.getNowMs() - periodStartMs;
    if (periodMs < REPORT_PERIOD_MS) {
      return;
    }
    long relayedBytes = (lane.getOrderedByteCount() - periodStartByteCount) * lanes.size();
    periodStartMs = context.getNowMs();
    periodStartByteCount = lane.getOrderedByteCount();
    isSaturated = false;
    if (relayedBytes >= MIN_REPORTED_BYTES_PER_MS * periodMs) {
      OptionalInt cpuPercent = context.listener().measureCpuPercent();
      if (cpuPercent.isPresent()) {
        isSaturated = cpuPercent.getAsInt() >= SATURATED_CPU_PERCENT;
        context
            .outbox()
            .send(leader, new PeerMessage.LoadReport(committee.getEngine(), cpuPercent.getAsInt()));
      }
    }
  }

  private void renewExemption(int leader) {
    if (leader != requestedLeader || nextExemptionRequest.hasExpired()) {
      requestedLeader = leader;
      nextExemptionRequest.restart(epoch.getParameters().laneTimeoutMs());
      context.outbox().send(leader, new PeerMessage.ExemptionRequest(committee.getEngine()));
    }
  }

  private void updateRoster(EngineMessage.Propose message) {
    Proposal proposal = message.proposal();
    if (selector == null || !selector.getView().equals(proposal.getView())) {
      selector =
          new RosterSelector(
              context,
              epoch,
              committee,
              message.viewCertificate(),
              rosters.getLatest().plan().getWeights());
      publishedRoles = null;
    }
    hasLargeBatches |= relay.isLarge(proposal);
    selector.onProposal(proposal, rosters.getLatest().plan());
    RelayRoles roles = collectRoles(selector);
    if (isWorthPublishing(roles)) {
      publishedRoles = roles;
      RelayRoster unsigned =
          new RelayRoster(
              committee.getEngine(),
              selector.getViewCertificate(),
              proposal.getHeight(),
              roles,
              Bytes.EMPTY);
      Bytes signature =
          context.getKeys(epoch).replySigner().sign(unsigned.createMessage(epoch.getClusterId()));
      rosters.addRoster(context.getSelf(), unsigned.withSignature(signature));
    }
  }

  /** Every replica verifies each roster, so a few changes among the absent wait for the next. */
  private boolean isWorthPublishing(RelayRoles roles) {
    if (publishedRoles == null) {
      return true;
    }
    BitSet changes = (BitSet) roles.absentMembers().clone();
    changes.xor(publishedRoles.absentMembers());
    return changes.cardinality() > committee.getSize() / 2
        || !roles.relaySlots().equals(publishedRoles.relaySlots())
        || !roles.weights().equals(publishedRoles.weights())
        || !roles.idleLanes().equals(publishedRoles.idleLanes());
  }

  /**
   * Who is absent in another committee is in that lane's roster. A suspended committee has many
   * liars, so it supplies itself only where that saves much.
   */
  private RelayRoles collectRoles(RosterSelector ownMembers) {
    BitSet absentMembers = new BitSet();
    BitSet idleLanes = new BitSet();
    ownMembers.streamAbsentMembers().forEach(absentMembers::set);
    for (Lane other : lanes) {
      if (other.isSuspended()) {
        idleLanes.set(other.getCommittee().getEngine().lane(), hasLargeBatches);
      } else if (!other.getCommittee().equals(committee)) {
        other.getRosters().streamAbsentMembers().forEach(absentMembers::set);
      }
    }
    return new RelayRoles(
        ownMembers.selectRelays(), ownMembers.listWeights(), absentMembers, idleLanes);
  }
}
