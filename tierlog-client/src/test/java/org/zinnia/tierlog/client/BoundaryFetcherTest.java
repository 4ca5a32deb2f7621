package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.proof.EpochChain;

class BoundaryFetcherTest {
  @Test
  void aHostThatGrpcRejectsCountsAsAFailedReplica() {
    EpochChain epochs = new EpochChain(new SigningCluster(4, 1).getEpoch());

    assertThat(BoundaryFetcher.fetchBoundaries(epochs, new Address("bank_1.invalid", 1))).isFalse();
  }
}
