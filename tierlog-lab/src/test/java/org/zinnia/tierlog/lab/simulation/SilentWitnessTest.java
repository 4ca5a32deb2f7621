package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** Member 3 starts on an empty disk, 600 blocks behind a log that the other three extend. */
class SilentWitnessTest {
  @Test
  void anEmptiedReplicaRecoversWhenAQuorumConfirmsTheTerm() {
    assertThat(runRecovery(false, false)).isTrue();
  }

  /** Bug 910. */
  @Test
  void anEmptiedReplicaRecoversWhileAVoterWithholdsItsTermNotices() {
    assertThat(runRecovery(true, false)).isTrue();
  }

  /** Bug 910. */
  @Test
  void anEmptiedReplicaInAnEarlierEpochRecoversWhileAVoterWithholdsItsTermNotices() {
    assertThat(runRecovery(true, true)).isTrue();
  }

  /** Holders of a discarded log can only replay a proof, or invent its certificate. */
  @ParameterizedTest(name = "isReplayed={0}")
  @ValueSource(booleans = {false, true})
  void aProofOfAnotherNonceOrWithoutAValidCertificateGrantsNoLease(boolean isReplayed) {
    AtomicInteger answerCount = new AtomicInteger();
    UnaryOperator<PeerMessage> forger =
        message -> {
          if (message instanceof PeerMessage.FreshnessAnswer answer) {
            answerCount.incrementAndGet();
            return isReplayed ? answer : replaceSignature(answer);
          }
          return isReplayed && message instanceof PeerMessage.FreshnessQuery
              ? new PeerMessage.FreshnessQuery(new Nonce(1, 2))
              : message;
        };

    assertThat(runRecovery(true, false, forger)).isFalse();
    assertThat(answerCount).hasPositiveValue();
  }

  private static PeerMessage replaceSignature(PeerMessage.FreshnessAnswer answer) {
    OrderCertificate order = answer.order();
    QuorumCertificate forged =
        new QuorumCertificate(
            order.certificate().statement(),
            answer.proof().blocks().getFirst().getJustify().signature());
    return new PeerMessage.FreshnessAnswer(
        new OrderCertificate(order.checkpoint(), order.headerDigest(), forged), answer.proof());
  }

  private static boolean runRecovery(boolean withholdsNotices, boolean endsEpoch) {
    return runRecovery(withholdsNotices, endsEpoch, UnaryOperator.identity());
  }

  /** Returns whether the emptied replica votes again within 30 s. */
  private static boolean runRecovery(
      boolean withholdsNotices, boolean endsEpoch, UnaryOperator<PeerMessage> rewriter) {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Network decorateNetwork(Network network) {
            return (members, message) -> {
              if (!(withholdsNotices && message instanceof PeerMessage.TermNotice)) {
                network.multicast(members, rewriter.apply(message));
              }
            };
          }
        };
    Cluster cluster =
        new Cluster(
            Fixtures.addHooks(
                    ClusterSpec.create(4, 1, NetworkProfile.LOCAL),
                    Fixtures.rewriteMessages(rewriter))
                .withMachine(0, new ClusterSpec.MachineSpec(0, hooks, true)),
            1);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.addClient(new StreamId(1, 0), 100, 0);
    assertThat(cluster.getScheduler().runUntil(() -> cluster.getCommittedHeight() >= 600, 600_000))
        .isTrue();
    if (endsEpoch) {
      new SimulatedOperators(cluster).endEpoch();
    }
    Machine emptied = cluster.getMachines().get(3);
    emptied.wipeDisk();
    cluster.getScheduler().runFor(1000);
    emptied.startProcess();
    if (endsEpoch) {
      // The server fetches them from any peer while its log does not grow.
      emptied.addBoundaries();
    }
    return cluster
        .getScheduler()
        .runUntil(() -> emptied.getStatus() != null && emptied.getStatus().isActive(), 30_000);
  }
}
