package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** Member 3 starts on an empty disk, 600 blocks behind a log that the other three extend. */
class SilentWitnessTest {
  @Test
  void anEmptiedReplicaRecoversWhenAQuorumConfirmsTheTerm() {
    assertThat(runRecovery(false)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 910: a replica that is far behind does not see its nonce commit",
      withExceptions = AssertionError.class)
  void anEmptiedReplicaRecoversWhileAVoterWithholdsItsTermNotices() {
    assertThat(runRecovery(true)).isTrue();
  }

  /** Returns whether the emptied replica votes again within 30 s. */
  private static boolean runRecovery(boolean withholdsNotices) {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            return (members, message) -> {
              if (!(withholdsNotices && message instanceof PeerMessage.TermNotice)) {
                network.multicast(members, message);
              }
            };
          }
        };
    Cluster cluster =
        new Cluster(
            ClusterSpec.create(4, 1, NetworkProfile.LOCAL)
                .withMachine(0, new ClusterSpec.MachineSpec(0, hooks, true)),
            1);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.addClient(new StreamId(1, 0), 100, 0);
    assertThat(cluster.getScheduler().runUntil(() -> cluster.getCommittedHeight() >= 600, 600_000))
        .isTrue();
    Machine emptied = cluster.getMachines().get(3);
    emptied.wipeDisk();
    cluster.getScheduler().runFor(1000);
    emptied.startProcess();
    return cluster
        .getScheduler()
        .runUntil(() -> emptied.getStatus() != null && emptied.getStatus().isActive(), 30_000);
  }
}
