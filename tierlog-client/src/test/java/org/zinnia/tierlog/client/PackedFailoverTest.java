package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.ScriptedSubmitTransport.TestBundle;
import org.zinnia.tierlog.client.failover.ReplicaRanking;
import org.zinnia.tierlog.client.failover.SubmitTransport.LogState;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Bug 74: a client of 300 replicas that share 32 cores. Each probed replica costs a handshake. */
class PackedFailoverTest {
  private static final Parameters PARAMETERS =
      Parameters.derive(154, 32.0 / 300, 12).scaleForMembers(300);
  private static final EpochChain EPOCHS = new EpochChain(new SigningCluster(300, 12).getEpoch());

  private final ReplicaRanking ranking = new ReplicaRanking(0, EPOCHS);
  private final ScriptedSubmitTransport transport =
      new ScriptedSubmitTransport(ranking, PARAMETERS.resendTimeoutMs());

  @Test
  void staysWithAReplicaThatIsTwoBlocksBehindInAnOverload() {
    transport.logState = LogState.OVERLOADED;
    transport.ownLagMs = 2L * PARAMETERS.blockIntervalMs();
    transport.resultDelayMs = _ -> 10_000;

    transport.failover.submitBundle(new TestBundle(0, 400));
    transport.runFor(11_000);

    assertThat(transport.failover.listBundles()).isEmpty();
    assertThat(transport.entryReplicas).containsExactly(0);
  }

  @Test
  void probesFewReplicasInAnOutageOfAllAndFindsOneAfterIt() {
    transport.silentReplicas.addAll(ranking.rankReplicas(0));

    transport.failover.submitBundle(new TestBundle(0, 400));
    transport.runFor(20_000);
    assertThat(transport.probedReplicas).hasSizeLessThan(60);

    transport.silentReplicas.retainAll(ranking.rankReplicas(0).subList(0, 1));
    transport.runFor(PARAMETERS.resendTimeoutMs() / 2 + 600);
    assertThat(transport.failover.listBundles()).isEmpty();
  }
}
