package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/**
 * Tier 2's rounds through hubs, in the smallest kind of cluster that uses them. Times are virtual.
 */
class HubTest {
  private static final int MEMBER_COUNT = 105;
  private static final ClusterSpec SPEC =
      ClusterSpec.create(MEMBER_COUNT, 3, Fixtures.readContinentalNetwork());
  private static final int WARM_UP_MS = 2000;

  private final Set<Integer> faultyMembers = new HashSet<>();
  private final Set<Integer> hubs = new HashSet<>();
  private int leader;
  private long leaderMessageCount;
  private long faultCount;

  /**
   * What a faulty member does as a hub. It withholds its own votes too, so every other one counts.
   */
  enum HubFault {
    DROPS_BROADCASTS,
    DROPS_VOTES,
    FORGES_VOTES,
    FORGES_BROADCASTS,
    HIDES_BATCHES,
    /** Drops votes, and accuses each correct hub in order to replace it. */
    CLAIMS_THE_ROLE
  }

  @Test
  void theLeaderExchangesFewerMessagesInARoundThanThereAreMembers() {
    Cluster cluster = startCluster(SPEC);
    leaderMessageCount = 0;
    long startHeight = cluster.getCommittedHeight();
    cluster.getScheduler().runFor(2000);

    long blockCount = cluster.getCommittedHeight() - startHeight;
    assertThat(blockCount).isGreaterThan(15);
    assertThat(leaderMessageCount / blockCount).isLessThan(MEMBER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losingEveryHubCostsNoViewChange(boolean closesConnections) {
    Cluster cluster = startCluster(SPEC);
    assertThat(hubs).hasSizeGreaterThan(8);
    hubs.stream()
        .map(cluster.getMachines()::get)
        .forEach(closesConnections ? Machine::killProcess : machine -> machine.setPaused(true));

    assertProgress(cluster, 2000);
  }

  @ParameterizedTest
  @EnumSource
  void faultyHubsCostNoViewChangeAndExcludeNobody(HubFault fault) {
    ClusterSpec spec = SPEC;
    for (int member = 0; member < MEMBER_COUNT; member++) {
      spec =
          spec.withMachine(
              member, new ClusterSpec.MachineSpec(member, createHooks(member, fault), true));
    }
    Cluster cluster = startCluster(spec);
    Stream.concat(
            hubs.stream().sorted(),
            IntStream.range(0, MEMBER_COUNT).boxed().toList().reversed().stream())
        .filter(member -> member != leader)
        .distinct()
        .limit(Quorums.getFaultTolerance(MEMBER_COUNT))
        .forEach(faultyMembers::add);

    assertProgress(cluster, 3000);
    assertThat(faultCount).isPositive();
  }

  /** The leader precedes each broadcast with a copy, which may name all members. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubForwardsEachBroadcastOnceAndOnlyToItsGroup(boolean namesAllMembers) {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            return (receivers, message) -> {
              if (message instanceof GroupBroadcast broadcast
                  && faultyMembers.contains(broadcast.leader())
                  && receivers.contains(broadcast.hub())) {
                faultCount++;
                network.multicast(receivers, namesAllMembers ? nameAllMembers(broadcast) : message);
              }
              network.multicast(receivers, message);
            };
          }
        };
    Cluster cluster = startCluster(Fixtures.addHooks(SPEC, hooks));
    Set<GroupBroadcast> forwarded = new HashSet<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof GroupBroadcast broadcast && machine.getMember() != leader) {
              assertThat(members).hasSizeLessThanOrEqualTo((int) Math.sqrt(MEMBER_COUNT));
              assertThat(forwarded.add(broadcast)).as("the broadcast is new").isTrue();
            }
          }
        });
    faultyMembers.add(leader);
    cluster.getScheduler().runFor(500);

    assertThat(faultCount).isPositive();
  }

  @Test
  void aLeaderWhoseOwnLinkDelaysEveryVoteIsReplacedOnce() {
    Cluster cluster = startCluster(SPEC);
    Machine slowLeader = cluster.getSite(leader);
    Machine follower = cluster.getSite((leader + 1) % MEMBER_COUNT);
    cluster.getMachines().forEach(cluster.getNetwork()::restoreUpload);
    cluster.getNetwork().limitUpload(slowLeader, 0.6);

    cluster.getScheduler().runFor(1500);

    assertThat(follower.getStatus().topLayerView().round()).isOne();
    assertThat(follower.getStatus().topLayerLeader()).isNotEqualTo(leader);
  }

  /** Bug 622: each repeated vote made the hub send a report to the leader and the collectors. */
  @Test
  void aHubReportsARepeatedVoteOnce() {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            return (receivers, message) -> {
              network.multicast(receivers, message);
              if (message instanceof PeerMessage.Agreement(EngineMessage.Vote vote)
                  && vote.getEngine().isTopLayer()) {
                network.multicast(receivers, message);
              }
            };
          }
        };
    Cluster cluster = startCluster(Fixtures.addHooks(SPEC, hooks));
    List<EngineMessage.Vote> reportedVotes = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof GroupReport report && members.contains(leader)) {
              reportedVotes.addAll(report.votes().values());
            }
          }
        });

    cluster.getScheduler().runFor(500);

    assertThat(reportedVotes.size()).isPositive().isEqualTo(Set.copyOf(reportedVotes).size());
  }

  /** Bug 800: the remedies for a late batch acted for each lane and each member. */
  @Test
  void theLeadersMessagesInAStallDoNotGrowWithTheLaneCount() {
    Cluster cluster = startManyLanes(message -> message);
    List<Integer> reminderSenders = new ArrayList<>();
    List<Long> repeatedHeights = new ArrayList<>();
    List<Machine> paused =
        cluster.getMachines().stream()
            .filter(machine -> machine.getMember() % 5 < 2 && machine.getMember() != leader)
            .toList();
    paused.forEach(machine -> machine.setPaused(true));
    cluster.getScheduler().runFor(400);
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof DisseminationMessage.LaneCommit
                && List.copyOf(members).equals(List.of(leader))) {
              reminderSenders.add(machine.getMember());
            } else if (message instanceof PeerMessage.Agreement(EngineMessage.Propose propose)
                && propose.getEngine().isTopLayer()) {
              repeatedHeights.add(propose.proposal().getHeight());
            }
          }
        });

    cluster.getScheduler().runFor(2L * cluster.getEpoch(0).getTiming().orderReminderMs());

    assertThat(reminderSenders.size()).isBetween(1, 4 * MEMBER_COUNT);
    assertThat(Collections.frequency(repeatedHeights, repeatedHeights.getFirst())).isLessThan(4);
    paused.forEach(machine -> machine.setPaused(false));
    new ProgressResumes(cluster).waitUntilSaved();
  }

  /** Bug 800: without statuses all lanes appear blocked, and each was announced to everyone. */
  @Test
  void aProbeAnnouncesOneLane() {
    AtomicBoolean areStatusesLost = new AtomicBoolean();
    Cluster cluster =
        startManyLanes(
            message ->
                switch (message) {
                  case OrderingMessage.Status _ when areStatusesLost.get() -> null;
                  case GroupReport report when areStatusesLost.get() ->
                      new GroupReport(report.engine(), report.votes(), Map.of());
                  default -> message;
                });
    List<PeerMessage> announcements = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof DisseminationMessage.LaneCommit
                && machine.getMember() == leader
                && members.size() > MEMBER_COUNT / 3) {
              announcements.add(message);
            }
          }
        });

    areStatusesLost.set(true);
    cluster.getScheduler().runFor(4L * cluster.getEpoch(0).getTiming().hubTimeoutMs());

    assertThat(announcements).hasSizeBetween(1, 2);
  }

  /** Bug 800: these statuses bypass the hubs, and delayed a new leader's first block. */
  @Test
  void aMemberSendsOneStatusBeforeTheFirstProposalOfAView() {
    AtomicBoolean areAnswersLost = new AtomicBoolean();
    Cluster cluster =
        startManyLanes(
            message ->
                areAnswersLost.get()
                        && message instanceof PeerMessage.Agreement(EngineMessage.ViewAnswer answer)
                        && answer.getEngine().isTopLayer()
                    ? null
                    : message);
    Machine follower = cluster.getSite((leader + 1) % MEMBER_COUNT);
    areAnswersLost.set(true);
    cluster.getSite(leader).setPaused(true);
    cluster.getScheduler().runUntil(() -> follower.getStatus().topLayerLeader() != leader, 2000);
    List<Integer> receivers = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof OrderingMessage.Status && machine.equals(follower)) {
              receivers.addAll(members);
            }
          }
        });

    cluster.getScheduler().runFor(600);

    assertThat(follower.getStatus().topLayerLeader()).isNotEqualTo(leader);
    assertThat(receivers).doesNotHaveDuplicates();
  }

  /** Starts 15 busy lanes. A message is dropped if {@code rewriter} returns null for it. */
  private Cluster startManyLanes(UnaryOperator<PeerMessage> rewriter) {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            return (members, message) ->
                Optional.ofNullable(rewriter.apply(message))
                    .ifPresent(sent -> network.multicast(members, sent));
          }
        };
    Cluster cluster =
        startCluster(
            Fixtures.addHooks(ClusterSpec.create(MEMBER_COUNT, 15, SPEC.network()), hooks));
    cluster.getEpoch(0).getCommittees().stream()
        .map(committee -> new StreamId(committee.getMembers().getFirst(), 1))
        .forEach(stream -> cluster.addClient(stream, 50, 0));
    cluster.getScheduler().runFor(1000);
    return cluster;
  }

  private static GroupBroadcast nameAllMembers(GroupBroadcast broadcast) {
    return new GroupBroadcast(
        broadcast.leader(),
        broadcast.hub(),
        IntStream.range(0, MEMBER_COUNT).filter(id -> id != broadcast.hub()).boxed().toList(),
        broadcast.message(),
        broadcast.signature());
  }

  private void assertProgress(Cluster cluster, long boundMs) {
    cluster.getScheduler().runFor(3000);
    new ProgressResumes(cluster).waitUntilSaved();
    assertThat(getMaxLatencyMs(cluster)).isLessThan(boundMs);
    assertThat(cluster.getMachines().get(leader).getStatus().topLayerLeader()).isEqualTo(leader);
  }

  private static long getMaxLatencyMs(Cluster cluster) {
    return cluster.getClients().stream()
        .flatMap(client -> client.getLatenciesMs().stream())
        .mapToLong(Number::longValue)
        .max()
        .orElseThrow();
  }

  private Cluster startCluster(ClusterSpec spec) {
    Cluster cluster = new Cluster(spec, Fixtures.SEED);
    leader = cluster.getEpoch(0).getValidators().getLeader(View.FIRST);
    Invariant.createSafetyInvariants(cluster).forEach(cluster::addObserver);
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof PeerMessage.Scoped scoped && scoped.engine().isTopLayer()) {
              leaderMessageCount +=
                  machine.getMember() == leader ? members.size() : members.contains(leader) ? 1 : 0;
            }
            if (message instanceof GroupBroadcast broadcast) {
              hubs.add(broadcast.hub());
            }
          }
        });
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.getScheduler().runFor(WARM_UP_MS);
    leader = cluster.getMachines().getFirst().getStatus().topLayerLeader();
    hubs.clear();
    cluster.getScheduler().runFor(1000);
    IntStream.range(0, MEMBER_COUNT)
        .filter(member -> !hubs.contains(member))
        .limit(4)
        .forEach(member -> cluster.addClient(new StreamId(member, 0), 50, 0));
    cluster.getScheduler().runFor(1000);
    return cluster;
  }

  private ServerHooks createHooks(int member, HubFault fault) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          PeerMessage sent =
              faultyMembers.contains(member) ? applyFault(member, fault, message) : message;
          if (sent != null) {
            network.multicast(members, sent);
          }
        };
      }
    };
  }

  private PeerMessage applyFault(int member, HubFault fault, PeerMessage message) {
    faultCount += message instanceof GroupBroadcast ? 1 : 0;
    return switch (message) {
      case PeerMessage.Agreement(EngineMessage.Vote vote) when vote.getEngine().isTopLayer() ->
          fault == HubFault.CLAIMS_THE_ROLE
              ? new OrderingMessage.DirectRouteRequest(vote.getEngine())
              : null;
      case GroupBroadcast _ when fault == HubFault.DROPS_BROADCASTS -> null;
      case GroupBroadcast(
              int author,
              int hub,
              List<Integer> members,
              EngineMessage.Propose(Proposal original, _),
              Bytes signature)
          when fault == HubFault.FORGES_BROADCASTS ->
          // Without a valid signature, an unanchored proposal must not be held against the leader.
          new GroupBroadcast(
              author,
              hub,
              members,
              new EngineMessage.Propose(
                  new Proposal(
                      original.getView(),
                      original.getParent(),
                      new QuorumCertificate(
                          original.getJustify().statement(), AggregateSignature.NONE),
                      List.of(),
                      original.getPayload()),
                  null),
              signature);
      case GroupReport report -> falsifyReport(member, fault, report);
      default -> message;
    };
  }

  private static GroupReport falsifyReport(int hub, HubFault fault, GroupReport report) {
    Map<Integer, EngineMessage.Vote> votes = new TreeMap<>(report.votes());
    Map<Integer, OrderingMessage.Status> statuses = new TreeMap<>(report.statuses());
    votes.remove(hub);
    switch (fault) {
      case DROPS_VOTES, CLAIMS_THE_ROLE -> votes.clear();
      case FORGES_VOTES ->
          votes.replaceAll(
              (_, vote) ->
                  new EngineMessage.Vote(vote.statement(), AggregateSignature.NONE.signature()));
      case HIDES_BATCHES -> statuses.clear();
      case DROPS_BROADCASTS, FORGES_BROADCASTS -> {}
    }
    return new GroupReport(report.engine(), votes, statuses);
  }
}
