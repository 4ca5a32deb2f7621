package org.zinnia.tierlog.core.lane;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Spreads a large batch inside its committee, through a tree of two levels. The members of a region
 * form small groups. The leader sends the batch to each group's first member, its hub, and only the
 * header to the others, so it uploads a fraction and crosses to a region once for each group.
 *
 * <p>The header shows a member what its hub owes it. One that has to pull subscribes to the leader,
 * until its hub keeps up again.
 */
final class CommitteeTree {
  /** A batch whose copies for all members are smaller than this is not worth a second hop. */
  private static final int MAX_DIRECT_BYTES = 1 << 20;

  /** Up to this size, a committee has no groups. */
  private static final int MAX_FLAT_SIZE = 8;

  /** A member leaves the leader after this many batches that its hub delivered in time. */
  private static final int TIMELY_BATCH_COUNT = 32;

  /** A hub's batch is in time if it is at most this far below the newest one. */
  private static final int MAX_TIMELY_DEPTH = 2;

  private final ReplicaContext context;
  private final ValidatorSet committee;
  private final RelayExemptions exemptions;
  private final Map<Integer, Integer> hubs;
  private final List<Integer> ownGroup;
  private final Set<Integer> subscribers = new HashSet<>();

  private @Nullable ProposalRef lastSent;
  private int leader;

  /** While positive, this member is subscribed to the leader. */
  private int missingTimelyCount;

  CommitteeTree(
      ReplicaContext context, Epoch epoch, ValidatorSet committee, RelayExemptions exemptions) {
    this.context = context;
    this.committee = committee;
    this.exemptions = exemptions;
    this.hubs = assignHubs(epoch, committee.getMembers());
    this.ownGroup =
        committee.getMembers().stream()
            .filter(member -> member != context.getSelf() && getHub(member) == context.getSelf())
            .toList();
    this.leader = committee.getLeader(View.FIRST);
  }

  /** Splits each region's members into the fewest even groups of at most the square root of all. */
  private static Map<Integer, Integer> assignHubs(Epoch epoch, List<Integer> members) {
    int maxGroupSize =
        members.size() <= MAX_FLAT_SIZE ? 1 : (int) Math.ceil(Math.sqrt(members.size()));
    Map<Integer, Integer> hubs = new HashMap<>();
    for (List<Integer> region :
        members.stream()
            .collect(
                Collectors.groupingBy(
                    member -> epoch.getConfiguration().getMember(member).region()))
            .values()) {
      int groupCount = Math.ceilDiv(region.size(), maxGroupSize);
      for (int index = 0; index < region.size(); index++) {
        hubs.put(region.get(index), region.get(index % groupCount));
      }
    }
    return hubs;
  }

  /**
   * Sends this leader's proposal. A retransmitted large one is only a header: the rest is pulled.
   */
  void sendProposal(Collection<Integer> members, EngineMessage.Propose message, Bytes body) {
    Proposal proposal = message.proposal();
    boolean isFirstCopy = !proposal.getRef().equals(lastSent);
    lastSent = proposal.getRef();
    List<Integer> bodyReceivers = new ArrayList<>();
    List<Integer> headerReceivers = new ArrayList<>();
    for (int member : members) {
      boolean getsBody = !isLarge(proposal) || (isFirstCopy && needsOwnCopy(member));
      (getsBody ? bodyReceivers : headerReceivers).add(member);
    }
    context
        .outbox()
        .multicast(
            bodyReceivers,
            new PeerMessage.BatchDelivery(proposal, message.viewCertificate(), false, body));
    context.outbox().multicast(headerReceivers, new PeerMessage.Agreement(message));
  }

  /** Passes a newly stored batch on to this member's group, if it is a hub. */
  void forwardBatch(PeerMessage.BatchDelivery delivery) {
    int proposer = committee.getLeader(delivery.proposal().getView());
    if (isLarge(delivery.proposal()) && isForwarding(context.getSelf(), proposer)) {
      context
          .outbox()
          .multicast(ownGroup.stream().filter(member -> member != proposer).toList(), delivery);
    }
  }

  /**
   * Returns whether {@code sender} delivers the batch as this member's hub, and not as its leader.
   */
  boolean isForwardedBy(int sender, Proposal proposal) {
    return sender == getHub(context.getSelf()) && sender != committee.getLeader(proposal.getView());
  }

  void onForwarded(Proposal proposal, ProposalRef newest) {
    if (missingTimelyCount > 0
        && newest.height() - proposal.getHeight() <= MAX_TIMELY_DEPTH
        && --missingTimelyCount == 0) {
      sendSubscription();
    }
  }

  void onPulled(Proposal proposal) {
    if (isLarge(proposal) && getHub(context.getSelf()) != context.getSelf()) {
      missingTimelyCount = TIMELY_BATCH_COUNT;
      sendSubscription();
    }
  }

  void onSubscription(int member, boolean isActive) {
    if (isActive) {
      subscribers.add(member);
    } else {
      subscribers.remove(member);
    }
  }

  void setLeader(int currentLeader) {
    if (leader != currentLeader) {
      leader = currentLeader;
      sendSubscription();
    }
  }

  private void sendSubscription() {
    context
        .outbox()
        .send(leader, new PeerMessage.Subscription(committee.getEngine(), missingTimelyCount > 0));
  }

  private boolean needsOwnCopy(int member) {
    int hub = getHub(member);
    return hub == member || !isForwarding(hub, context.getSelf()) || subscribers.contains(member);
  }

  private boolean isForwarding(int hub, int proposer) {
    return hub != proposer && !exemptions.isExempt(hub);
  }

  private boolean isLarge(Proposal proposal) {
    return (long) proposal.getBatch().byteCount() * (committee.getSize() - 1) > MAX_DIRECT_BYTES;
  }

  private int getHub(int member) {
    return Objects.requireNonNull(hubs.get(member));
  }
}
