package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.mempool.flow.ExecutionBacklog;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

class BundleQueueTest {
  private static final int LARGE_BYTES = 64 << 10;

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final StreamCounters counters = new StreamCounters(Map.of());
  private final LoadMeter load =
      new LoadMeter(new StepClock(0, 0), cluster.getEpoch().getTiming(), 16, 4);
  private final BundleQueue queue =
      new BundleQueue(new BatchedSequences(counters), load, createUnmeasuredBudget(), 4);

  private ExecutionBudget createUnmeasuredBudget() {
    LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
    return new ExecutionBudget(
        fixture.clock,
        cluster.getEpoch().getTiming(),
        fixture.lanes.getFirst(),
        fixture.lanes,
        new ExecutionBacklog(fixture.clock),
        counters);
  }

  @Test
  void aFloodingMemberIsRefusedWhileAnotherIsAdmittedAndServedInTheNextBatch() {
    int admittedCount = fillQueue(0, LARGE_BYTES);
    VerifiedBundle other = createBundle(1, 0, 0, 100);

    assertThat((long) admittedCount * LARGE_BYTES).isLessThanOrEqualTo(Limits.MAX_BATCH_BYTES);
    assertThat(offerBundle(other)).isTrue();
    assertThat(takeBundles(2L * LARGE_BYTES)).contains(other);
  }

  /** Bug 530: the leader had not yet committed the block that orders the bundle's predecessor. */
  @Test
  void aBundleAfterAGapIsServedOnlyIfMoreThanFValidatorsDemandIt() {
    VerifiedBundle bundle = createBundle(0, 0, 5, 100);

    queue.setDemand(1, bundle);
    queue.setDemand(1, bundle);
    queue.setDemand(2, createBundle(0, 0, 7, 100));
    assertThat(queue.hasReadyBundle()).isFalse();

    queue.setDemand(3, bundle);
    assertThat(queue.hasReadyDemand()).isTrue();
    assertThat(takeBundles(Limits.MAX_BATCH_BYTES)).containsExactly(bundle);
  }

  /** Bug 801: the leader dropped the end of a stream that was within its member's limit. */
  @Test
  void copiesWithOtherBoundariesDisplaceNoInstruction() {
    int instructionBytes = Limits.MAX_BATCH_BYTES / 30;
    for (int count : List.of(6, 2)) {
      for (int sequence = 0; sequence < 24; sequence += count) {
        offerBundle(cluster.createBundle(new StreamId(0, 0), sequence, count, instructionBytes));
      }
    }

    assertThat(takeBundles(Limits.MAX_BATCH_BYTES).getLast().getHeader().getEndSequence())
        .isEqualTo(24);
  }

  @Test
  void backloggedMembersGetEqualBytesWhateverTheirBundleSize() {
    useUpShares(2);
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
    useUpShares(3);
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
    useUpShares(3);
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

    counters.advance(Map.of(new StreamId(0, 0), 1L));

    assertThat(takeBundles(1)).containsExactly(second);
    assertThat(queue.hasReadyBundle()).isFalse();
  }

  @Test
  void aMembersStreamsTakeTurnsAndEachIsServedBySequence() {
    VerifiedBundle first = createBundle(0, 0, 0, 1);
    VerifiedBundle second = createBundle(0, 0, 1, 1);
    VerifiedBundle otherStream = createBundle(0, 1, 0, 1);
    List.of(second, first, otherStream).forEach(this::offerBundle);

    assertThat(takeBundles(Limits.MAX_BATCH_BYTES)).containsExactly(first, otherStream, second);
  }

  /** Bug 644: any replica that has seen the backlog can keep the queue full of it. */
  @Test
  void aStreamsBacklogDoesNotKeepOutItsMembersOtherStreams() {
    int backlogCount = fillQueue(0, LARGE_BYTES);
    int otherCount = 0;
    while (offerBundle(createBundle(0, 1, otherCount, LARGE_BYTES))) {
      otherCount++;
    }

    assertThat(otherCount).isBetween(backlogCount / 2 - 1, backlogCount / 2 + 1);
  }

  /** Bug 644. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replayedBundlesAfterAGapDoNotDisplaceAStream(int replayedStream) {
    offerBundle(createBundle(0, replayedStream, 0, 1));
    List<VerifiedBundle> replays =
        IntStream.range(100, 200)
            .mapToObj(sequence -> createBundle(0, replayedStream, sequence, LARGE_BYTES))
            .toList();
    List<VerifiedBundle> expected =
        IntStream.range(0, 5).mapToObj(sequence -> createBundle(0, 0, sequence, 1)).toList();

    for (VerifiedBundle bundle : expected) {
      replays.forEach(this::offerBundle);
      offerBundle(bundle);
    }

    assertThat(takeBundles(Long.MAX_VALUE))
        .map(VerifiedBundle::getHeader)
        .containsAll(expected.stream().map(VerifiedBundle::getHeader).toList());
  }

  @Test
  void aWatchedBundleIsServedAlthoughItsMemberHasFilledItsQueue() {
    int admittedCount = fillQueue(0, LARGE_BYTES);
    VerifiedBundle watched = createBundle(0, 0, admittedCount, LARGE_BYTES);

    queue.offerWatchedBundle(1, watched);

    List<VerifiedBundle> taken = new ArrayList<>();
    while (queue.hasReadyBundle()) {
      taken.addAll(takeBundles(Long.MAX_VALUE));
    }
    assertThat(taken).endsWith(watched);
  }

  @Test
  void bundlesAfterAGapDoNotKeepOutTheirMembersOtherStreams() {
    int sequence = 1;
    while (offerBundle(createBundle(0, 0, sequence, LARGE_BYTES))) {
      sequence++;
    }
    VerifiedBundle other = createBundle(0, 1, 0, LARGE_BYTES);

    assertThat(offerBundle(other)).isTrue();
    assertThat(takeBundles(Long.MAX_VALUE)).containsExactly(other);
  }

  @Test
  void aBundleAfterAGapWaitsForItsPredecessorUntilItExpires() {
    VerifiedBundle successor = createBundle(0, 0, 1, 1);
    offerBundle(successor);
    offerBundle(createBundle(0, 1, 1, 1));
    queue.expireBlockedStreams();
    assertThat(queue.hasReadyBundle()).isFalse();

    counters.advance(Map.of(new StreamId(0, 0), 1L));
    queue.expireBlockedStreams();
    counters.advance(Map.of(new StreamId(0, 1), 1L));

    assertThat(takeBundles(Long.MAX_VALUE)).containsExactly(successor);
  }

  @Test
  void backlogsDrainInProportionToTheUsualLoad() {
    for (int block = 0; block < 100; block++) {
      load.recordBlock(
          100L * block,
          List.of(
              new LoadMeter.OrderedCost(0, 0, 3_000_000),
              new LoadMeter.OrderedCost(0, 1, 1_000_000),
              new LoadMeter.OrderedCost(1, 2, 8_000_000)),
          false);
    }
    fillQueue(0, LARGE_BYTES);
    fillQueue(1, LARGE_BYTES);

    List<VerifiedBundle> taken = takeBundles(Long.MAX_VALUE).subList(0, 40);

    assertThat(taken)
        .filteredOn(bundle -> bundle.getHeader().stream().member() == 0)
        .hasSizeBetween(29, 31);
  }

  @Test
  void smallBundlesPayForTheirSignatures() {
    fillQueue(0, 8);
    fillQueue(1, LARGE_BYTES);

    assertThat(takeBundles(2 << 20))
        .filteredOn(bundle -> bundle.getHeader().stream().member() == 0)
        .hasSizeBetween(230, 270);
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "1, 600000", "2, 600000"})
  void aDemandIsServedOnceAndAheadOfAFlood(int floodingMember, int instructionBytes) {
    fillQueue(floodingMember, instructionBytes);
    VerifiedBundle demanded = createBundle(1, 1, 0, 100);
    queue.setDemand(0, createBundle(3, 0, 0, Limits.MAX_INSTRUCTION_BYTES));
    queue.setDemand(2, demanded);
    queue.setDemand(3, demanded);

    assertThat(takeBundles(8 * Cost.computeBundleCost(demanded))).containsOnlyOnce(demanded);
    assertThat(takeBundles(Long.MAX_VALUE)).doesNotContain(demanded);
  }

  @Test
  void aResentBundleIsServedOnce() {
    int admittedCount = fillQueue(0, LARGE_BYTES);

    assertThat(offerBundle(createBundle(0, 0, 0, LARGE_BYTES))).isFalse();
    assertThat(takeBundles(1).size() + takeBundles(Long.MAX_VALUE).size()).isEqualTo(admittedCount);
    assertThat(queue.hasReadyBundle()).isFalse();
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

  /** Lets the first {@code memberCount} members exceed their equal shares, by equal amounts. */
  private void useUpShares(int memberCount) {
    load.recordBlock(
        0,
        IntStream.range(0, 16)
            .mapToObj(
                member ->
                    new LoadMeter.OrderedCost(
                        0, member, member < memberCount ? 11_000_000 : 10_000_000))
            .toList(),
        true);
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
    List<VerifiedBundle> taken = queue.takeBundles(maxByteCount, List.of());
    load.recordBlock(
        0,
        taken.stream()
            .map(
                bundle ->
                    new LoadMeter.OrderedCost(
                        0, bundle.getHeader().stream().member(), Cost.computeBundleCost(bundle)))
            .toList(),
        true);
    return taken;
  }

  private boolean offerBundle(VerifiedBundle bundle) {
    return queue.offerBundle(bundle, Limits.MAX_BATCH_BYTES);
  }
}
