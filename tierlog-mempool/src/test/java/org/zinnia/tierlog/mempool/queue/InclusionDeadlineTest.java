package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

class InclusionDeadlineTest {
  /** The fixture's own member, so that demands can be read from its loopback queue. */
  private static final int LEADER = 0;

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final Timing timing = fixture.start.epoch().getTiming();
  private final Lane lane = fixture.lanes.getFirst();
  private final InclusionDeadline deadline =
      new InclusionDeadline(
          fixture.clock,
          fixture.outbox,
          lane,
          new LoadMeter(fixture.clock, timing, 4, 1),
          fixture.counters);
  private final VerifiedBundle omitted = createBundle(1, 0, 100);

  @Test
  void aBundleIsDemandedOnceAndIsOverdueAfterATimeout() {
    deadline.addBundle(1, omitted);

    assertThat(pollFor(timing.laneTimeoutMs())).isFalse();
    assertThat(pollFor(3L * timing.laneIntervalMs())).isTrue();
    assertThat(takeDemands()).containsExactly(omitted);
  }

  @Test
  void aNewLeaderIsSentTheDemandAndHasAWholeTimeout() {
    deadline.addBundle(1, omitted);
    pollFor(2L * timing.laneTimeoutMs());

    deadline.onViewChange();

    assertThat(pollFor(timing.laneTimeoutMs())).isFalse();
    assertThat(takeDemands()).containsExactly(omitted, omitted);
  }

  @Test
  void aBundleThatAnotherLaneHasOrderedIsNotOverdue() {
    deadline.addBundle(1, omitted);
    pollFor(timing.laneTimeoutMs());

    fixture.counters.advance(Map.of(omitted.getHeader().stream(), 1L));

    assertThat(pollFor(10L * timing.laneTimeoutMs())).isFalse();
  }

  @Test
  void aBundleAfterAGapIsNotDemanded() {
    deadline.addBundle(1, createBundle(1, 1, 100));

    assertThat(pollFor(10L * timing.laneTimeoutMs())).isFalse();
    assertThat(takeDemands()).isEmpty();
  }

  @Test
  void aLargeBundleDoesNotHoldUpASmallOne() {
    deadline.addBundle(2, createBundle(0, 0, Limits.MAX_INSTRUCTION_BYTES));
    assertThat(pollFor(2L * timing.laneTimeoutMs())).isFalse();

    deadline.addBundle(1, omitted);

    assertThat(pollFor(2L * timing.laneTimeoutMs())).isTrue();
  }

  @Test
  void aBatchThatIsNeverCommittedExtendsTheDeadlineByTwoTimeouts() {
    deadline.addBundle(1, omitted);
    fixture.addBatch(0, omitted);

    assertThat(pollFor(3L * timing.laneTimeoutMs())).isFalse();
    assertThat(pollFor(timing.laneTimeoutMs())).isTrue();
  }

  @Test
  void aFullWindowExcusesALeaderOnlyWhileItCommitsNothingElse() {
    lane.addVerifiedCertificate(fixture.addBatch(0, createBundle(0, 0, 600_000)).certificate());
    deadline.addBundle(1, omitted);
    assertThat(pollFor(10L * timing.laneTimeoutMs())).isFalse();

    HeldBatch otherStream = lane.getChain().getPath(0, lane.getChain().getNewest()).getFirst();
    for (int count = 0; count <= timing.laneTimeoutMs() / timing.roundTripMs(); count++) {
      deadline.onCommitted(otherStream);
      pollFor(timing.laneIntervalMs());
    }

    assertThat(pollFor(timing.laneIntervalMs())).isTrue();
  }

  /** Bug 1042. */
  @Test
  void anUncommittedBacklogIsNoExcuse() {
    fixture.addBatch(0, createBundle(0, 0, 600_000));
    deadline.addBundle(1, omitted);

    assertThat(pollFor(2L * timing.laneTimeoutMs())).isTrue();
  }

  /** Returns whether the leader was overdue at any time. */
  private boolean pollFor(long durationMs) {
    boolean wasOverdue = false;
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      fixture.clock.setTime(fixture.clock.getNowMs() + 1, 0);
      wasOverdue |= deadline.pollDemand(LEADER);
    }
    return wasOverdue;
  }

  private List<VerifiedBundle> takeDemands() {
    return Stream.generate(fixture.outbox::takeLoopback)
        .takeWhile(Objects::nonNull)
        .map(envelope -> envelope.bundles().getFirst())
        .toList();
  }

  private VerifiedBundle createBundle(int stream, long sequence, int byteCount) {
    return fixture.cluster.createBundle(new StreamId(1, stream), sequence, 1, byteCount);
  }
}
