package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Signer;

@Timeout(60)
class SdkLogAccessTest {
  private static final Crypto CRYPTO = Crypto.createNative();
  private static final long READ_TIMEOUT_MS = 5000;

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
