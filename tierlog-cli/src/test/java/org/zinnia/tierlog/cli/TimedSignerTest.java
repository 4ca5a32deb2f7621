package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Signer;

class TimedSignerTest {
  /** Bug 1061. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsIfTheHsmHangsDuringTheLogin() {
    CompletableFuture<Signer> login = new CompletableFuture<>();

    assertThatThrownBy(() -> TimedSigner.openSigner(login::join, Duration.ofMillis(10)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("within 10 ms");
    login.cancel(false);
  }

  @Test
  @Timeout(60)
  void aClientWhoseSignerHangsFailsWithThatCause() throws Exception {
    Crypto crypto = Crypto.createNative();
    Signer key = crypto.ed25519().createSigner(FakeCluster.getClientSecret(0));
    Semaphore permits = new Semaphore(0);
    Signer hanging =
        new Signer() {
          @Override
          public Bytes getPublicKey() {
            return key.getPublicKey();
          }

          @Override
          public Bytes sign(Bytes message) {
            permits.acquireUninterruptibly();
            return key.sign(message);
          }
        };
    try (FakeCluster cluster = new FakeCluster();
        ClientContext context = new ClientContext(cluster.getGenesis(), crypto, 1)) {
      Signer timed = new TimedSigner(hanging, Duration.ofMillis(100));

      assertThatThrownBy(context.newClient(0, timed).connect()::get)
          .hasMessageContaining("the HSM has not signed");
    } finally {
      permits.release();
    }
  }
}
