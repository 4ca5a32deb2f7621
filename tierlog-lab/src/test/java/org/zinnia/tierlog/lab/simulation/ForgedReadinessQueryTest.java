package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.server.ServerHooks;

/** Bug 1311: each forged query cost its receiver a pairing. */
class ForgedReadinessQueryTest {
  @Test
  void onlyTheFirstForgedRecordOfASenderIsVerified() {
    List<Network> networks = new ArrayList<>();
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            networks.add(network);
            return network;
          }
        };
    List<String> causes = new ArrayList<>();
    Observer reports =
        new Observer() {
          @Override
          public void onHonestMemberReported(Machine machine, int member, String cause) {
            causes.add(cause);
          }
        };
    // Observers see only the reports of members that are marked as honest.
    Cluster cluster =
        Fixtures.startCluster(
            ClusterSpec.create(4, 1, Scenario.CONTINENTAL)
                .withMachine(3, new ClusterSpec.MachineSpec(3, hooks, true)),
            _ -> List.of(reports));
    cluster.getScheduler().runFor(4000);
    GovernanceRecord valid = Fixtures.signFifthMember(cluster);
    GovernanceRecord forged =
        new GovernanceRecord(
            valid.proposal(),
            new AggregateSignature(
                valid.signature().signers(), AggregateSignature.NONE.signature()));

    for (int count = 0; count < 100; count++) {
      networks.getFirst().send(0, new PeerMessage.ReadinessQuery(0, null, forged));
      cluster.getScheduler().runFor(10);
    }
    cluster.getScheduler().runFor(1000);

    assertThat(causes).singleElement().asString().startsWith("invalid governance record");
  }
}
