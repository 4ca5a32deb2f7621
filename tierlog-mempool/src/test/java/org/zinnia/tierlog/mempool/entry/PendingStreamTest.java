package org.zinnia.tierlog.mempool.entry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;

class PendingStreamTest {
  private static final int TARGET_DELAY_MS = 1000;

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final PendingStream stream = new PendingStream(0, 0, TARGET_DELAY_MS, 0);
  private long allowance = 1 << 20;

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
  void withoutAnAllowanceAStreamRestartsWithOneBundleAndGrowsWithItsAcknowledgements() {
    IntStream.range(0, 10).forEach(sequence -> addBundle(sequence, 1));
    assertThat(takeSequences(0)).hasSize(10);

    allowance = 0;
    stream.restartOn(1, 0, 0);
    assertThat(takeSequences(0)).containsExactly(0L);
    assertThat(takeSequences(0)).isEmpty();

    stream.acknowledge(1, 0);
    assertThat(takeSequences(0)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aNewLeaderIsSentWhatFollowsTheCommittedBundles() {
    addBundle(0, 1);
    addBundle(1, 1);
    takeSequences(0);

    stream.onLeaderChange(1, 0);

    assertThat(takeSequences(0)).containsExactly(1L);
  }

  @Test
  void aRefusalDoesNotRestartTheTimeout() {
    addBundle(0, 1);
    takeSequences(0);

    stream.rewind(0, 200);
    assertThat(takeSequences(199)).isEmpty();
    assertThat(takeSequences(200)).containsExactly(0L);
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
    stream.addBundle(cluster.createBundle(new StreamId(0, 0), firstSequence, instructionCount, 10));
  }

  private List<Long> takeSequences(long nowMs) {
    return stream.takeUnsent(allowance, nowMs).stream()
        .map(bundle -> bundle.getHeader().firstSequence())
        .toList();
  }
}
