package org.zinnia.tierlog.dissemination.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

class ChunkSchedulerTest {
  private static final int LARGE_BYTES = 1_000_000;

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final StepClock clock = new StepClock(0, 0);
  private final Encoder sentBytes = new Encoder();
  private final ChunkScheduler scheduler =
      new ChunkScheduler(clock, 700, (_, _, bytes) -> sentBytes.writeFixedBytes(bytes));
  private final VerifiedBundle largeBundle = createBundle(0, 0, LARGE_BYTES);
  private long height;

  @Test
  void otherStreamsPassALargeBundleAndItsOwnStreamWaits() {
    VerifiedBundle successor = createBundle(0, 1, 100);
    VerifiedBundle otherBundle = createBundle(1, 0, 100);
    assertThat(selectBundles(0, largeBundle)).isEmpty();

    assertThat(selectBundles(250, successor, otherBundle)).containsExactly(otherBundle);
    assertThat(sentBytes.toBytes().getLength()).isBetween(450_000, 550_000);
    assertThat(scheduler.getChunkedBytes()).isZero();

    assertThat(selectBundles(Timing.computeChunkingMs(LARGE_BYTES)))
        .containsExactly(largeBundle, successor);
    assertThat(sentBytes.toBytes()).isEqualTo(largeBundle.getBundle().toBytes());
    assertThat(scheduler.getChunkedBytes()).isEqualTo(largeBundle.getByteCount());
  }

  @Test
  void aSecondLargeBundleEndsThePacingOfTheFirst() {
    selectBundles(0, largeBundle);

    assertThat(selectBundles(50, createBundle(1, 0, LARGE_BYTES))).containsExactly(largeBundle);
    assertThat(sentBytes.toBytes()).isEqualTo(largeBundle.getBundle().toBytes());
  }

  @Test
  void fullBatchesAfterADeferredBundleKeepTheirOrder() {
    List<VerifiedBundle> bundles =
        IntStream.range(0, 5).mapToObj(sequence -> createBundle(0, sequence, LARGE_BYTES)).toList();

    List<VerifiedBundle> proposed = new ArrayList<>(selectBundles(0, bundles.getFirst()));
    proposed.addAll(selectBundles(50, bundles.subList(1, 5).toArray(VerifiedBundle[]::new)));
    proposed.addAll(selectBundles(100));
    proposed.addAll(selectBundles(1000));

    assertThat(proposed).isEqualTo(bundles);
  }

  private VerifiedBundle createBundle(int member, long sequence, int byteCount) {
    return cluster.createBundle(new StreamId(member, 0), sequence, 1, byteCount);
  }

  private List<VerifiedBundle> selectBundles(long nowMs, VerifiedBundle... taken) {
    clock.setTime(nowMs, 0);
    scheduler.poll();
    BatchBody body =
        scheduler.selectBody(
            ++height, () -> taken.length == 0 ? null : BatchBody.concatenate(List.of(taken)));
    return body == null ? List.of() : body.getBundles();
  }
}
