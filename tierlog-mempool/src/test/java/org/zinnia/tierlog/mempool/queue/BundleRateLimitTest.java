package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.StreamId;

class BundleRateLimitTest {
  private static final int LINGER_MS = 50;
  private static final int BATCH_INTERVAL_MS = 100;
  private static final int ORDER_DELAY_BATCHES = 6;
  private static final int LANE_COUNT = 12;
  private static final int DURATION_S = 120;
  private static final int MEMBER = 1;
  private static final HeldBatch.Slot BUNDLE =
      new HeldBatch.Slot(
          Bundle.createHeader(new StreamId(MEMBER, 0), 0, 0, 0, List.of(Bytes.EMPTY)), 0, 128);

  private final StepClock clock = new StepClock(0, 0);
  private boolean isCatchingUp;
  private final BundleRateLimit limit = new BundleRateLimit(clock, LINGER_MS, () -> isCatchingUp);

  @Test
  void aReplayNeitherThrottlesAMemberNorBlamesALeader() {
    isCatchingUp = true;
    limit.onOrdered(Collections.nCopies(100_000, BUNDLE));
    limit.onCommitted(View.FIRST, Collections.nCopies(100_000, BUNDLE));
    isCatchingUp = false;

    assertThat(runLeader(16, 1)).isEqualTo(160 * DURATION_S);
    assertThat(limit.isExceededIn(View.FIRST)).isFalse();
  }

  @Test
  void aFloodOfEveryLaneGetsAboutOneClientsRateInEachAndNoLeaderIsBlamed() {
    assertThat(runLeader(200, LANE_COUNT) / DURATION_S).isBetween(20, 40);
    assertThat(limit.isExceededIn(View.FIRST)).isFalse();
  }

  @Test
  void oneLaneTakesAllThatACorrectEntryReplicaAdmits() {
    assertThat(runLeader(16, 1)).isEqualTo(160 * DURATION_S);
  }

  @Test
  void copiesInOtherLanesDoNotRefuseAClient() {
    assertThat(runLeader(2, 100)).isEqualTo(20 * DURATION_S);
  }

  @Test
  void aLeaderThatAppliesNoLimitIsBlamedAndItsSuccessorIsNot() {
    View nextView = new View(1, 0);

    for (int index = 0; index < 3; index++) {
      limit.onCommitted(View.FIRST, Collections.nCopies(Limits.MAX_BATCH_BUNDLES, BUNDLE));
      limit.onOrdered(Collections.nCopies(Limits.MAX_BATCH_BUNDLES, BUNDLE));
    }
    limit.onCommitted(nextView, Collections.nCopies(40, BUNDLE));

    assertThat(limit.isExceededIn(View.FIRST)).isTrue();
    assertThat(limit.isExceededIn(nextView)).isFalse();
  }

  /**
   * Returns how many bundles a correct leader admits, if each is ordered {@code copyCount} times.
   */
  private int runLeader(int offersPerBatch, int copyCount) {
    Deque<Integer> unorderedCounts = new ArrayDeque<>(Collections.nCopies(ORDER_DELAY_BATCHES, 0));
    int totalCount = 0;
    for (int nowMs = 0; nowMs < DURATION_S * 1000; nowMs += BATCH_INTERVAL_MS) {
      clock.setTime(nowMs, 0);
      int count = 0;
      for (int index = 0; index < offersPerBatch; index++) {
        count += limit.tryChargeBundle(MEMBER, BUNDLE.length()) ? 1 : 0;
      }
      limit.onCommitted(View.FIRST, Collections.nCopies(count, BUNDLE));
      unorderedCounts.add(count);
      limit.onOrdered(Collections.nCopies(copyCount * unorderedCounts.remove(), BUNDLE));
      totalCount += count;
    }
    return totalCount;
  }
}
