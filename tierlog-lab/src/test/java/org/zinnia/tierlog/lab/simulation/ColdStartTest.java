package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.server.ServerHooks;

/**
 * Too few replicas vote to commit a nonce. Each test prints its figures, and {@code
 * -Dtierlog.committees=40 -Dtierlog.committeeSize=25} runs them with 1,000 members.
 */
class ColdStartTest {
  private static final int COMMITTEE_COUNT = Integer.getInteger("tierlog.committees", 8);
  private static final int MEMBER_COUNT =
      COMMITTEE_COUNT * Integer.getInteger("tierlog.committeeSize", 12);

  /** The first candidates of two rounds. */
  private static final int MAX_AGGREGATORS = 32;

  private boolean areNonceRequestsDropped;
  private int omittingMember = -1;

  private final ServerHooks hooks =
      new ServerHooks() {
        @Override
        public Network decorateNetwork(Network network) {
          return (members, message) ->
              network.multicast(
                  message instanceof PeerMessage.Agreement(EngineMessage.NonceRequest _)
                      ? members.stream().filter(member -> member != omittingMember).toList()
                      : members,
                  message);
        }

        @Override
        public boolean acceptMessage(int sender, InboundMessage message) {
          return !(areNonceRequestsDropped
              && message.getMessage()
                  instanceof PeerMessage.Agreement(EngineMessage.NonceRequest _));
        }
      };

  private final Cluster cluster =
      Fixtures.startCluster(
          Fixtures.addHooks(
              ClusterSpec.create(MEMBER_COUNT, COMMITTEE_COUNT, Fixtures.readContinentalNetwork()),
              hooks),
          Invariant::createSafetyInvariants,
          0,
          1,
          2);

  @ParameterizedTest(name = "isThirdAbsent={0}")
  @ValueSource(booleans = {false, true})
  void aPowerCutEndsThroughFewAggregators(boolean isThirdAbsent) {
    new ProgressResumes(cluster).waitUntilSaved();
    cluster.getMachines().forEach(Machine::cutPower);
    cluster.getScheduler().runFor(2000);
    Set<Machine> aggregators = new HashSet<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof PeerMessage.Agreement(EngineMessage.RollCall call)
                && call.getEngine().isTopLayer()) {
              aggregators.add(machine);
            }
          }
        });

    List<Machine> absent = isThirdAbsent ? selectSpareMachines() : List.of();
    cluster.getMachines().stream()
        .filter(machine -> !absent.contains(machine))
        .forEach(Machine::startProcess);
    long recoveryMs = new ProgressResumes(cluster).waitUntilSaved();

    System.out.printf(
        "power cut, %d absent: %d ms, %d aggregators%n",
        absent.size(), recoveryMs, aggregators.size());
    assertThat(recoveryMs).isLessThanOrEqualTo(ProgressResumes.BOUND_MS);
    assertThat(aggregators).hasSizeBetween(1, MAX_AGGREGATORS);
  }

  @Test
  void oneReplicaRestartsWhileAThirdIsDown() {
    new ProgressResumes(cluster).waitUntilSaved();
    selectSpareMachines().forEach(Machine::killProcess);
    new ProgressResumes(cluster).waitUntilSaved();
    Machine restarted = cluster.getMachines().getFirst();
    restarted.killProcess();
    cluster.getScheduler().runFor(2000);

    restarted.startProcess();

    System.out.printf(
        "restart in a bare quorum: %d ms%n", new ProgressResumes(cluster).measureRecoveryMs());
  }

  @Test
  void aLeaderThatOmitsAllNoncesAfterAPowerCutCausesNoAllToAllTraffic() {
    new ProgressResumes(cluster).waitUntilSaved();
    cluster.getMachines().forEach(Machine::cutPower);
    Set<Machine> broadcasters = new HashSet<>();

    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (message instanceof PeerMessage.Agreement(EngineMessage.NonceRequest _)
                && members.size() > MEMBER_COUNT / 2) {
              broadcasters.add(machine);
            }
          }
        });

    areNonceRequestsDropped = true;
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);

    assertThat(broadcasters).hasSizeLessThanOrEqualTo(MAX_AGGREGATORS);
  }

  @Test
  void aLeaderThatOmitsOneNonceIsReplacedAlthoughAllOthersMustVoteForThat() {
    new ProgressResumes(cluster).waitUntilSaved();
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);
    List<Machine> spare = selectSpareMachines();
    // Exactly a quorum runs beside the leader.
    spare.stream().skip(1).forEach(Machine::killProcess);
    new ProgressResumes(cluster).waitUntilSaved();
    int leader = cluster.getMachines().getFirst().getStatus().topLayerLeader();
    omittingMember = leader;
    Machine emptied = spare.getLast();
    emptied.wipeDisk();
    emptied.startProcess();

    assertThat(
            cluster
                .getScheduler()
                .runUntil(
                    () ->
                        emptied.getStatus() != null
                            && emptied.getStatus().lifecycle() == ReplicaLifecycle.VOTER,
                    20_000))
        .isTrue();
    assertThat(emptied.getStatus().topLayerLeader()).isNotEqualTo(leader);
  }

  /** Returns as many machines as each committee can spare. */
  private List<Machine> selectSpareMachines() {
    return cluster.getLatestEpoch().getCommittees().stream()
        .flatMap(committee -> committee.getMembers().stream().sorted().skip(committee.getQuorum()))
        .map(cluster.getMachines()::get)
        .toList();
  }
}
