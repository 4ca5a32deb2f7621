package org.zinnia.tierlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.RoundStart;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockResponse;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.Agreement;
import org.zinnia.tierlog.dissemination.MemoryStore;
import org.zinnia.tierlog.dissemination.RecordingShell;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.ObjectGraph;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Running replicas receive hostile messages. Any exception would stop a replica in production. */
class FaultyPeerTest {
  private static final int MEMBER_COUNT = 8;
  private static final int COMMITTEE_SIZE = 4;
  private static final int EPOCH_DURATION_MS = 3000;
  private static final int MIN_EPOCH_BLOCKS = 16;
  private static final int MUTATIONS_PER_PACKET = 12;

  private final SigningCluster keys =
      new SigningCluster(MEMBER_COUNT, MEMBER_COUNT / COMMITTEE_SIZE, EPOCH_DURATION_MS);
  private final LockstepCluster cluster = new LockstepCluster(keys);
  private final MessageReader reader = new MessageReader(new EpochChain(keys.getEpoch()));
  private int deliveredCount;

  static IntStream listSeeds() {
    return IntStream.range(0, MEMBER_COUNT * MutationFuzzer.getScale());
  }

  /**
   * Each member is the faulty one in turn, so every leader's role is covered. It sends mutations of
   * its own messages ahead of them, and mutations of other members' messages as its own.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void mutatedMessagesOfOnePeerNeitherStopNorSplitTheOthers(int seed) {
    int faultyMember = seed % MEMBER_COUNT;
    MutationFuzzer fuzzer = new MutationFuzzer(seed);

    cluster.runFor(
        4500,
        packet -> {
          PeerMessage original = reader.readMessage(packet.frame()).getMessage();
          int count = packet.sender() == faultyMember ? MUTATIONS_PER_PACKET : 1;
          for (int i = 0; i < count; i++) {
            deliverIf(
                faultyMember,
                packet.recipient(),
                fuzzer.mutate(packet.frame()),
                mutant -> getCheckedParts(mutant).equals(getCheckedParts(original)));
          }
        });
    long previousSize = getLogSize((faultyMember + 1) % MEMBER_COUNT);
    cluster.runFor(3500, _ -> {});

    assertThat(deliveredCount).isGreaterThan(1000);
    assertLogsAgree();
    assertThat(getLogSize((faultyMember + 1) % MEMBER_COUNT)).isGreaterThan(previousSize);
  }

  /** Every lane certificate verifies, as it would if the committee had signed it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void committeesThatCertifyAnythingNeitherStopNorSplitTheReplicas(int seed) {
    LaneMessageForger forger = new LaneMessageForger(seed, COMMITTEE_SIZE);
    keys.getBls().corruptSetsOfSize(COMMITTEE_SIZE);
    // Forgeries bear the recipient's own bit, which it would take for a rollback while it recovers.
    cluster.runFor(2500, _ -> {});

    cluster.runFor(
        7500,
        packet -> {
          if (reader.readMessage(packet.frame()).getMessage() instanceof BatchDelivery delivery) {
            for (int i = 0; i <= seed % 4; i++) {
              Bytes frame = forger.forgeMessage(delivery.proposal()).toBytes();
              deliverIf(packet.sender(), packet.recipient(), frame, _ -> true);
            }
          }
        });

    assertThat(deliveredCount).isPositive();
    assertLogsAgree();
    // An epoch whose lanes are suspended has too few blocks to end after one duration.
    assertThat(cluster.getReplica(0).getStatus().epoch()).isBetween(2L, 3L);
    assertThat(cluster.getCheckpoints(0).getLast().timestampMs())
        .isGreaterThanOrEqualTo(3 * EPOCH_DURATION_MS);
    assertBlocksAndBoundariesAreOnTime(cluster.getCheckpoints(0));
  }

  private void assertBlocksAndBoundariesAreOnTime(List<Checkpoint> checkpoints) {
    long epochStartHeight = 0;
    for (int index = 1; index < checkpoints.size(); index++) {
      Checkpoint parent = checkpoints.get(index - 1);
      Checkpoint next = checkpoints.get(index);
      boolean isBoundaryDue =
          parent.height() >= epochStartHeight + MIN_EPOCH_BLOCKS
              && next.timestampMs() / EPOCH_DURATION_MS > parent.timestampMs() / EPOCH_DURATION_MS;
      assertThat(next.isBoundary()).as("boundary at %s", next).isEqualTo(isBoundaryDue);
      assertThat(next.timestampMs() - parent.timestampMs())
          .as("gap before %s", next)
          .isLessThan(keys.getEpoch().getParameters().blockTimeoutMs());
      epochStartHeight = isBoundaryDue ? next.height() : epochStartHeight;
    }
  }

  @Test
  void votesForFutureViewsAndEpochsOfBothTiersLevelOffInMemory() {
    cluster.runFor(2000, _ -> {});
    List<Integer> committee = keys.getEpoch().getCommittees().getFirst().getMembers();
    int victim = committee.getFirst();
    sendFutureVotes(committee.getLast(), victim, 100);
    int objectCount = countObjects(victim);
    long previousSize = getLogSize(victim);

    sendFutureVotes(committee.getLast(), victim, 100_000);

    assertThat(countObjects(victim)).isEqualTo(objectCount);
    cluster.runFor(3000, _ -> {});
    assertThat(cluster.getReplica(victim).getStatus().epoch()).isOne();
    assertThat(getLogSize(victim)).isGreaterThan(previousSize);
  }

  /** The leader's own engines see no fault: the message is for another committee's lane. */
  @Test
  void aLeaderThatMisbehavesOutsideItsEngineIsReplaced() {
    Epoch epoch = keys.getEpoch();
    cluster.runFor(1500, _ -> {});
    int leader = cluster.getReplica(0).getStatus().topLayerLeader();
    int[] others = IntStream.range(0, MEMBER_COUNT).filter(member -> member != leader).toArray();

    for (int member : others) {
      EngineId foreignLane = new EngineId(0, 1 - epoch.getLane(member));
      Bytes frame =
          new PeerMessage.Agreement(
                  new EngineMessage.NonceRequest(foreignLane, new Nonce(0, 0), false))
              .toBytes();
      deliverIf(leader, member, frame, _ -> true);
    }
    cluster.runFor(500, _ -> {});

    for (int member : others) {
      ReplicaStatus status = cluster.getReplica(member).getStatus();
      assertThat(status.epoch()).isZero();
      assertThat(status.topLayerLeader()).isNotEqualTo(leader);
    }
  }

  @Test
  void aReplicaThatExceedsItsCreditWithSmallBundlesIsLimitedByTheLaneLeader() {
    cluster.runFor(1500, _ -> {});
    int leader = cluster.getReplica(0).getStatus().laneLeaders().getFirst();
    int sender = (leader + 1) % MEMBER_COUNT;
    long previousSize = getLogSize(leader);

    for (int sequence = 0; sequence < 2000; sequence++) {
      Bundle bundle = keys.createBundle(new StreamId(sender, 1), sequence, 1, 8).getBundle();
      Bytes frame =
          new BundleForward(new EngineId(0, 0), BundleForward.Route.ENTRY, bundle).toBytes();
      deliverIf(sender, leader, frame, _ -> true);
    }
    cluster.runFor(1400, _ -> {});

    // The leader queues little more than 1 MiB of cost, and the other members submit ten a second.
    assertThat(getLogSize(leader) - previousSize).isBetween(256L, 320L);
  }

  @Test
  void aRelayDoesNotPassOnABatchThatItsHubHasForged() {
    SigningCluster largeKeys = new SigningCluster(18, 2);
    LockstepCluster large = new LockstepCluster(largeKeys);
    MessageReader largeReader = new MessageReader(new EpochChain(largeKeys.getEpoch()));
    ValidatorSet committee = largeKeys.getEpoch().getCommittees().getFirst();
    RelayPlan plan = RelayPlan.createFirst(largeKeys.getEpoch(), committee);
    int leader = committee.getLeader(View.FIRST);
    List<Integer> relays =
        committee.getMembers().stream()
            .filter(member -> member != leader && plan.getRelayParent(member) != leader)
            .toList();
    BatchBody body =
        BatchBody.concatenate(List.of(largeKeys.createBundle(new StreamId(1, 1), 5, 1, 8)));
    Proposal forged = largeKeys.createBatch(0, largeKeys.getLaneGenesis(0), body.getBatch());
    Bytes frame = new BatchDelivery(forged, null, false, body.getEncoding()).toBytes();

    for (int relay : relays) {
      large.getReplica(relay).onMessage(plan.getRelayParent(relay), largeReader.readMessage(frame));
    }

    assertThat(relays).isNotEmpty();
    large.runFor(1500, packet -> assertThat(packet.frame()).isNotEqualTo(frame));
    assertThat(large.getReplica(0).getStatus().laneOrderedBytes().getFirst()).isPositive();
  }

  private void sendFutureVotes(int sender, int recipient, int roundCount) {
    for (long round = Limits.MAX_COUNTER; round > Limits.MAX_COUNTER - roundCount; round--) {
      for (long epoch : List.of(0L, 1L, round)) {
        for (int lane : List.of(EngineId.TOP_LAYER, 0)) {
          VoteStatement statement =
              new VoteStatement(
                  new EngineId(epoch, lane),
                  new View(round, 0),
                  new ProposalRef(round, Hash.ZERO),
                  null);
          Bytes frame =
              new Agreement(new Vote(statement, AggregateSignature.NONE.signature())).toBytes();
          cluster.getReplica(recipient).onMessage(sender, reader.readMessage(frame));
        }
      }
    }
  }

  private void deliverIf(int sender, int recipient, Bytes frame, Predicate<PeerMessage> filter) {
    InboundMessage message;
    try {
      message = reader.readMessage(frame);
    } catch (DecodeException _) {
      return;
    }
    if (sender != recipient && filter.test(message.getMessage())) {
      cluster.getReplica(recipient).onMessage(sender, message);
      deliveredCount++;
    }
  }

  /**
   * Returns the parts whose mutation makes an engine ignore the sender for the rest of the epoch,
   * which would hide all later mutations. FollowerTest and LeaderTest cover those.
   */
  private static List<?> getCheckedParts(PeerMessage message) {
    return switch (message) {
      case BatchDelivery delivery ->
          getCheckedParts(
              new Agreement(new Propose(delivery.proposal(), delivery.viewCertificate())));
      case Agreement(Propose(Proposal proposal, ViewCertificate certificate)) ->
          Arrays.asList(
              proposal.getView(), proposal.getHeight(), proposal.getJustify(), certificate);
      case Agreement(Vote vote) -> List.of(vote.signature());
      case Agreement(ViewAnswer answer) -> List.of(answer.signature());
      case Agreement(Heartbeat heartbeat) -> List.of(heartbeat);
      case Agreement(NewView newView) -> List.of(newView.timeoutVotes(), newView.highest());
      case Agreement(TimeoutVote timeoutVote) ->
          List.of(timeoutVote.signature(), timeoutVote.progress());
      case Agreement(RoundStart start) -> List.of(start);
      case Agreement(Report report) -> List.of(report);
      case Agreement(RecoveryAnswer answer) -> List.of(answer.progress());
      case BlockResponse response -> Collections.singletonList(response.certificate());
      default -> List.of();
    };
  }

  private int countObjects(int member) {
    return ObjectGraph.countReachable(
        cluster.getReplica(member),
        RecordingShell.class,
        MemoryStore.class,
        Epoch.class,
        ValidatorSet.class);
  }

  private long getLogSize(int member) {
    return cluster.getReplica(member).getStatus().checkpoint().logSize();
  }

  private void assertLogsAgree() {
    List<List<Checkpoint>> logs =
        IntStream.range(0, MEMBER_COUNT).mapToObj(cluster::getCheckpoints).toList();
    List<Checkpoint> longest = Collections.max(logs, Comparator.comparingInt(List::size));
    assertThat(logs)
        .allSatisfy(log -> assertThat(log).isNotEmpty().isEqualTo(longest.subList(0, log.size())));
  }
}
