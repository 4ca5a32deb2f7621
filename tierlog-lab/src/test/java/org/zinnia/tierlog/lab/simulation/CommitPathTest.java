package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** Pipelined blocks, collectors and early replies, on idle machines. Times are virtual. */
class CommitPathTest {
  private static final Bytes FORGED_REPLY = Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES]);

  private final Map<Long, Long> proposalTimesMs = new HashMap<>();
  private final List<Long> overseasDelaysMs = new ArrayList<>();
  private final Map<ProposalRef, Long> batchTimesMs = new HashMap<>();
  private final List<Long> laneDelaysMs = new ArrayList<>();
  private final Set<Integer> faultyMembers = new HashSet<>();
  private int faultCount;

  enum Fault {
    /** Its votes reach only the collectors, so every correct member must still vote. */
    VOTES_ONLY_TO_COLLECTORS,
    FORGES_COPIES,
    DROPS_CERTIFICATES,
    DROPS_REPLY_SETS,
    FORGES_REPLIES
  }

  /** Two rounds of the central leader take 92 ms, and its announcement 51 ms more to overseas. */
  @ParameterizedTest(name = "{0} members")
  @ValueSource(ints = {24, 105})
  void theFarthestRegionHasAReceiptBeforeTheLeaderCouldAnnounceTheCommit(int memberCount) {
    Cluster cluster = startCluster(createSpec(memberCount));

    cluster.getScheduler().runFor(2000);

    assertThat(overseasDelaysMs).hasSizeGreaterThan(10);
    assertThat(overseasDelaysMs.stream().sorted().toList().get(overseasDelaysMs.size() / 2))
        .isLessThan(92 + 51);
  }

  @ParameterizedTest(name = "{0} members")
  @ValueSource(ints = {24, 105})
  void withoutFaultsRepliesNeedNoMessagesOfTheirOwn(int memberCount) {
    Cluster cluster = startCluster(createSpec(memberCount));
    List<PeerMessage> replyMessages = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof ReplyMessage.ReplyRequest) {
              replyMessages.add(message);
            }
          }
        });

    cluster.getScheduler().runFor(6000);

    assertThat(overseasDelaysMs).hasSizeGreaterThan(10);
    assertThat(replyMessages).isEmpty();
  }

  @Test
  void receiptsArriveIfNobodySendsReplySets() {
    Cluster cluster =
        startCluster(
            Fixtures.addHooks(
                createSpec(16),
                new ServerHooks() {
                  @Override
                  public Network decorateNetwork(Network network) {
                    return (members, message) -> {
                      if (!(message instanceof OrderingMessage.ReplySet)) {
                        network.multicast(members, message);
                      }
                    };
                  }
                }));

    cluster.getScheduler().runFor(12_000);

    assertThat(overseasDelaysMs).hasSizeGreaterThan(50).allMatch(delayMs -> delayMs < 250);
  }

  /** Bug 1520: the state waited for every fourth block, and for idle blocks to certify it. */
  @ParameterizedTest(name = "{0} members")
  @ValueSource(ints = {24, 105})
  void aQuietLogCertifiesAnOutcomeWithin170MsOfTheReceiptAndThenIdles(int memberCount) {
    Cluster cluster =
        Fixtures.startCluster(
            createSpec(memberCount).withProtocolVersion(ProtocolVersion.LATEST),
            Invariant::createSafetyInvariants);
    cluster.getMachines().forEach(machine -> machine.setQueueDelayUs(0));
    Scheduler scheduler = cluster.getScheduler();
    scheduler.runFor(3000);
    SimulatedClient client = cluster.addClient(new StreamId(15, 0), 1 << 28, 0);
    Machine entry = cluster.getSite(15);

    for (int count = 0; count < 4; count++) {
      long sequence = client.createInstruction();
      assertThat(scheduler.runUntil(() -> client.getSavedCount() > sequence, 2000)).isTrue();
      long height = entry.getLog().getCommittedHeight();
      assertThat(scheduler.runUntil(() -> entry.getServedHeight() >= height, 170)).isTrue();
      scheduler.runFor(1000);
      assertThat(entry.getLog().getCommittedHeight()).isLessThan(height + 8);
    }
  }

  @Test
  void aLaneCommitsInLessThanTwoRoundTripsOfItsLeader() {
    startCluster(createSpec(24));

    assertThat(laneDelaysMs.stream().sorted().toList().get(laneDelaysMs.size() / 2)).isLessThan(92);
  }

  @ParameterizedTest
  @EnumSource
  void aFaultyThirdCostsNoViewChange(Fault fault) {
    ClusterSpec spec = createSpec(16);
    for (int member = 0; member < spec.memberCount(); member++) {
      spec =
          spec.withMachine(
              member, new ClusterSpec.MachineSpec(member, createHooks(member, fault), true));
    }
    Cluster cluster = startCluster(spec);
    cluster.addObserver(new NoViewChange());
    // These include the collectors of all three regions.
    faultyMembers.addAll(List.of(0, 2, 3, 5, 7));

    cluster.getScheduler().runFor(5000);

    new ProgressResumes(cluster).waitUntilSaved();
    assertThat(faultCount).isPositive();
    assertThat(overseasDelaysMs).hasSizeGreaterThan(10).allMatch(delayMs -> delayMs < 1000);
  }

  @Test
  void executionMayLagFor64ConfiguredIntervalsBeforeTheLogWaits() {
    Cluster cluster = startCluster(createSpec(16));
    cluster.addClient(new StreamId(1, 0), 10, 0);
    cluster.getScheduler().runFor(1000);
    cluster.getMachines().forEach(machine -> machine.setExtraExecutionMs(20_000));
    LongSupplier logSize = () -> cluster.getSite(0).getStatus().checkpoint().logSize();

    cluster.getScheduler().runFor(5000);
    long earlySize = logSize.getAsLong();
    cluster.getScheduler().runFor(2500);
    long lateSize = logSize.getAsLong();
    cluster.getScheduler().runFor(1000);

    assertThat(lateSize).isGreaterThan(earlySize).isEqualTo(logSize.getAsLong());
  }

  private static ClusterSpec createSpec(int memberCount) {
    return ClusterSpec.create(memberCount, 1 + memberCount / 35, Fixtures.readContinentalNetwork())
        .withLeaderRegion();
  }

  /** Starts a client at member 15, which is overseas. */
  private Cluster startCluster(ClusterSpec spec) {
    Cluster cluster = Fixtures.startCluster(spec, Invariant::createSafetyInvariants, 15);
    cluster.getMachines().forEach(machine -> machine.setQueueDelayUs(0));
    cluster.addObserver(
        new Observer() {
          @Override
          public void onProposalAppended(Machine machine, Proposal proposal) {
            if (proposal.getEngine().isTopLayer()) {
              proposalTimesMs.putIfAbsent(proposal.getHeight(), cluster.getScheduler().getNowMs());
            } else {
              batchTimesMs.putIfAbsent(proposal.getRef(), cluster.getScheduler().getNowMs());
            }
          }

          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof DisseminationMessage.LaneCommit(QuorumCertificate commit)
                && batchTimesMs.containsKey(commit.getCommitted())) {
              laneDelaysMs.add(
                  cluster.getScheduler().getNowMs() - batchTimesMs.remove(commit.getCommitted()));
            }
          }

          @Override
          public void onSaved(SavedCheckpoint saved, Run run) {
            overseasDelaysMs.add(
                cluster.getScheduler().getNowMs()
                    - proposalTimesMs.get(saved.order().checkpoint().height()));
          }
        });
    cluster.getScheduler().runFor(3000);
    overseasDelaysMs.clear();
    return cluster;
  }

  private ServerHooks createHooks(int member, Fault fault) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          PeerMessage sent =
              faultyMembers.contains(member)
                  ? applyFault(fault, message, members.size() > 1)
                  : message;
          faultCount += message.equals(sent) ? 0 : 1;
          if (sent != null) {
            network.multicast(members, sent);
          }
        };
      }
    };
  }

  private static PeerMessage applyFault(Fault fault, PeerMessage message, boolean isCopy) {
    return switch (message) {
      case PeerMessage.Agreement(EngineMessage.Vote vote)
          when fault == Fault.VOTES_ONLY_TO_COLLECTORS && vote.getEngine().isTopLayer() ->
          null;
      case PeerMessage.Agreement(EngineMessage.Vote _)
          when fault == Fault.VOTES_ONLY_TO_COLLECTORS && !isCopy ->
          null;
      case PeerMessage.Agreement(EngineMessage.Vote vote)
          when fault == Fault.FORGES_COPIES && isCopy ->
          new PeerMessage.Agreement(forgeVote(vote));
      case PeerMessage.Agreement(EngineMessage.Heartbeat _)
          when fault == Fault.DROPS_CERTIFICATES ->
          null;
      case OrderingMessage.ReplySet _ when fault == Fault.DROPS_REPLY_SETS -> null;
      case OrderingMessage.ReplySet set when fault == Fault.FORGES_REPLIES ->
          new OrderingMessage.ReplySet(
              set.engine(),
              set.height(),
              set.replies().stream()
                  .map(reply -> new Reply(reply.member(), FORGED_REPLY))
                  .toList());
      case PeerMessage.Agreement(EngineMessage.Vote vote)
          when fault == Fault.FORGES_REPLIES && vote.reply() != null ->
          new PeerMessage.Agreement(
              new EngineMessage.Vote(vote.statement(), vote.signature(), FORGED_REPLY));
      case OrderingMessage.GroupReport report when fault == Fault.FORGES_COPIES -> {
        Map<Integer, EngineMessage.Vote> votes = new TreeMap<>(report.votes());
        votes.replaceAll((_, vote) -> forgeVote(vote));
        yield new OrderingMessage.GroupReport(report.engine(), votes, report.statuses());
      }
      default -> message;
    };
  }

  private static EngineMessage.Vote forgeVote(EngineMessage.Vote vote) {
    return new EngineMessage.Vote(vote.statement(), AggregateSignature.NONE.signature());
  }
}
