package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.proof.EpochChain;

class BoundaryFetcherTest {
  @Test
  void aHostThatGrpcRejectsCountsAsAFailedReplica() {
    EpochChain epochs = new EpochChain(new SigningCluster(4, 1).getEpoch());

    assertThat(BoundaryFetcher.fetchBoundaries(epochs, new Address("bank_1.invalid", 1))).isFalse();
  }

  /** Bug 1380. Opening a channel resolves no name. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "dns",
        "DNS",
        "unix",
        "xds",
        "static",
        "a@b",
        "@b",
        "::1",
        "[::1]",
        "[::1]:80#",
        "[::1]:80/",
        "fe80::1%1",
        "[fe80::1%lo]",
        "a.",
        "1",
        "127.0.0.1"
      })
  void opensAChannelToEveryUriHost(String host) {
    Address address = new Address(host, 80);
    assertThat(address.hasUriHost()).isTrue();

    ManagedChannel channel = BoundaryFetcher.openChannel(address, _ -> true);

    assertThat(channel.authority()).endsWith(":80");
    channel.shutdownNow();
  }

  /** Bug 1109. */
  @Test
  void countsHoldersThatHaveSinceRotatedTheirCertificates() throws Exception {
    try (FakeCluster cluster = FakeCluster.createWithLongTimeouts()) {
      // The last boundary that an old build can decode lists other certificates than they present.
      for (int member = 1; member < FakeCluster.MEMBER_COUNT; member++) {
        cluster.listOtherCertificate(member);
      }
      EpochChain epochs =
          new EpochChain(Epoch.createFirst(cluster.getGenesis(), FakeCluster.CRYPTO));
      cluster.copyLog().getBoundaries().forEach(epochs::addBoundary);

      assertThat(BoundaryFetcher.countBoundaryHolders(epochs))
          .as("answers without a listed certificate or a quorum's votes")
          .isOne();
      Epoch latest = epochs.getLatestEpoch();
      for (QuorumCertificate unsigned :
          List.of(
              FakeLog.signOrder(latest, cluster.getLog().getLatest().order.checkpoint(), 1)
                  .certificate(),
              latest.getValidators().getGenesisCertificate())) {
        cluster.getReplica(1).firstQuorumCertificate = unsigned;
        assertThat(BoundaryFetcher.countBoundaryHolders(epochs)).as("with %s", unsigned).isOne();
      }
      cluster.getReplica(1).firstQuorumCertificate = null;

      // A later boundary could have listed the presented ones, and its votes are the proof.
      cluster.endEpoch();

      assertThat(BoundaryFetcher.countBoundaryHolders(epochs)).isGreaterThan(1);
    }
  }

  /** Bug 672. */
  @Test
  void findsPeersThatHaveAllMovedToTheirSecondarySites() throws Exception {
    try (FakeCluster cluster = FakeCluster.createWithLongTimeouts()) {
      for (int member = 1; member < FakeCluster.MEMBER_COUNT; member++) {
        cluster.addSecondarySite(member);
      }
      EpochChain epochs =
          new EpochChain(Epoch.createFirst(cluster.getGenesis(), FakeCluster.CRYPTO));
      assertThat(BoundaryFetcher.fetchLatest(epochs)).isTrue();
      for (int member = 1; member < FakeCluster.MEMBER_COUNT; member++) {
        cluster.switchSite(member);
        cluster.stopReplica(member);
      }

      assertThat(BoundaryFetcher.fetchLatest(epochs.copy())).isTrue();
      BoundaryFetcher.fetchFromPeers(epochs, 0);

      assertThat(epochs.getLatestEpoch().getNumber())
          .isEqualTo(cluster.getLog().getBoundaries().size());
    }
  }

  /** Bug 671. */
  @Test
  void waitsForANonceForABlockTimeout() throws Exception {
    try (FakeCluster cluster = FakeCluster.createWithLongTimeouts()) {
      EpochChain epochs =
          new EpochChain(Epoch.createFirst(cluster.getGenesis(), FakeCluster.CRYPTO));
      cluster.stopLog();
      CompletableFuture<Boolean> isCurrent =
          CompletableFuture.supplyAsync(
              () -> FreshEpochFetcher.fetchCurrent(epochs), Thread::startVirtualThread);
      assertThatThrownBy(() -> isCurrent.get(13, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);

      cluster.getLog().isStopped = false;

      assertThat(isCurrent.get()).isTrue();
    }
  }
}
