package org.zinnia.tierlog.dissemination.relay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.PushedChunk;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayHubs;
import org.zinnia.tierlog.core.message.DisseminationMessage.ViewNotice;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The root of a lane's relay tree, in one view. The leader signs a batch, and sends a large one
 * only to its hubs, which it selects among the members that vote. The others get the header.
 */
public final class ProposalSender {
  private static final long NO_VOTE = -1;

  private final StepClock clock;
  private final Outbox outbox;
  private final Signer signer;
  private final Epoch epoch;
  private final ValidatorSet committee;

  private final IntSupplier topLayerLeader;
  private final View view;

  /** By slot. */
  private final long[] votedHeights;

  /** The certified height at the times of the recent proposals. */
  private final NavigableMap<Long, Long> certifiedHeights = new TreeMap<>();

  /** Its link may be what has failed. */
  private int previousLeader = RelayPlan.NONE;

  /** By slot: until when a member's last cancellation holds. */
  private final long[] cancelledUntilMs;

  /** A member that has not voted up to here is absent. */
  private long requiredHeight;

  private List<Integer> hubs = List.of();
  private long nextHubNoticeMs;
  private @Nullable ProposalRef lastSent;

  public ProposalSender(
      StepClock clock,
      Outbox outbox,
      Signer signer,
      Epoch epoch,
      ValidatorSet committee,
      IntSupplier topLayerLeader,
      View view) {
    this.clock = clock;
    this.outbox = outbox;
    this.signer = signer;
    this.epoch = epoch;
    this.committee = committee;

    this.topLayerLeader = topLayerLeader;
    this.view = view;
    this.votedHeights = new long[committee.getSize()];
    this.cancelledUntilMs = new long[committee.getSize()];
    Arrays.fill(cancelledUntilMs, Long.MIN_VALUE);
  }

  public View getView() {
    return view;
  }

  public BatchDelivery signBatch(BatchDelivery batch) {
    return batch.withSignature(epoch, signer);
  }

  /**
   * Sends this leader's proposal. A retransmitted large one is only a header: the rest is pulled.
   */
  public void sendProposal(
      Collection<Integer> members, EngineMessage.Propose message, BatchDelivery delivery) {
    Proposal proposal = message.proposal();
    boolean isFirstCopy = !proposal.getRef().equals(lastSent);
    if (lastSent == null && message.viewCertificate() != null) {
      startView(proposal, message.viewCertificate());
    }
    lastSent = proposal.getRef();
    if (isFirstCopy) {
      updateHubs(proposal);
    }

    List<Integer> bodyReceivers = new ArrayList<>();
    List<Integer> headerReceivers = new ArrayList<>();
    for (int member : members) {

      boolean getsBody =
          (!RelayPlan.isLarge(committee, proposal) || (isFirstCopy && hubs.contains(member)))
              && !isReplaying(member);
      (getsBody ? bodyReceivers : headerReceivers).add(member);
    }
    outbox.multicast(bodyReceivers, delivery);
    outbox.multicast(headerReceivers, new PeerMessage.Agreement(message));
    // It follows the proposal, which proves the view. A repeat serves those that have lost it.
    if (!RelayPlan.isFlat(committee) && clock.getNowMs() >= nextHubNoticeMs) {
      nextHubNoticeMs = clock.getNowMs() + 2L * epoch.getTiming().laneTimeoutMs();
      outbox.multicast(
          committee.getMembers().stream().filter(member -> member != outbox.getSelf()).toList(),
          new RelayHubs(committee.getEngine(), hubs));
    }
  }

  /** Signs a chunk of this leader's, and sends it to the hubs. */
  public void sendChunk(long height, int offset, Bytes bytes) {
    PushedChunk chunk =
        new PushedChunk(committee.getEngine(), view, height, offset, bytes, Bytes.EMPTY);
    outbox.multicast(hubs, chunk.withSignature(signer.sign(chunk.createMessage(epoch))));
  }

  /** Takes a vote without verifying it: a member can only make itself a hub. */
  public void onVote(int member, VoteStatement statement) {
    if (committee.contains(member) && statement.view().equals(view)) {
      int slot = committee.getIndex(member);
      votedHeights[slot] = Math.max(votedHeights[slot], statement.proposal().height());
    }
  }

  /** An absent member that cancels is replaying, and gets only headers for a timeout. */
  public void onCancellation(int member) {
    if (committee.contains(member)) {
      cancelledUntilMs[committee.getIndex(member)] =
          clock.getNowMs() + epoch.getTiming().laneTimeoutMs();
    }
  }

  private boolean isReplaying(int member) {
    int slot = committee.getIndex(member);
    return votedHeights[slot] < requiredHeight && clock.getNowMs() < cancelledUntilMs[slot];
  }

  public void onConnectionLost(int member) {
    if (committee.contains(member)) {
      votedHeights[committee.getIndex(member)] = NO_VOTE;
    }
  }

  private void startView(Proposal first, ViewCertificate certificate) {
    Arrays.setAll(votedHeights, slot -> certificate.signature().signers().get(slot) ? 0 : NO_VOTE);
    previousLeader = committee.getLeader(first.getJustify().getView());
    outbox.multicast(epoch.getValidators().getMembers(), new ViewNotice(certificate));
  }

  /** A member is absent if it has not voted for what was certified half a timeout ago. */
  private void updateHubs(Proposal proposal) {
    if (proposal.getJustify().getView().equals(view)) {
      certifiedHeights.put(clock.getNowMs(), proposal.getJustify().getProposal().height());
    }
    int timeoutMs = clock.applyPace(epoch.getTiming()).laneTimeoutMs();
    Map.Entry<Long, Long> required = certifiedHeights.floorEntry(clock.getNowMs() - timeoutMs / 2);
    if (required != null) {
      certifiedHeights.headMap(required.getKey()).clear();
    }
    requiredHeight = required == null ? 0 : required.getValue();
    List<Integer> selected =
        RelayPlan.selectHubs(
            epoch,
            committee,
            view,
            member -> votedHeights[committee.getIndex(member)] >= requiredHeight,
            member -> member == previousLeader || member == topLayerLeader.getAsInt());
    if (!selected.equals(hubs)) {
      hubs = selected;
      nextHubNoticeMs = 0;
    }
  }
}
