package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.FakeReplica.Behavior;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Bug 1513: a retry of a pending instruction sent a copy, which added to an overload. */
class AttachedRetryTest extends ClientTestBase {
  private static final Bytes PAYMENT = Bytes.encodeUtf8("a");

  @Test
  void retriesOfAPendingInstructionSendNoCopy() throws Exception {
    TierlogClient client = connectFifoClient();
    cluster.setBehaviorOfAll(Behavior.CENSORING);
    client.submit(Bytes.EMPTY);
    Submission original = client.submit(PAYMENT);
    CompletableFuture<Receipt> first = client.retry(original.retryToken(), PAYMENT);
    waitForArrival();
    CompletableFuture<Receipt> second = client.retry(original.retryToken(), PAYMENT);
    cluster.setBehaviorOfAll(Behavior.CORRECT);
    cluster.stopReplica(0);

    assertThat(first.get().getIndex()).isOne();
    assertThat(second.get()).isSameAs(first.get()).isSameAs(original.receipt().get());
    assertThat(
            IntStream.range(0, FakeCluster.MEMBER_COUNT)
                .mapToObj(cluster::getReplica)
                .flatMap(replica -> replica.arrivals.stream())
                .map(FakeReplica.Arrival::header)
                .distinct()
                .mapToInt(header -> header.instructionCount())
                .sum())
        .isEqualTo(2);
  }

  @Test
  void aRetryBypassesACensorAfterTheCallerHasCancelledTheOriginal() throws Exception {
    restartWithShortTimeouts();
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = Behavior.CENSORING;
    Submission original = client.submit(PAYMENT);
    waitForArrival();
    original.receipt().cancel(false);

    assertThat(client.retry(original.retryToken(), PAYMENT).get().getIndex()).isZero();
  }

  @Test
  void aRetryWithOtherBytesGetsNoReceiptOfTheOriginal() throws Exception {
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = Behavior.CENSORING;
    Submission original = client.submit(PAYMENT);
    waitForArrival();
    Bytes otherBytes = Bytes.encodeUtf8("b");

    assertThat(client.retry(original.retryToken(), otherBytes).get().getInstruction())
        .isEqualTo(otherBytes);
    assertThatThrownBy(original.receipt()::get).hasCauseInstanceOf(ConflictException.class);
  }

  @Test
  void closingTheClientFailsAnAttachedRetry() throws Exception {
    TierlogClient client = connectFifoClient();
    cluster.setBehaviorOfAll(Behavior.CENSORING);
    CompletableFuture<Receipt> retry = client.retry(client.submit(PAYMENT).retryToken(), PAYMENT);

    client.close();

    assertThatThrownBy(retry::get).hasCauseInstanceOf(TierlogException.class);
  }

  private void waitForArrival() throws InterruptedException {
    while (cluster.countArrivals() == 0) {
      Thread.sleep(10);
    }
  }
}
