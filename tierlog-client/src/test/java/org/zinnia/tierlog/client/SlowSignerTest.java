package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;

class SlowSignerTest extends ClientTestBase {
  private static final Duration SIGNING_TIME = Duration.ofSeconds(2);
  private static final int REPLICA_COUNT = 4;

  /** Bug 1126: signing the later replicas' tokens used up the timeouts of the earlier calls. */
  @Test
  void theTimeOfSigningDoesNotCountAgainstAnyReplica() {
    Signer key = FakeCluster.getKeys(0).client();
    Signer slowKey =
        new Signer() {
          @Override
          public Bytes getPublicKey() {
            return key.getPublicKey();
          }

          @Override
          public Bytes sign(Bytes message) {
            Uninterruptibles.sleepUninterruptibly(SIGNING_TIME);
            return key.sign(message);
          }
        };
    TierlogClient client = context.newClient(0, slowKey).createStatusClient();

    List<?> statuses =
        IntStream.range(0, REPLICA_COUNT)
            .mapToObj(replica -> client.fetchReplicaStatus(replica, 5000))
            .toList()
            .stream()
            .map(status -> status.exceptionally(_ -> null).join())
            .toList();

    assertThat(statuses).doesNotContainNull();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1061: a client signs on the event loop that runs its timeouts",
      withExceptions = AssertionError.class)
  void aSignerThatHangsDoesNotSuspendTheReadTimeout() {
    Signer key = FakeCluster.getKeys(0).client();
    CompletableFuture<Boolean> repair = new CompletableFuture<>();
    Signer hangingKey =
        new Signer() {
          @Override
          public Bytes getPublicKey() {
            return key.getPublicKey();
          }

          @Override
          public Bytes sign(Bytes message) {
            repair.join();
            return key.sign(message);
          }
        };

    try {
      assertThatThrownBy(
              () -> context.newClient(0, hangingKey, 100).connect().get(5, TimeUnit.SECONDS))
          .isInstanceOf(ExecutionException.class);
    } finally {
      repair.complete(true);
    }
  }
}
