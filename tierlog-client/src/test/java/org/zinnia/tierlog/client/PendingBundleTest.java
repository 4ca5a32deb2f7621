package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

class PendingBundleTest {
  /** Bug 771. */
  @Test
  void anUnsentBundleLeavesTheQueueWhenItsIdentifiersAreProvenPruned() throws Exception {
    AtomicInteger dequeueCount = new AtomicInteger();
    PendingBundle.Owner owner =
        new PendingBundle.Owner() {
          @Override
          public void onDequeued() {
            dequeueCount.incrementAndGet();
          }
        };
    try (FakeCluster cluster = new FakeCluster();
        ClientContext context = new ClientContext(cluster.getGenesis(), FakeCluster.CRYPTO, 1)) {
      Credentials credentials = new Credentials(Hash.ZERO, 0, 0, FakeCluster.getKeys(0).client());
      PendingBundle bundle =
          new PendingBundle(
              new ClusterAccess(context, credentials, (_, _) -> {}, System::currentTimeMillis),
              FakeCluster.createToken("0:0:0"),
              /* term= */ 0,
              List.of(Bytes.EMPTY),
              List.of(new ReceiptFuture()),
              owner);

      bundle.failBelowSequence(1, new PrunedHistoryException("0:0:0", 1));

      assertThat(bundle.isResolved()).isTrue();
      assertThat(dequeueCount).hasValue(1);
    }
  }
}
