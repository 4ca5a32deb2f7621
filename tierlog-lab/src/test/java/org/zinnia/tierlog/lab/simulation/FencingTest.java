package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.NoFalseAccusation;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** Evidence of another process must not stop the only process that a member has left. */
class FencingTest {
  private static final int STALL_MS = 10_000;

  /** What {@link #liar} sends to member 3, besides the messages of a correct replica. */
  private final Queue<PeerMessage> injectedMessages = new ArrayDeque<>();

  private Cluster cluster;
  private int liar;

  /** The messages that the first host of member 3 does not receive. */
  private Predicate<PeerMessage> isDropped = _ -> false;

  /** Bug 450. */
  @ParameterizedTest(name = "endsEpoch={0}")
  @ValueSource(booleans = {false, true})
  void aReplacedProcessThatInstallsASnapshotDoesNotFenceItsReplacement(boolean endsEpoch) {
    wakeReplacedProcessBySnapshot(endsEpoch, ServerHooks.NONE);

    isDropped = _ -> false;
    cluster.getScheduler().runFor(STALL_MS);

    assertThat(Fixtures.getMachines(cluster, 3, 4))
        .map(Machine::getFenceCount)
        .containsExactly(1, 0);
  }

  /** Bug 450. */
  @Test
  void oneProcessRemainsIfNoPeerHasTheStartProofOfTheReplacement() {
    wakeReplacedProcessBySnapshot(
        /* endsEpoch= */ true,
        dropSentMessages(message -> message instanceof PeerMessage.StartNotice));
    isDropped =
        message ->
            message instanceof PeerMessage.Scoped || message instanceof PeerMessage.StartAnswer;
    // Every certificate now has a signature of the replacement.
    getMachine(1).killProcess();
    commitBlocks(8);

    isDropped = message -> message instanceof PeerMessage.Scoped;
    cluster.getScheduler().runFor(1000);
    getMachine(1).startProcess();
    isDropped = _ -> false;
    cluster.getScheduler().runFor(STALL_MS);

    assertThat(Fixtures.getMachines(cluster, 3, 4))
        .map(Machine::getFenceCount)
        .containsExactlyInAnyOrder(0, 1);
    getMachine(1).killProcess();
    commitBlocks(8);
  }

  /** Bug 1172. */
  @Test
  void theReplacementRemainsIfItsFirstStartNoticeIsLost() {
    AtomicInteger noticeCount = new AtomicInteger();
    wakeReplacedProcessBySnapshot(
        /* endsEpoch= */ true,
        dropSentMessages(
            message ->
                message instanceof PeerMessage.StartNotice && noticeCount.getAndIncrement() == 0));

    isDropped = _ -> false;
    cluster.getScheduler().runFor(STALL_MS);

    assertThat(Fixtures.getMachines(cluster, 3, 4))
        .map(Machine::getFenceCount)
        .containsExactly(1, 0);
  }

  /** Bug 1173: the message has arrived under a certificate that its epoch no longer lists. */
  @ParameterizedTest(name = "usesSnapshot={0}")
  @ValueSource(booleans = {false, true})
  void anEarlyMessageOfReplacedKeysDoesNotCountAgainstTheirMember(boolean usesSnapshot) {
    startCluster(
        usesSnapshot
            ? SnapshotCluster.createSpec(4, 1, 1 << 20)
            : ClusterSpec.create(4, 1, NetworkProfile.LOCAL));
    cluster.addObserver(new NoFalseAccusation());
    // The record is invalid in epoch 1.
    injectedMessages.add(
        new OrderingMessage.GovernanceReport(
            new EngineId(1, EngineId.TOP_LAYER), Fixtures.signFifthMember(cluster)));
    cluster.getScheduler().runFor(1000);
    assertThat(injectedMessages).isEmpty();
    isDropped =
        message ->
            usesSnapshot
                && message instanceof OrderingMessage.BlockResponse
                && getMachine(3).getLog().getSpans().size() == 1;
    Member replaced = SimulatedKeys.createMember(cluster.getSpec(), liar, 1);
    new SimulatedOperators(cluster).changeMembers(List.of(new MemberChange(liar, replaced)));
    Runnable heal = Fixtures.partition(cluster, List.of(getMachine(3)));
    waitUntil(() -> cluster.getLatestEpoch().getNumber() == 1);
    commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);

    heal.run();
    waitUntil(() -> getMachine(3).getStatus().epoch() == 1);
    commitBlocks(8);

    assertThat(getMachine(3).getStatus().installedSnapshotCount()).isEqualTo(usesSnapshot ? 1 : 0);
  }

  /** Bug 451. */
  @Test
  void aNonceOfADiscardedLogInABatchFencesNobody() {
    startCluster(ClusterSpec.create(4, 1, NetworkProfile.LOCAL));
    List<Machine> machines = cluster.getMachines();
    commitBlocks(100);
    List<Nonce> requestedNonces = new ArrayList<>();
    List<Proposal> appendedProposals = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (machine.getMember() == 3
                && message instanceof PeerMessage.Agreement(EngineMessage.NonceRequest request)) {
              requestedNonces.add(request.nonce());
            }
          }

          @Override
          public void onProposalAppended(Machine machine, Proposal proposal) {
            appendedProposals.add(proposal);
          }
        });
    getMachine(3).killProcess();
    getMachine(3).startProcess();
    waitUntilActive(getMachine(3));
    machines.forEach(Machine::wipeDisk);
    cluster.getScheduler().runFor(STALL_MS);

    ValidatorSet committee = cluster.getEpoch(0).getCommittees().getFirst();
    QuorumCertificate genesis = committee.getGenesisCertificate();
    Proposal batch =
        new Proposal(
            genesis.getView(),
            genesis.getProposal(),
            genesis,
            List.of(requestedNonces.getFirst()),
            BatchBody.EMPTY.getBatch());
    liar = committee.getLeader(genesis.getView());
    machines.forEach(Machine::startProcess);
    injectedMessages.add(
        new DisseminationMessage.BatchDelivery(batch, null, false, BatchBody.EMPTY.getEncoding())
            .withSignature(
                cluster.getEpoch(0), SimulatedKeys.createReplicaKeys(liar).replySigner()));
    cluster.getScheduler().runFor(STALL_MS);
    assertThat(appendedProposals).contains(batch);

    assertThat(new SimulatedOperators(cluster).recoverTopLayer()).as("needs a plan").isTrue();
    waitUntilActive(getMachine(3));
  }

  /** Bug 130. */
  @Test
  void aStartProofOfADiscardedLogDoesNotKeepANewDiskFromVoting() {
    startCluster(SnapshotCluster.createSpec(4, 1, 1 << 20));
    commitBlocks(100);
    List<StartProof> proofs = new ArrayList<>();
    List<Nonce> queryNonces = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (machine.getMember() == 3 && message instanceof PeerMessage.StartNotice notice) {
              proofs.add(notice.proof());
            } else if (machine.getMember() == 3
                && message instanceof PeerMessage.StartQuery query) {
              queryNonces.add(query.nonce());
              injectedMessages.add(new PeerMessage.StartAnswer(query.nonce(), proofs.getFirst()));
            }
          }
        });
    getMachine(3).wipeDisk();
    getMachine(3).startProcess();
    waitUntilActive(getMachine(3));
    cluster.getMachines().forEach(Machine::wipeDisk);
    cluster.getScheduler().runFor(STALL_MS);
    cluster.getMachines().forEach(Machine::startProcess);
    assertThat(new SimulatedOperators(cluster).recoverTopLayer()).as("needs a plan").isTrue();
    waitUntilActive(getMachine(3));
    getMachine(3).killProcess();
    waitUntil(() -> getMachine(0).getLog().getCommittedHeight() > 2 * proofs.getFirst().height());
    getMachine(1).killProcess();

    isDropped =
        message ->
            message instanceof OrderingMessage.BlockResponse
                && getMachine(3).getLog().getSpans().size() == 1;
    getMachine(3).startProcess();

    waitUntilActive(getMachine(3));
    assertThat(queryNonces).isNotEmpty();
  }

  /**
   * Bug 452: the certificate stands for one that a corrupted committee has withheld since the
   * member's earlier disk voted for it.
   */
  @Test
  void anUnknownSignatureInALaneDoesNotStopTierTwoAfterAPowerCut() {
    startCluster(ClusterSpec.create(4, 1, NetworkProfile.LOCAL));
    cluster.getMachines().forEach(Machine::cutPower);
    Fixtures.getMachines(cluster, 0, 3).forEach(Machine::startProcess);
    injectedMessages.add(
        new PeerMessage.Agreement(
            new EngineMessage.Heartbeat(signLaneCertificate(new View(50, 0)))));
    cluster.getScheduler().runFor(STALL_MS);
    assertThat(injectedMessages).isEmpty();

    getMachine(0).killProcess();
    Fixtures.getMachines(cluster, 1, 2).forEach(Machine::startProcess);

    commitBlocks(8);
  }

  /** Leaves machine 3 with a snapshot above the nonce of machine 4, and no evidence of that. */
  private void wakeReplacedProcessBySnapshot(boolean endsEpoch, ServerHooks replacementHooks) {
    startCluster(
        SnapshotCluster.createSpec(4, 1, 1 << 20)
            .withMachine(4, new ClusterSpec.MachineSpec(3, replacementHooks, true)));
    Runnable heal = Fixtures.partition(cluster, List.of(getMachine(3)));
    getMachine(4).wipeDisk();
    getMachine(4).startProcess();
    waitUntilActive(getMachine(4));
    // Its votes are too late for the certificate of the snapshot.
    getMachine(4).setMinSyncMs(100);
    if (endsEpoch) {
      new SimulatedOperators(cluster).changeMembers(List.of());
      waitUntil(() -> cluster.getLatestEpoch().getNumber() == 1);
    }
    commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);

    isDropped =
        message ->
            message instanceof PeerMessage.StartAnswer
                || (getMachine(3).getLog().getSpans().size() == 1
                    ? message instanceof OrderingMessage.BlockResponse
                        || message instanceof DisseminationMessage.BatchDelivery
                    : message instanceof PeerMessage.Sync);
    heal.run();
    waitUntil(() -> getMachine(3).getLog().getSpans().size() == 2);
    cluster.getScheduler().runFor(2000);
  }

  private QuorumCertificate signLaneCertificate(View view) {
    Epoch epoch = cluster.getEpoch(0);
    ValidatorSet committee = epoch.getCommittees().getFirst();
    VoteStatement statement =
        new VoteStatement(committee.getEngine(), view, new ProposalRef(1, Hash.ZERO), null);
    Map<Integer, Bytes> signatures =
        Stream.of(0, 1, 3)
            .collect(
                Collectors.toMap(
                    member -> member,
                    member ->
                        SimulatedKeys.findVoteSigner(member, epoch.getConfiguration())
                            .sign(committee.createMessage(statement))));
    return new QuorumCertificate(statement, committee.aggregate(signatures));
  }

  private static ServerHooks dropSentMessages(Predicate<PeerMessage> filter) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (!filter.test(message)) {
            network.multicast(members, message);
          }
        };
      }
    };
  }

  private void startCluster(ClusterSpec spec) {
    ClusterSpec hookedSpec = spec;
    for (int member = 0; member < 4; member++) {
      hookedSpec =
          hookedSpec.withMachine(
              member, new ClusterSpec.MachineSpec(member, createHooks(member), true));
    }
    cluster = new Cluster(hookedSpec, Fixtures.SEED);
    cluster.getMachines().subList(0, 4).forEach(Machine::startProcess);
    cluster.addClient(new StreamId(0, 0), 100, 0);
    commitBlocks(8);
  }

  private ServerHooks createHooks(int member) {
    return new ServerHooks() {
      @Override
      public boolean acceptMessage(int sender, InboundMessage message) {
        return member != 3 || !isDropped.test(message.getMessage());
      }

      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (member == liar && !injectedMessages.isEmpty()) {
            network.multicast(List.of(3), injectedMessages.remove());
          }
          network.multicast(members, message);
        };
      }
    };
  }

  private Machine getMachine(int index) {
    return cluster.getMachines().get(index);
  }

  private void commitBlocks(int blockCount) {
    long height = cluster.getCommittedHeight() + blockCount;
    waitUntil(() -> cluster.getCommittedHeight() >= height);
  }

  private void waitUntilActive(Machine machine) {
    waitUntil(() -> machine.getStatus().isActive() && machine.getStatus().isLaneActive());
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.getScheduler().runUntil(condition, SnapshotCluster.TIMEOUT_MS)).isTrue();
  }
}
