package org.zinnia.tierlog.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.WireBytes;

class LeaderHistoryTest {
  private final LeaderHistory history = new LeaderHistory();
  private long sampleCount;

  /** Bug 75. */
  @Test
  void aReplicaThatLagsOrLiesAddsNoDeposition() {
    addSamples(0, 1);
    addSamples(1, 2);

    assertThat(history.listDepositions())
        .map(BenchResult.Deposition::lane, BenchResult.Deposition::leader)
        .containsExactly(tuple(null, 1), tuple(0, 1));
  }

  /** Samples 8 replicas for 10 s. Replica 7 always names member 5, in a later round. */
  private void addSamples(int round, int leader) {
    for (int count = 0; count < 100; count++) {
      int replica = (int) (sampleCount++ % 8);
      Checkpoint checkpoint = new Checkpoint(0, sampleCount, 0, 0, Hash.ZERO, 0, Hash.ZERO, null);
      GetStatusResponse status =
          GetStatusResponse.newBuilder()
              .setCheckpoint(WireBytes.encodeField(checkpoint))
              .setTopLayerRound(replica == 7 ? sampleCount : round)
              .setTopLayerLeader(replica == 7 ? 5 : leader)
              .addLaneLeaders(replica == 7 ? 5 : leader)
              .build();
      history.addSample(replica, status, sampleCount * 100_000);
    }
  }
}
