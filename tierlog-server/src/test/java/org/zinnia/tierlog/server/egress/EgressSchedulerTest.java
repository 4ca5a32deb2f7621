package org.zinnia.tierlog.server.egress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The scheduler in virtual time, in front of a FIFO link whose speed it does not know. */
class EgressSchedulerTest implements EgressScheduler.Timer {
  private static final long MS = 1_000_000;
  private static final int PEER_COUNT = 7;
  private static final int BATCH_INTERVAL_MS = 50;
  private static final int ROUND_TRIP_MS = 100;

  private final NavigableMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private final EgressScheduler scheduler = new EgressScheduler(this);
  private final long[] backgroundBytes = new long[2];
  private final Map<Integer, Long> falseDelaysNs = new HashMap<>();
  private final Set<Integer> probedPeers = new HashSet<>();
  private long nowNs;
  private long linkIdleNs;
  private int largeReceiverCount = PEER_COUNT;
  private double linkBytesPerS = 12.5e6;

  /**
   * What one period of load has shown.
   *
   * @param backgroundShare the part of the link that background transfers had
   * @param maxVoteDelayMs the longest queue that a vote found
   */
  private record Result(double backgroundShare, long maxVoteDelayMs) {}

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 2000})
  void followersGetMostOfTheSpareCapacityAndLeaveAShortQueue(int linkMbitS) {
    linkBytesPerS = linkMbitS * 1e6 / Byte.SIZE;
    startFollowers(0, 4);
    runLoad(10, 0.3);

    Result result = runLoad(60, 0.3);

    assertThat(result.backgroundShare()).isGreaterThan(0.85 * 0.7);
    assertThat(result.maxVoteDelayMs()).isLessThan(120);
  }

  @Test
  void followersAdaptToALinkWhoseSpeedChanges() {
    startFollowers(0, 4);
    runLoad(10, 0.1);

    for (double factor : List.of(0.25, 8.0)) {
      linkBytesPerS *= factor;
      runLoad(20, 0.1);
      Result result = runLoad(20, 0.1);
      assertThat(result.backgroundShare()).isGreaterThan(0.8 * 0.9);
      assertThat(result.maxVoteDelayMs()).isLessThan(120);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void minorityOfLyingPeersHasNoEffect(long claimedDelayMs) {
    List.of(0, 1).forEach(peer -> falseDelaysNs.put(peer, claimedDelayMs * MS));

    followersGetMostOfTheSpareCapacityAndLeaveAShortQueue(100);
  }

  /** {@code DelayProbeTest} shows that a transfer which a member asks for never counts as large. */
  @Test
  void aLyingMemberThatAsksForDataAtALightLoadHasNoEffect() {
    falseDelaysNs.put(0, 1000 * MS);
    largeReceiverCount = 0;
    startFollowers(0, 4);
    runLoad(10, 0.01);

    assertThat(runLoad(20, 0.01).backgroundShare()).isGreaterThan(0.5);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1107: a member that alone gets large pushed batches decides their median",
      withExceptions = AssertionError.class)
  void aLyingMemberThatAloneGetsLargeTransfersHasNoEffect() {
    falseDelaysNs.put(0, 1000 * MS);
    largeReceiverCount = 1;
    startFollowers(0, 4);
    runLoad(10, 0.01);

    assertThat(runLoad(20, 0.01).backgroundShare()).isGreaterThan(0.5);
  }

  @Test
  void aCorrectMemberThatAloneGetsLargeTransfersHasNoEffect() {
    largeReceiverCount = 1;
    startFollowers(0, 4);
    runLoad(10, 0.01);

    assertThat(runLoad(20, 0.01).backgroundShare()).isGreaterThan(0.5);
  }

  @Test
  void firstFollowersCauseOnlyAShortQueue() {
    runLoad(5, 0.3);
    startFollowers(0, 4);

    assertThat(runLoad(10, 0.3).maxVoteDelayMs()).isLessThan(250);
  }

  @Test
  void backgroundTransfersContinueSlowlyOnAFullLink() {
    runLoad(10, 0.97);
    startFollowers(0, 4);

    assertThat(runLoad(60, 0.97).backgroundShare()).isBetween(0.02, 0.11);
  }

  @Test
  void membersShareEquallyWhateverTheirNumberOfCalls() {
    startFollowers(0, 15);
    startFollowers(1, 1);

    runLoad(30, 0.3);

    assertThat((double) backgroundBytes[1] / backgroundBytes[0]).isBetween(0.8, 1.2);
  }

  @Test
  void cancelledRequestsTakeNoCapacity() {
    startFollowers(0, 2);
    runLoad(10, 0.3);
    IntStream.range(1, 1000).forEach(member -> scheduler.requestTurn(member).cancel(false));

    assertThat(runLoad(5, 0.3).backgroundShare()).isGreaterThan(0.5);
  }

  @Override
  public long getNowNs() {
    return nowNs;
  }

  @Override
  public void scheduleTask(Runnable task, long delayNs) {
    tasks.computeIfAbsent(nowNs + delayNs, _ -> new ArrayList<>()).add(task);
  }

  private void startFollowers(int member, int count) {
    IntStream.range(0, count).forEach(_ -> requestPage(member));
  }

  private void requestPage(int member) {
    var _ =
        scheduler
            .requestTurn(member)
            .thenAccept(turn -> scheduleTask(() -> sendPage(member, turn), MS));
  }

  private void sendPage(int member, EgressScheduler.Turn turn) {
    sendBytes(turn.getPageBytes());
    backgroundBytes[member] += turn.getPageBytes();
    turn.finishTransfer(turn.getPageBytes());
    requestPage(member);
  }

  /** Sends batches that take {@code liveShare} of the link. */
  private Result runLoad(int durationS, double liveShare) {
    long startBytes = Arrays.stream(backgroundBytes).sum();
    long maxDelayNs = 0;
    for (int batch = 0; batch < durationS * 1000 / BATCH_INTERVAL_MS; batch++) {
      maxDelayNs = Math.max(maxDelayNs, linkIdleNs - nowNs);
      sendBytes((long) (liveShare * linkBytesPerS * BATCH_INTERVAL_MS / 1000));
      if (scheduler.isProbing() && batch % 3 == 0) {
        IntStream.range(0, PEER_COUNT).forEach(this::sendProbe);
      }
      long endNs = nowNs + BATCH_INTERVAL_MS * MS;
      while (!tasks.isEmpty() && tasks.firstKey() <= endNs) {
        nowNs = tasks.firstKey();
        tasks.pollFirstEntry().getValue().forEach(Runnable::run);
      }
      nowNs = endNs;
    }
    return new Result(
        (Arrays.stream(backgroundBytes).sum() - startBytes) / linkBytesPerS / durationS,
        maxDelayNs / MS);
  }

  private void sendBytes(long byteCount) {
    scheduler.chargeBytes(byteCount);
    linkIdleNs = Math.max(linkIdleNs, nowNs) + (long) (byteCount * 1e9 / linkBytesPerS);
  }

  private void sendProbe(int peer) {
    if (!probedPeers.add(peer)) {
      return;
    }
    long sentNs = nowNs;
    long delayNs = linkIdleNs - nowNs;
    long excessNs = falseDelaysNs.getOrDefault(peer, delayNs) - scheduler.registerProbe();
    scheduleTask(
        () -> {
          probedPeers.remove(peer);
          scheduler.onDelaySample(peer, peer < largeReceiverCount, sentNs, excessNs);
        },
        delayNs + ROUND_TRIP_MS * MS);
  }
}
