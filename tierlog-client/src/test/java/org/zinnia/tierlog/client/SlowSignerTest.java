package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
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

  /** Bug 1061. */
  @Test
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

  /** The context has one event loop, and the reader's own key is not in the HSM. */
  @Test
  @ExpectedToFail(
      value = "Bug 1061: a signer that hangs holds the event loop of clients with other keys",
      withExceptions = AssertionError.class)
  void aHangingSignerDoesNotStopAClientWithAnotherKey() throws Exception {
    Semaphore hsmPermit = new Semaphore(1);
    TierlogClient writer = context.newClient(0, createHsmKey(hsmPermit), 3000).connect().join();
    TierlogClient other =
        context.newClient(1, FakeCluster.getKeys(1).client()).setStreams(0, 1).connect().join();
    other.refreshFloor().join();

    hsmPermit.acquire();
    var _ = writer.submit(Bytes.encodeUtf8("text"));
    try {
      while (!hsmPermit.hasQueuedThreads()) {
        Thread.sleep(1);
      }

      assertThat(
              CompletableFuture.allOf(
                  other.refreshFloor(), other.submit(Bytes.encodeUtf8("other")).receipt()))
          .succeedsWithin(Duration.ofSeconds(10));
    } finally {
      hsmPermit.release();
    }
  }

  /** Returns member 0's client key, which signs only while {@code hsmPermit} is available. */
  private static Signer createHsmKey(Semaphore hsmPermit) {
    Signer key = FakeCluster.getKeys(0).client();
    return new Signer() {
      @Override
      public Bytes getPublicKey() {
        return key.getPublicKey();
      }

      @Override
      public Bytes sign(Bytes message) {
        hsmPermit.acquireUninterruptibly();
        hsmPermit.release();
        return key.sign(message);
      }
    };
  }

  /** Bug 1061. The context has one event loop, which both clients share. */
  @Test
  void aHangingSignatureOfABundleFailsReadsButNoSubmission() throws Exception {
    Semaphore hsmPermit = new Semaphore(1);
    Signer hsmKey = createHsmKey(hsmPermit);
    TierlogClient writer = context.newClient(0, hsmKey, 3000).connect().join();
    TierlogClient reader = newClient().setStreams(0, 0).setReadTimeoutMs(3000).connect().join();

    hsmPermit.acquire();
    Submission submission = writer.submit(Bytes.encodeUtf8("text"));
    try {
      while (!hsmPermit.hasQueuedThreads()) {
        Thread.sleep(1);
      }
      for (CompletableFuture<?> read : List.of(writer.refreshFloor(), reader.refreshFloor())) {
        assertThatThrownBy(() -> read.get(20, TimeUnit.SECONDS))
            .hasCauseInstanceOf(TierlogException.class)
            .hasMessageContaining("has not signed with the client key within 3000 ms");
      }
    } finally {
      hsmPermit.release();
    }

    assertThat(submission.receipt().get().getIndex()).isZero();
    assertThat(getTexts(reader.readRange(0, 1).get().entries())).containsExactly("text");
  }
}
