package org.zinnia.tierlog.mempool.entry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward.Route;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** An entry replica with one stream and three lanes, whose leaders the test plays. */
class StreamRoutingTest {
  private static final int MEMBER_COUNT = 12;
  private static final int LANE_COUNT = 3;
  private static final int ACTIVE_LANE_COUNT = 2;
  private static final int BUNDLE_BYTES = 20_000;
  private static final StreamId STREAM = new StreamId(0, 1);

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(MEMBER_COUNT, LANE_COUNT), RecoveryMarker.NONE);
  private final Epoch epoch = fixture.start.epoch();
  private final Timing timing = epoch.getTiming();
  private final Lane home = fixture.lanes.get((epoch.getLane(0) + 1) % ACTIVE_LANE_COUNT);
  private final List<MempoolMessage.BundleForward> forwards = new ArrayList<>();
  private final List<Integer> validatorReceivers = new ArrayList<>();
  private final LoadMeter load = new LoadMeter(fixture.clock, timing, MEMBER_COUNT, LANE_COUNT);

  /** It is no validator, so that every bundle passes the network. */
  private final EntryReplica entry =
      new EntryReplica(
          fixture.clock,
          new Outbox(MEMBER_COUNT, this::recordForward, fixture.clock),
          fixture.random,
          epoch,
          fixture.lanes,
          load,
          fixture.counters);

  @BeforeEach
  void startLog() {
    runFor(timing.targetDelayMs());
  }

  @Test
  void aLightLoadUsesTwoLanesUntilALeaderThrottles() {
    runFor(4L * timing.targetDelayMs());
    submitToStreams(0, 6);
    assertThat(forwards).extracting(forward -> forward.engine().lane()).containsOnly(0, 1);

    entry.onGrant(home.getLeader(), createGrant(home, 1 << 20, true));
    runFor(timing.laneIntervalMs());
    forwards.clear();
    submitToStreams(6, 9);
    assertThat(forwards).extracting(forward -> forward.engine().lane()).containsOnly(0, 1, 2);
  }

  @Test
  void aSpareTakesABundleThatBothActiveLanesOmit() {
    runFor(4L * timing.targetDelayMs());
    submitBundles(1);

    runFor(4L * timing.minHedgeDelayMs());

    assertThat(forwards).extracting(forward -> forward.engine().lane()).contains(2);
  }

  @Test
  void aBacklogWaitsForCreditAndEndsTheAllowance() {
    submitBundles(20);

    assertThat(forwards).hasSize(2);
    assertThat(forwards.getLast().route()).isEqualTo(Route.CREDIT_REQUEST);
    assertThat(entry.getAllowance(0)).isNegative();
    assertThat(entry.getAllowance(1)).isPositive();
  }

  @Test
  void aBatchReturnsCredit() {
    submitBundles(20);

    fixture.addBatch(home.getIndex(), createBundle(0), createBundle(1));
    entry.poll();

    assertThat(forwards)
        .extracting(forward -> forward.bundle().getFirstSequence())
        .containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void onlyTheLeadersGrantAddsCredit() {
    submitBundles(20);

    entry.onGrant((home.getLeader() + 1) % MEMBER_COUNT, createGrant(home, 1 << 20, false));
    assertThat(forwards).hasSize(2);

    entry.onGrant(home.getLeader(), createGrant(home, 1 << 20, false));
    assertThat(forwards).hasSize(20);
    assertThat(entry.getAllowance(0)).isPositive();
  }

  @Test
  void aBundleThatTheLaneAlreadyHasIsNotSent() {
    fixture.addBatch(home.getIndex(), createBundle(0));

    submitBundles(2);

    assertThat(forwards)
        .extracting(forward -> forward.bundle().getFirstSequence())
        .containsExactly(1L);
  }

  @Test
  void aLateBundleIsHedgedThroughAnotherLane() {
    submitBundles(1);
    runFor(timing.minHedgeDelayMs());
    assertThat(forwards).hasSize(1);

    runFor(timing.minHedgeDelayMs() * 3L / 4);

    assertThat(forwards.getLast().engine().lane()).isNotEqualTo(home.getIndex());
    assertThat(entry.getLoadState().hedgeCount()).isOne();
  }

  /** Bug 821: lying leaders lengthened the order delay, and with it every hedge's timeout. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aLongOrderDelayDefersAHedgeOnlyInAnOverload(boolean isOverloaded, int expectedHedgeCount) {
    // For four target delays after the start, every member counts as throttled.
    runFor(4L * timing.targetDelayMs());
    IntStream.range(0, 32).forEach(_ -> load.sampleBacklog(Integer.MAX_VALUE));
    if (isOverloaded) {
      load.onOverloadNotice();
    }
    submitBundles(1);

    runFor(timing.minHedgeDelayMs() * 9L / 4);

    assertThat(entry.getLoadState().hedgeCount()).isEqualTo(expectedHedgeCount);
  }

  @Test
  void aThrottledBundleIsHedgedOnlyAfterItsTurnInTheFairQueue() {
    submitBundles(1);
    fixture.lanes.forEach(lane -> entry.onGrant(lane.getLeader(), createGrant(lane, 0, true)));

    runWithBusyHomeLane(4L * timing.targetDelayMs());
    assertThat(forwards).hasSize(1);

    runWithBusyHomeLane(6L * timing.targetDelayMs());
    assertThat(forwards).anyMatch(forward -> forward.route() == Route.ESCALATED);
  }

  @Test
  void anOutageEndsWithOneResendToTheSameLeader() {
    submitBundles(1);

    fixture.clock.setTime(fixture.clock.getNowMs() + 10_000, 0);
    entry.poll();
    runFor(timing.minHedgeDelayMs());

    assertThat(forwards)
        .extracting(forward -> forward.engine().lane())
        .containsExactly(home.getIndex(), home.getIndex());
  }

  /** Bug 801: while the log was congested, a stream stayed with a validator that was down. */
  @Test
  void aSilentValidatorIsReplacedInACongestedLogToo() {
    entry.submit(fixture.cluster.createBundle(STREAM, 0, 1, 1));
    while (validatorReceivers.isEmpty()) {
      runFor(timing.laneIntervalMs());
    }

    for (int step = 0; step < 16; step++) {
      IntStream.range(0, 8).forEach(_ -> load.sampleBacklog(Integer.MAX_VALUE));
      runFor(timing.targetDelayMs());
    }

    assertThat(load.isCongested()).isTrue();
    assertThat(validatorReceivers).doesNotHaveDuplicates();
  }

  private void recordForward(Collection<Integer> members, PeerMessage message) {
    forwards.add((MempoolMessage.BundleForward) message);
    int leader = fixture.lanes.get(forwards.getLast().engine().lane()).getLeader();
    if (forwards.getLast().route() != Route.ESCALATED && !members.contains(leader)) {
      validatorReceivers.addAll(members);
    }
  }

  private void runWithBusyHomeLane(long durationMs) {
    for (int count = 1; count < durationMs / timing.laneIntervalMs(); count++) {
      fixture.addBatch(
          home.getIndex(), fixture.cluster.createBundle(new StreamId(1, 0), count, 1, 1));
      runFor(timing.laneIntervalMs());
    }
  }

  /** Polls the entry replica, while tier 2 commits empty blocks. */
  private void runFor(long durationMs) {
    Proposal proposal =
        fixture.cluster.createBatch(
            0, fixture.cluster.getLaneGenesis(0), BatchBody.EMPTY.getBatch());
    CommittedBlock block = new CommittedBlock(proposal, null, List.of(), List.of(), List.of());
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      fixture.clock.setTime(fixture.clock.getNowMs() + 1, 0);
      entry.onCommitted(block, true);
      entry.poll();
    }
  }

  private void submitToStreams(int firstStream, int endStream) {
    for (int stream = firstStream; stream < endStream; stream++) {
      entry.submit(fixture.cluster.createBundle(new StreamId(0, stream), 0, 1, 1));
    }
  }

  private void submitBundles(int count) {
    IntStream.range(0, count).forEach(sequence -> entry.submit(createBundle(sequence)));
  }

  private VerifiedBundle createBundle(long sequence) {
    return fixture.cluster.createBundle(STREAM, sequence, 1, BUNDLE_BYTES);
  }

  private static MempoolMessage.CreditGrant createGrant(Lane lane, long cost, boolean isThrottled) {
    return new MempoolMessage.CreditGrant(
        lane.getCommittee().getEngine(), STREAM.member(), cost, isThrottled);
  }
}
