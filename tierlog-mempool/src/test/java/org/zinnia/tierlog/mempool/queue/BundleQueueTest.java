package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

class BundleQueueTest {
  private static final int LARGE_BYTES = 64 << 10;

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final BundleQueue queue = new BundleQueue();

  @Test
  void aFloodingMemberIsRefusedWhileAnotherIsAdmittedAndServedInTheNextBatch() {
    int admittedCount = fillQueue(0, LARGE_BYTES);
    VerifiedBundle other = createBundle(1, 0, 0, 100);

    assertThat((long) admittedCount * LARGE_BYTES).isLessThanOrEqualTo(Limits.MAX_BATCH_BYTES);
    assertThat(offerBundle(other)).isTrue();
    assertThat(takeBundles(2L * LARGE_BYTES)).contains(other);
  }

  @Test
  void backloggedMembersGetEqualBytesWhateverTheirBundleSize() {
    fillQueue(0, LARGE_BYTES);
    fillQueue(1, 4 * LARGE_BYTES);

    Map<Integer, Integer> bytesByMember =
        takeBundles(3 << 20).stream()
            .collect(
                Collectors.groupingBy(
                    bundle -> bundle.getHeader().stream().member(),
                    Collectors.summingInt(VerifiedBundle::getByteCount)));

    assertThat(Math.abs(bytesByMember.get(0) - bytesByMember.get(1)))
        .isLessThanOrEqualTo(4 * LARGE_BYTES);
  }

  @Test
  void aMemberWithinItsShareGoesBeforeBackloggedOnes() {
    for (int member = 0; member < 3; member++) {
      offerBundle(createBundle(member, 0, 0, LARGE_BYTES));
      offerBundle(createBundle(member, 0, 1, LARGE_BYTES));
    }
    takeBundles(3L * LARGE_BYTES + 4096);
    VerifiedBundle quiet = createBundle(3, 0, 0, LARGE_BYTES);
    offerBundle(quiet);

    assertThat(takeBundles(1)).containsExactly(quiet);
  }

  @Test
  void aQuietMembersBurstDoesNotWaitBehindBackloggedMembers() {
    for (int member = 0; member < 3; member++) {
      fillQueue(member, LARGE_BYTES / 4);
    }
    takeBundles(1 << 20);
    List<VerifiedBundle> burst =
        IntStream.range(0, 4)
            .mapToObj(sequence -> createBundle(3, 0, sequence, LARGE_BYTES / 4))
            .toList();
    burst.forEach(this::offerBundle);

    assertThat(takeBundles(1 << 20).subList(0, burst.size())).isEqualTo(burst);
  }

  @Test
  void aRedundantBundleIsDroppedAndUsesNoRoomInTheBatch() {
    VerifiedBundle second = createBundle(0, 0, 1, LARGE_BYTES);
    offerBundle(createBundle(0, 0, 0, LARGE_BYTES));
    offerBundle(second);

    assertThat(queue.take(1, header -> header.firstSequence() == 0)).containsExactly(second);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void aMembersStreamsTakeTurnsAndEachIsServedBySequence() {
    VerifiedBundle first = createBundle(0, 0, 0, 1);
    VerifiedBundle second = createBundle(0, 0, 1, 1);
    VerifiedBundle otherStream = createBundle(0, 1, 0, 1);
    List.of(second, first, otherStream).forEach(this::offerBundle);

    assertThat(takeBundles(Limits.MAX_BATCH_BYTES)).containsExactly(first, otherStream, second);
  }

  @Test
  void aStreamsBacklogDoesNotKeepOutItsMembersOtherStreams() {
    int backlogCount = fillQueue(0, LARGE_BYTES);
    int otherCount = 0;
    while (offerBundle(createBundle(0, 1, otherCount, LARGE_BYTES))) {
      otherCount++;
    }

    assertThat(otherCount).isBetween(backlogCount / 2 - 1, backlogCount / 2 + 1);
  }

  @Test
  void aResentBundleIsAcceptedByAFullQueueAndServedOnce() {
    int admittedCount = fillQueue(0, LARGE_BYTES);

    assertThat(offerBundle(createBundle(0, 0, 0, LARGE_BYTES))).isTrue();
    assertThat(takeBundles(Long.MAX_VALUE)).hasSize(admittedCount);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void aBatchEndsWithTheBundleThatReachesItsLimit() {
    VerifiedBundle first = createBundle(0, 0, 0, Limits.MAX_INSTRUCTION_BYTES);
    VerifiedBundle second = createBundle(0, 0, 1, Limits.MAX_INSTRUCTION_BYTES);
    offerBundle(first);
    offerBundle(second);

    assertThat(takeBundles(Cost.computeBundleCost(first))).containsExactly(first);
    assertThat(takeBundles(1)).containsExactly(second);
  }

  /** Offers the member's bundles until one is refused, and returns how many were admitted. */
  private int fillQueue(int member, int instructionBytes) {
    int count = 0;
    while (offerBundle(createBundle(member, 0, count, instructionBytes))) {
      count++;
    }
    return count;
  }

  private VerifiedBundle createBundle(int member, int stream, long sequence, int instructionBytes) {
    return cluster.createBundle(new StreamId(member, stream), sequence, 1, instructionBytes);
  }

  private List<VerifiedBundle> takeBundles(long maxByteCount) {
    return queue.take(maxByteCount, _ -> false);
  }

  private boolean offerBundle(VerifiedBundle bundle) {
    return queue.offer(bundle, Limits.MAX_BATCH_BYTES);
  }
}
