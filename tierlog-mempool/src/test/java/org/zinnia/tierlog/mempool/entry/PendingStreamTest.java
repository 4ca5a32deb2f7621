package org.zinnia.tierlog.mempool.entry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;

class PendingStreamTest {

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final PendingStream stream = new PendingStream(new StreamId(0, 0), 0, 0);

  @Test
  void aBundleAfterAGapWaitsUntilTheGapIsFilled() {
    addBundle(2, 1);
    assertThat(takeSequences(0)).isEmpty();

    addBundle(0, 2);
    assertThat(takeSequences(0)).containsExactly(0L, 2L);
  }

  @Test
  void aBundleThatAnotherCoversIsNotSent() {
    addBundle(0, 4);
    addBundle(1, 1);
    addBundle(3, 3);

    assertThat(takeSequences(0)).containsExactly(0L, 3L);
  }

  @Test
  void aBatchedBundleAfterAGapAcknowledgesNothing() {
    addBundle(0, 1);
    addBundle(1, 1);
    takeSequences(0);

    stream.onBatched(cluster.createBundle(stream.getId(), 1, 1, 10).getHeader(), 200);

    assertThat(stream.getUnbatchedCost()).isEqualTo(stream.getCost());
    assertThat(stream.getUnbatchedMs(500)).isEqualTo(500);
  }

  @Test
  void anotherReplicasBundlesCanCloseAGap() {
    addBundle(5, 1);
    stream.onOrdered(5, 0);
    assertThat(takeSequences(0)).containsExactly(5L);

    stream.onOrdered(6, 0);
    assertThat(stream.getCost()).isZero();
  }

  private void addBundle(long firstSequence, int instructionCount) {
    stream.addBundle(
        cluster.createBundle(new StreamId(0, 0), firstSequence, instructionCount, 10), 0);
  }

  private List<Long> takeSequences(long nowMs) {
    List<Long> sequences = new ArrayList<>();
    while (stream.hasSendableBundle()) {
      sequences.add(stream.takeNextBundle(0, nowMs).getHeader().firstSequence());
    }
    return sequences;
  }
}
