package org.zinnia.tierlog.mempool.entry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;

class EntryReplicaTest {
  private static final int LARGE_BYTES = 1_000_000;

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(7, 1), RecoveryMarker.NONE);
  private final Epoch epoch = fixture.start.epoch();
  private final EntryReplica entry =
      new EntryReplica(
          fixture.clock,
          fixture.outbox,
          fixture.random,
          epoch,
          fixture.lanes,
          new LoadMeter(fixture.clock, epoch.getTiming(), 7, 1),
          fixture.counters);

  @Test
  void bundlesThatFillGapsCountAgainstTheirMembersQuota() {
    int streamCount = 128;
    IntStream.range(0, streamCount).forEach(stream -> isAccepted(1, stream, 5, 0));

    long acceptedCount =
        IntStream.range(0, streamCount)
            .filter(stream -> isAccepted(1, stream, 0, LARGE_BYTES))
            .count();

    assertThat(acceptedCount * LARGE_BYTES).isBetween(88L << 20, 97L << 20);
  }

  /** Bug 1041: every health check passed while the log took nothing. */
  @Test
  void anAdmittedBundleThatStaysUnorderedIsReportedAsAStall() {
    assertThat(isAccepted(1, 0, 0, 100)).isTrue();

    assertThat(pollAt(5000).isStalled()).isFalse();
    assertThat(pollAt(60_000))
        .returns(60_000L, LoadState::unsavedMs)
        .returns(true, LoadState::isStalled);

    fixture.counters.advance(Map.of(new StreamId(1, 0), 1L));
    assertThat(pollAt(61_000).unsavedMs()).isZero();
  }

  @Test
  void neitherAnIdleLogNorAGapInAStreamIsAStall() {
    assertThat(pollAt(60_000).unsavedMs()).isZero();
    assertThat(isAccepted(1, 0, 1, 100)).isTrue();
    assertThat(pollAt(120_000).unsavedMs()).isZero();

    assertThat(isAccepted(1, 0, 0, 100)).isTrue();
    assertThat(pollAt(121_000).unsavedMs()).isEqualTo(1000);
  }

  private LoadState pollAt(long nowMs) {
    fixture.clock.setTime(nowMs, 0);
    entry.poll();
    return entry.getLoadState();
  }

  @Test
  void bundlesAfterAGapLeaveRoomForTheOneThatFillsIt() {
    assertThat(fillQuota(1, 1, 100_000)).isPositive();

    assertThat(isAccepted(1, 0, 0, LARGE_BYTES)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void membersThatFillTheirQuotasBlockNobodysFailover(long firstSequence) {
    IntStream.rangeClosed(1, 5).forEach(member -> fillQuota(member, firstSequence, LARGE_BYTES));

    assertThat(fillQuota(6, 0, LARGE_BYTES)).isGreaterThan(10);
    assertThat(isAccepted(0, 0, 0, LARGE_BYTES)).isTrue();
  }

  /** Submits consecutive bundles until one is refused, and returns how many were accepted. */
  private int fillQuota(int member, long firstSequence, int byteCount) {
    int count = 0;
    while (isAccepted(member, 0, firstSequence + count, byteCount)) {
      count++;
    }
    return count;
  }

  private boolean isAccepted(int member, int stream, long sequence, int byteCount) {
    return entry.submit(
            fixture.cluster.createBundle(new StreamId(member, stream), sequence, 1, byteCount))
        instanceof Admission.Accepted;
  }
}
