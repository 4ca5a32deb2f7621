package org.zinnia.tierlog.ordering.block;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.core.message.OrderingMessage.ReplySet;
import java.util.TreeMap;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.ordering.RegionCollector;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Carries the rounds of one view of tier 2 between the leader and the other replicas: proposals and
 * commit announcements down, votes and statuses up. In a large membership they pass through one hub
 * for each group, because a leader is bound by its packet rate. See journal/large-fan-out.md. Commit
 * votes that clients await also go to each {@link RegionCollector}.
 */
final class LeaderLink {
  private final StepClock clock;
  private final Outbox outbox;
  private final Keyring keys;
  private final Epoch epoch;
  private final Engine engine;
  private final StatusTable statuses;
  private final View view;
  private final boolean usesHubs;
  private final int leader;
  private final GroupHub groupHub;

  private final Deadline leaderSilence;
  private final Deadline nextDirectRequest;

  /** Exists if this replica leads through hubs. */
  private final @Nullable HubTable hubs;

  private final Predicate<VoteStatement> isAwaitedCommit;
  private final ReplyAggregator replies;
private final Map<String, Integer> collectorsByRegion;

  /** Exists if this replica is its region's collector. */
  private final @Nullable RegionCollector collector;

  /** The other members of this replica's group. */
  private final List<Integer> groupPeers;

  /** Hubs that have passed on an invalid signature. It may be the leader's, so none is blamed. */
  private final BitSet ignoredHubs = new BitSet();

  /** The replica that passed on the latest proposal, and so takes the answers. */
  private int upstream;

  private boolean hasProposal;
  private long proposedHeight;
  private @Nullable EngineMessage lastVote;

  /** Creates the link of the current view. */
  LeaderLink(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      Keyring keys,
      Epoch epoch,
      Engine engine,
      StatusTable statuses,
      IntPredicate isLaneLeader,
      Predicate<VoteStatement> isAwaitedCommit, ReplyAggregator replies) {
    this.clock = clock;
    this.outbox = outbox;
    this.keys = keys;
    this.epoch = epoch;
    this.engine = engine;
    this.statuses = statuses;
    this.view = engine.getView();
    this.leader = engine.getLeader();
    this.groupHub = new GroupHub(clock, outbox, epoch, this::sendReport);
    this.isAwaitedCommit = isAwaitedCommit;
this.replies = replies;
    this.collectorsByRegion = RegionCollector.selectCollectors(epoch, epoch.getValidators(), view);
    this.collector =
        collectorsByRegion.containsValue(outbox.getSelf())
            ? new RegionCollector(clock, epoch, epoch.getValidators(), view, outbox.getSelf())
            : null;

    this.leaderSilence = new Deadline(clock);
    this.nextDirectRequest = new Deadline(clock);
    this.usesHubs = engine.getConfig().usesHubs();
    this.hubs =
        usesHubs && isLeader()
            ? new HubTable(outbox.getSelf(), clock, random, epoch, isLaneLeader)
            : null;
    this.groupPeers = usesHubs ? listGroupPeers() : List.of();
    this.upstream = leader;
    leaderSilence.restart(epoch.getTiming().proposalTimeoutMs());
  }

  View getView() {
    return view;
  }

  /** Returns whether a proposal is overdue, even for an idle log. */
  boolean isLeaderSilent() {
    return leaderSilence.hasExpired();
  }

  /** Returns whether this replica is to have a hub, and no proposal has named one yet. */
  boolean isAwaitingFirstProposal() {
    return usesHubs && !isLeader() && !hasProposal;
  }

  boolean hasCertifiedBlock() {
    return engine.getHighestCertificate().getView().equals(view);
  }

  /** Sends a message of the engine. A proposal or vote that is sent again bypasses the hubs. */
  void multicast(Collection<Integer> members, EngineMessage message) {
if (message instanceof EngineMessage.Heartbeat heartbeat) {
  sendReplySet(hubs == null ? members : hubs.listFirstHops(), heartbeat.highest());
}
switch (message) {
      case EngineMessage.Propose(Proposal proposal, _)
          when hubs != null && proposal.getHeight() > proposedHeight -> {
        proposedHeight = proposal.getHeight();
        hubs.onProposal();
        hubs.listRoutes().forEach(route -> sendOnRoute(route, message));
      }
      case EngineMessage.Heartbeat _ when hubs != null ->
          hubs.listRoutes().forEach(route -> sendOnRoute(route, message));
      case EngineMessage.Vote vote when members.contains(leader) && vote.statement().isCommitVote() ->
  sendAnswer(new PeerMessage.Agreement(message));
case EngineMessage.Vote _ when members.contains(leader) && !message.equals(lastVote) -> {
        lastVote = message;
        sendAnswer(new PeerMessage.Agreement(message));
      }
      default -> outbox.multicast(members, new PeerMessage.Agreement(message));
    }
  }

  /** Sends a status to the leader itself. */
  void sendDirectly(OrderingMessage.Status status) {
    outbox.send(leader, status);
  }

  /** Asks {@code members} to repeat their statuses, which their hubs may have withheld. */
  void requestStatuses(Collection<Integer> members) {
    if (usesHubs) {
      outbox.multicast(members, createDirectRequest());
    }
  }

  /** Sends this replica's vote or status toward the leader. */
  void sendAnswer(PeerMessage.Scoped answer) {
    if (upstream == outbox.getSelf() && !isLeader()) {
      groupHub.addAnswer(upstream, answer);
    } else {
      outbox.send(upstream, answer);
      if (upstream == leader && answer instanceof PeerMessage.Agreement(EngineMessage.Vote vote)) {
        copyToCollectors(Map.of(outbox.getSelf(), vote));
      }
    }
  }

  private void sendReport(GroupReport report) {
    outbox.send(leader, report);
    copyToCollectors(report.votes());
  }

  /** Reports a vote of the leader, which its engine has counted. */
void onOwnVote(EngineMessage.Vote vote) {
  replies.addVote(outbox.getSelf(), vote);
  copyToCollectors(Map.of(outbox.getSelf(), vote));
}

private void sendReplySet(Collection<Integer> members, QuorumCertificate certificate) {
  ReplySet set = replies.findSet(certificate);
  if (set != null) {
    outbox.multicast(members, set);
    outbox.send(outbox.getSelf(), set);
  }
}

/** Checks the route and the size of a set, and passes it on if this replica is a hub. */
boolean acceptReplySet(int sender, ReplySet set) {
  boolean isFromAggregator = sender == leader || Objects.equals(sender, collectorsByRegion.get(epoch.getMember(outbox.getSelf()).region()));
  int committeeSize = Math.ceilDiv(epoch.getValidators().getSize(), epoch.getLaneCount());
  if (!(isFromAggregator || sender == upstream) || set.replies().size() > Quorums.getReplyThreshold(committeeSize)) {
    return false;
  }
  if (upstream == outbox.getSelf()) {
    groupHub.forwardReplySet(set);
  }
  return true;
}

private void copyToCollectors(Map<Integer, EngineMessage.Vote> votes) {
  Map<Integer, EngineMessage.Vote> copies = new TreeMap<>(votes);
  copies.values().removeIf(vote -> !isAwaitedCommit.test(vote.statement()));
  if (!copies.isEmpty() && RegionCollector.areCopiesAffordable(clock, epoch)) {
    outbox.multicast(collectorsByRegion.values(), new GroupReport(epoch.getValidators().getEngine(), copies, Map.of()));
  }
}

/** Reports that an announcement from {@code sender} had a new certificate. */
  void onNewCertificate(int sender, PeerMessage announcement) {
    if (upstream == outbox.getSelf() && collectorsByRegion.containsValue(sender)) {
      groupHub.forwardCertificate(announcement);
    }
  }

  private void collectVote(
      RegionCollector regionCollector, int sender, int member, EngineMessage.Vote vote) {
    replies.addVote(member, vote);
QuorumCertificate commit = engine.getHighestCommit();
long committedHeight = commit == null ? epoch.getValidators().getGenesisCertificate().getProposal().height() : commit.getCommitted().height();
QuorumCertificate certificate = regionCollector.addVote(sender, member, vote, committedHeight);
    if (certificate != null) {
      PeerMessage announcement =
          new PeerMessage.Agreement(new EngineMessage.Heartbeat(certificate));
      List<Integer> subscribers = regionCollector.listSubscribers(certificate.getProposal().height());
sendReplySet(subscribers, certificate);
outbox.multicast(subscribers, announcement);
      onNewCertificate(outbox.getSelf(), announcement);
      engine.onVerifiedCertificate(certificate);
    }
  }

  void onVote(int sender, EngineMessage.Vote vote) {
    groupHub.addAnswer(sender, new PeerMessage.Agreement(vote));
    if (!vote.statement().isCommitVote() && !statuses.hasVoted(sender, vote.statement().proposal().height())) {
      onBypass(sender);
    }
    recordVote(sender, vote);
    engine.onMessage(sender, vote);
  }

  /** A replica keeps the statuses that reach it early, for a view that it is about to lead. */
  void onStatus(int sender, OrderingMessage.Status status) {
    groupHub.addAnswer(sender, status);
    if (statuses.update(sender, status)) {
      onBypass(sender);
    }
  }

  void onReport(int sender, GroupReport report) {
    if (collector != null) {
      report.votes().forEach((member, vote) -> collectVote(collector, sender, member, vote));
    }
    if (hubs == null) {
      return;
    }
    for (int member : hubs.onReport(sender)) {
      OrderingMessage.Status status = report.statuses().get(member);
      // A hub must not overwrite what a member has sent directly.
      if (status != null && !hubs.isBypassing(member)) {
        statuses.update(member, status);
      }
      EngineMessage.Vote vote = report.votes().get(member);
      if (vote != null) {
        recordVote(member, vote);
        engine.onForwardedVote(member, vote);
      }
    }
  }

  /** Checks a broadcast's route and novelty, and only then its signature. */
  boolean acceptBroadcast(int sender, GroupBroadcast broadcast) {
    if (broadcast.hub() == outbox.getSelf()) {
      return sender == broadcast.leader();
    }
    if (sender != broadcast.hub()
        || ignoredHubs.get(sender)
        || !broadcast.members().contains(outbox.getSelf())
        || !engine.isNew(broadcast.leader(), broadcast.message())) {
      return false;
    }
    ignoredHubs.set(sender, !BroadcastSignatures.verifyBroadcast(epoch, broadcast));
    return !ignoredHubs.get(sender);
  }

  /**
   * Reports an authentic broadcast whose content was new to the engine. A hub forwards no other,
   * and only to its own group, so a lying leader cannot make it fill its control queues.
   */
  void onNewBroadcast(GroupBroadcast broadcast) {
    if (broadcast.hub() == outbox.getSelf()
        && broadcast.leader() == leader
        && broadcast
            .members()
            .equals(groupPeers.stream().filter(broadcast.members()::contains).toList())) {
      groupHub.forwardBroadcast(broadcast);
    }
  }

  /** Reports a new proposal that came through {@code hub}, which is the leader for a direct one. */
  void onProposal(int hub) {
    upstream = hub;
    hasProposal = true;
    leaderSilence.restart(epoch.getTiming().proposalTimeoutMs());
  }

  void onBypass(int member) {
    if (hubs != null && engine.isAccepted(member)) {
      hubs.onBypass(member);
    }
  }

  void onInvalidForwardedVote(int member) {
    statuses.onVote(member, 0);
    Objects.requireNonNull(hubs).onInvalidVote(member);
  }

  void poll() {
    groupHub.poll();
    if (usesHubs
        && !isLeader()
        && isLeaderSilent()
        && nextDirectRequest.restartIfExpired(epoch.getTiming().proposalTimeoutMs())) {
      outbox.send(leader, createDirectRequest());
    }
  }

  private PeerMessage createDirectRequest() {
    return new OrderingMessage.DirectRouteRequest(epoch.getValidators().getEngine());
  }

  private void recordVote(int member, EngineMessage.Vote vote) {
if (isLeader()) {
replies.addVote(member, vote);
}
    if (engine.isAccepted(member) && !vote.statement().isCommitVote()) { statuses.onVote(member, vote.statement().proposal().height());
    }
  }

  private void sendOnRoute(HubTable.Route route, EngineMessage message) {
    if (route.hub() == HubTable.NO_HUB) {
      outbox.multicast(route.members(), new PeerMessage.Agreement(message));
    } else {
      outbox.send(
          route.hub(),
          BroadcastSignatures.signBroadcast(
              epoch, keys.selectKeys(epoch.getConfiguration()), route, message));
    }
  }

  boolean isLeader() {
    return leader == outbox.getSelf();
  }

  private List<Integer> listGroupPeers() {
    return HubTable.listGroups(epoch, leader).stream()
        .filter(group -> group.contains(outbox.getSelf()))
        .flatMap(List::stream)
        .filter(member -> member != outbox.getSelf())
        .sorted()
        .toList();
  }
}
