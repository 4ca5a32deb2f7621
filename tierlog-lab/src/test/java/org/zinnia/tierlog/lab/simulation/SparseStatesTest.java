package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.ledger.ScaledStateMachine;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;

/** Bug 41. States differ by 200 MiB, so a replica keeps only six uncertified ones. */
class SparseStatesTest {
  private static final ClusterSpec SPEC = ClusterSpec.create(4, 1, Scenario.CONTINENTAL);
  private static final int LEADER =
      new Cluster(SPEC, Fixtures.SEED).getEpoch(0).getValidators().getLeader(View.FIRST);
  private static final int FOLLOWER = (LEADER + 1) % SPEC.memberCount();

  @ParameterizedTest
  @ValueSource(ints = {32, 56})
  void aLeaderThatCertifiesOnlyDroppedStatesIsReplaced(int intervalBlocks) {
    ServerHooks liar =
        new ServerHooks() {
          @Override
          public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
            if (replica.getStatus().topLayerLeader() == LEADER) {
              Map<?, ?> digests =
                  FieldSupport.extraction()
                      .fieldValue("executedStates.digestsByHeight", Map.class, replica);
              digests.keySet().removeIf(height -> (Long) height % intervalBlocks != 0);
            }
            return replica.poll();
          }
        };
    Cluster cluster =
        startCluster(SPEC.withMachine(LEADER, new ClusterSpec.MachineSpec(LEADER, liar, false)));
    Machine follower = cluster.getMachines().get(FOLLOWER);

    cluster.getScheduler().runFor(20_000);

    assertThat(follower.getStatus().topLayerLeader()).isNotEqualTo(LEADER);
    cluster.addObserver(new NoViewChange());
    assertCurrentStateIsServed(cluster, 2000);
    cluster.getScheduler().runFor(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 110})
  void aCorrectLeaderStaysAlthoughExecutionLagsEverywhere(int executionMs) {
    Cluster cluster = startCluster(SPEC);
    cluster.addObserver(new NoViewChange());
    cluster.getMachines().forEach(machine -> machine.setExtraExecutionMs(executionMs));

    cluster.getScheduler().runFor(45_000);

    Checkpoint checkpoint = cluster.getMachines().get(FOLLOWER).getStatus().checkpoint();
    assertThat(checkpoint.height() - checkpoint.executedHeight() > 32).isEqualTo(executionMs > 0);
    assertCurrentStateIsServed(cluster, 20_000);
  }

  private static void assertCurrentStateIsServed(Cluster cluster, long timeoutMs) {
    long height = cluster.getCommittedHeight();
    assertThat(
            cluster
                .getScheduler()
                .runUntil(
                    () ->
                        cluster.getHonestMachines().stream()
                            .allMatch(machine -> machine.getServedHeight() >= height),
                    timeoutMs))
        .isTrue();
  }

  private static Cluster startCluster(ClusterSpec spec) {
    Cluster cluster = new Cluster(spec, Fixtures.SEED);
    Invariant.createSafetyInvariants(cluster).forEach(cluster::addObserver);
    cluster.setLedgerDecorator(ledger -> new ScaledStateMachine(ledger, 200L << 20));
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.addClient(new StreamId(FOLLOWER, 0), 20, 0);
    return cluster;
  }
}
