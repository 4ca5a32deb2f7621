package org.zinnia.tierlog.dissemination.relay;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayTopology;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.RelayRoles;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The root of a lane's relay tree. The leader publishes the relay topology, and sends a large batch
 * only to its hubs and the header to the rest of the committee.
 */
public final class ProposalSender {

  private final StepClock clock;
  private final Outbox outbox;
  private final Keyring keys;
  private final Epoch epoch;
  private final ValidatorSet committee;
  private final List<RelayTopologyHistory> allTopologies;
  private final IntPredicate isLaneSuspended;
  private final RelayTopologyHistory topologies;
  private final Relay relay;

  /** Of the last view that this replica has led. */
  private @Nullable RelayTopologySelector selector;

  private @Nullable RelayRoles publishedRoles;
  private boolean hasLargeBatches;
  private @Nullable ProposalRef lastSent;

  public ProposalSender(
      StepClock clock,
      Outbox outbox,
      Keyring keys,
      Epoch epoch,
      ValidatorSet committee,
      Relay relay,
      List<RelayTopologyHistory> allTopologies,
      IntPredicate isLaneSuspended) {
    this.clock = clock;
    this.outbox = outbox;
    this.keys = keys;
    this.epoch = epoch;
    this.committee = committee;
    this.allTopologies = allTopologies;
    this.isLaneSuspended = isLaneSuspended;
    this.topologies = allTopologies.get(committee.getEngine().lane());
    this.relay = relay;
  }

  /**
   * Sends this leader's proposal. A retransmitted large one is only a header: the rest is pulled.
   */
  public void sendProposal(
      Collection<Integer> members,
      EngineMessage.Propose message,
      DisseminationMessage.BatchDelivery delivery) {
    Proposal proposal = message.proposal();
    boolean isFirstCopy = !proposal.getRef().equals(lastSent);
    lastSent = proposal.getRef();
    if (isFirstCopy) {
      updateTopology(message);
    }
    RelayTopologyHistory.Route route = topologies.getRoute(proposal);
    relay.announceTopology(route, members);
    List<Integer> bodyReceivers = new ArrayList<>();
    List<Integer> headerReceivers = new ArrayList<>();
    for (int member : members) {
      boolean isSupplied = route.receivers().contains(member) || relay.isSubscribed(member);
      boolean getsBody = !relay.isLarge(proposal) || (isFirstCopy && isSupplied);
      (getsBody ? bodyReceivers : headerReceivers).add(member);
    }
    outbox.multicast(bodyReceivers, delivery);
    outbox.multicast(headerReceivers, new PeerMessage.Agreement(message));
  }

  /** Signs a chunk of this leader's, and sends it to the hubs. */
  public void sendChunk(View view, long height, int offset, Bytes bytes) {
    DisseminationMessage.PushedChunk chunk =
        new DisseminationMessage.PushedChunk(
            committee.getEngine(), view, height, offset, bytes, Bytes.EMPTY);
    relay.pushChunk(chunk.withSignature(signMessage(chunk.createMessage(epoch))));
  }

  public void onEngineMessage(int sender, EngineMessage message) {
    if (selector != null
        && committee.contains(sender)
        && message instanceof EngineMessage.Vote vote) {
      selector.onVote(sender, vote.statement());
    }
  }

  public void onReport(int sender, DisseminationMessage.RelayReport report) {
    if (selector != null && committee.contains(sender)) {
      selector.onReport(sender, report);
    }
  }

  public void onConnectionLost(int member) {
    if (selector != null && committee.contains(member)) {
      selector.onConnectionLost(member);
    }
  }

  private Bytes signMessage(Bytes message) {
    return keys.selectKeys(epoch.getConfiguration()).replySigner().sign(message);
  }

  private void updateTopology(EngineMessage.Propose message) {
    Proposal proposal = message.proposal();
    if (selector == null || !selector.getView().equals(proposal.getView())) {
      selector =
          new RelayTopologySelector(
              outbox.getSelf(),
              clock,
              epoch,
              committee,
              message.viewCertificate(),
              topologies.getLatest().plan().getWeights());
      publishedRoles = null;
      if (message.viewCertificate() != null) {
        // The previous leader's link may be what has failed, and would delay its own request.
        selector.exemptMember(committee.getLeader(proposal.getJustify().getView()));
      }
    }
    hasLargeBatches |= relay.isLarge(proposal);
    selector.onProposal(proposal);
    RelayRoles roles = collectRoles(selector);
    if (isWorthPublishing(roles)) {
      boolean isFirstOfView = publishedRoles == null;
      publishedRoles = roles;
      RelayTopology unsigned =
          new RelayTopology(
              committee.getEngine(),
              selector.getViewCertificate(),
              proposal.getHeight(),
              roles,
              Bytes.EMPTY);
      RelayTopology topology = unsigned.withSignature(signMessage(unsigned.createMessage(epoch)));
      topologies.addTopology(outbox.getSelf(), topology);
      if (isFirstOfView && topology.viewCertificate() != null) {
        // It tells the entry replicas who leads now, whatever their relay parents do.
        outbox.multicast(epoch.getValidators().getMembers(), topology);
      }
    }
  }

  /**
   * Every replica verifies each relay topology, so a few changes among the absent wait for the
   * next.
   */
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
   * Who is absent in another committee is in that lane's relay topology. A suspended committee has
   * many liars, so it supplies itself only where that saves much.
   */
  private RelayRoles collectRoles(RelayTopologySelector ownMembers) {
    BitSet absentMembers = new BitSet();
    BitSet idleLanes = new BitSet();
    ownMembers.streamAbsentMembers().forEach(absentMembers::set);
    for (int lane = 0; lane < allTopologies.size(); lane++) {
      if (isLaneSuspended.test(lane)) {
        idleLanes.set(lane, hasLargeBatches);
      } else if (lane != committee.getEngine().lane()) {
        allTopologies.get(lane).streamAbsentMembers().forEach(absentMembers::set);
      }
    }
    return new RelayRoles(
        ownMembers.selectRelays(), ownMembers.listWeights(), absentMembers, idleLanes);
  }
}
