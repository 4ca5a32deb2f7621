package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/** Member 1 pays members 0 and 2 in turn, so member 0's feed has the even indexes. */
class PaymentFeedTest extends ClientTestBase {
  private void commitTransfers(int count) {
    long firstIndex = cluster.getLog().getLogSize();
    List<Bytes> transfers =
        LongStream.range(firstIndex, firstIndex + count)
            .mapToObj(
                index ->
                    new Transfer(
                            new AccountId(1, 0),
                            new AccountId(index % 2 == 0 ? 0 : 2, 0),
                            index + 1,
                            Bytes.EMPTY)
                        .toBytes())
            .toList();
    Epoch epoch = cluster.getLog().getLatest().epoch;
    BundleHeader header = Bundle.createHeader(epoch, new StreamId(1, 0), firstIndex, transfers);
    Bytes signature =
        FakeCluster.getKeys(1).client().sign(header.createMessage(epoch.getClusterId()));
    cluster.getLog().commitBlock(List.of(Bundle.assemble(header, 0, signature, transfers)));
  }

  private static List<Long> readIndexes(TierlogClient client, long firstIndex, long endIndex) {
    List<ExecutedPayment> payments = new ArrayList<>();
    try (PaymentFeed feed = new PaymentFeed(client, 0, firstIndex, endIndex)) {
      while (feed.hasNextPage()) {
        payments.addAll(feed.readNextPage().payments());
      }
    }
    assertThat(payments)
        .allMatch(payment -> payment.transfer().amount() == payment.entry().index() + 1);
    return payments.stream().map(payment -> payment.entry().index()).toList();
  }

  private static List<Long> listEvenIndexes(long firstIndex, long endIndex) {
    return LongStream.range(firstIndex, endIndex).filter(index -> index % 2 == 0).boxed().toList();
  }

  @Test
  void everyRangeAcrossTheActivationOfEventsHasExactlyItsPayments() throws Exception {
    restartWithVersion(ProtocolVersion.APPLICATIONS - 1);
    commitTransfers(3);
    cluster.activateNextVersion();
    List.of(1, 1, 7, 2).forEach(this::commitTransfers);
    TierlogClient client = connectFifoClient();

    for (int endIndex = 0; endIndex <= 14; endIndex++) {
      for (int firstIndex = 0; firstIndex <= endIndex; firstIndex++) {
        assertThat(readIndexes(client, firstIndex, endIndex))
            .isEqualTo(listEvenIndexes(firstIndex, endIndex));
      }
    }
  }

  @Test
  void anOpenFeedContinuesAcrossTheActivationOfEvents() throws Exception {
    restartWithVersion(ProtocolVersion.APPLICATIONS - 1);
    commitTransfers(2);
    try (PaymentFeed feed = new PaymentFeed(connectFifoClient(), 0, 0, 4)) {
      List<ExecutedPayment> payments = new ArrayList<>(feed.readNextPage().payments());
      cluster.activateNextVersion();
      commitTransfers(2);
      while (feed.hasNextPage()) {
        payments.addAll(feed.readNextPage().payments());
      }
      assertThat(payments).map(payment -> payment.entry().index()).containsExactly(0L, 2L);
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "OMITTED_ENTRIES",
        "OMITTED_BATCH",
        "DENYING",
        "CENSORING",
        "ALTERED_PAYLOAD",
        "WRONG_SUBJECT",
        "STALE"
      })
  void aReplicaThatOmitsOrAltersAPaymentIsLeftAfterOneAnswer(FakeReplica.Behavior lie) {
    List.of(3, 5, 4).forEach(this::commitTransfers);
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = lie;
    getOwnReplica().readCount.set(0);

    assertThat(readIndexes(client, 2, 12)).isEqualTo(listEvenIndexes(2, 12));
    assertThat(getOwnReplica().readCount).hasValue(1);
    assertThat(client.getCluster().getLastFailure()).startsWith("replica 0");
  }

  @Test
  void aFeedLeavesAReplicaThatServesOnePaymentAtATime() throws Exception {
    restartWithShortTimeouts();
    int blockCount = 40;
    Collections.nCopies(blockCount, 2).forEach(this::commitTransfers);
    cluster.getLog().timeOffsetMs = 3_600_000;
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = FakeReplica.Behavior.TRICKLING;
    getOwnReplica().readCount.set(0);

    assertThat(readIndexes(client, 0, 2L * blockCount)).hasSize(blockCount);
    assertThat(getOwnReplica().readCount).hasValueLessThan(blockCount);
  }

  /** Bug 1011. */
  @Test
  void aClientThatHasConnectedUnderAJarReadsTheLedgersLaterPayments() {
    cluster.changeApplication(new ApplicationSpec(Map.of(), FakeCluster.createHash("jar"), false));
    commitTransfers(2);
    TierlogClient client = connectFifoClient();
    cluster.changeApplication(ApplicationSpec.DEFAULT);
    commitTransfers(2);

    assertThat(readIndexes(client, 2, 4)).containsExactly(2L);
  }

  @Test
  void aFeedDeliversTheLedgersPaymentsAndThenFailsAtAJar() {
    commitTransfers(2);
    cluster.changeApplication(new ApplicationSpec(Map.of(), FakeCluster.createHash("jar"), false));
    commitTransfers(2);
    cluster.changeApplication(ApplicationSpec.DEFAULT);
    commitTransfers(2);
    TierlogClient client = connectFifoClient();

    try (PaymentFeed feed = new PaymentFeed(client, 0, 0, 6)) {
      assertThat(feed.readNextPage().payments()).hasSize(1);
      assertThatThrownBy(feed::readNextPage)
          .hasMessageContaining("index 2 is of an application jar");
    }
    assertThat(readIndexes(client, 4, 6)).containsExactly(4L);
  }
}
