package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.FakeHorizons;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Signer;

@Timeout(60)
class SdkLogAccessTest {
  private static final Crypto CRYPTO = Crypto.createNative();
  private static final long READ_TIMEOUT_MS = 5000;

  /** Bug 1390. Replica 2 is down, and only replica 7 has the lowest horizon. */
  @Test
  void readsARecordThatOnlyAnotherReplicaRetains() throws Exception {
    InstructionId prunedId = new InstructionId(0, 7, 0);
    InstructionId retainedId = new InstructionId(0, 7, 1);
    Signer signer = CRYPTO.ed25519().createSigner(FakeCluster.getClientSecret(0));
    try (FakeCluster cluster = FakeCluster.createWithRetention(3600);
        ClientContext context = new ClientContext(cluster.getGenesis(), CRYPTO, 1);
        SdkLogAccess log =
            SdkLogAccess.connect(context.newClient(0, signer, READ_TIMEOUT_MS), context)) {
      cluster.commitBundle("0:7:0", "pruned");
      FakeHorizons.pruneAllReplicas(cluster);
      cluster.commitBundle("0:7:1", "retained");
      FakeHorizons.pruneReplicas(cluster, 7);
      cluster.stopReplica(2);

      assertThat(log.findEntry(retainedId).join()).isPresent();
      assertThat(log.readEntry(retainedId).join().index()).isEqualTo(1);
      assertThat(log.findEntry(prunedId).join()).isEmpty();
      assertThat(log.findLowestHorizonAbove(retainedId).join()).isEmpty();
      assertThat(log.findLowestHorizonAbove(prunedId).join().orElseThrow().getFirstSequence())
          .isEqualTo(1);
    }
  }

  /** Bug 1347. */
  @Test
  void doesNotReportARecordAsUnprunedWhileNoReplicaAnswers() throws Exception {
    InstructionId id = new InstructionId(0, 256, 0);
    Signer signer = CRYPTO.ed25519().createSigner(FakeCluster.getClientSecret(0));
    try (FakeCluster cluster = FakeCluster.createWithRetention(3600);
        ClientContext context = new ClientContext(cluster.getGenesis(), CRYPTO, 1);
        SdkLogAccess log =
            SdkLogAccess.connect(context.newClient(0, signer, READ_TIMEOUT_MS), context)) {
      assertThat(log.findHorizonAbove(id).join()).isEmpty();

      cluster.refuseAllCalls();

      assertThatThrownBy(() -> log.findHorizonAbove(id).join())
          .isInstanceOf(CompletionException.class);
    }
  }
}
