package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward.Route;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Bug 55. The leader is a real {@link LaneIntake} that one stream floods. */
class DemandWatchTest {
  private static final int TIMEOUT_MS = 1000;
  private static final int STEP_MS = 500;
  private static final int STEP_COUNT = 40;

  /** The fixture's own member, so that demands can be read from its loopback queue. */
  private static final int LEADER = 0;

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final Lane lane = fixture.lanes.getFirst();
  private final DemandWatch watch =
      new DemandWatch(fixture.clock, fixture.outbox, TIMEOUT_MS, lane, fixture.counters);
  private final LaneIntake intake =
      new LaneIntake(
          fixture.clock,
          fixture.outbox,
          Parameters.derive(1, 2, Limits.MAX_COMMITTEES),
          lane.getCommittee().getEngine(),
          fixture.counters,
          new BundleRateLimit(fixture.clock, 4000, () -> false));
  private final VerifiedBundle omitted =
      fixture.cluster.createBundle(new StreamId(1, 1), 0, 1, 100);
  private boolean isServed;

  @ParameterizedTest
  @CsvSource({"1, 100, 2", "1, 600000, 2", "2, 600000, 6"})
  void aCorrectLeaderServesADemandDespiteItsLimits(int member, int byteCount, int bundlesPerBatch) {
    assertThat(runFlood(member, byteCount, bundlesPerBatch, false)).isFalse();
    assertThat(isServed).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 100, 2", "2, 600000, 6"})
  void aLeaderThatIgnoresDemandsIsOverdue(int member, int byteCount, int bundlesPerBatch) {
    assertThat(runFlood(member, byteCount, bundlesPerBatch, true)).isTrue();
  }

  /** Returns whether the leader becomes overdue. Each batch commits a full pipeline later. */
  private boolean runFlood(int member, int byteCount, int bundlesPerBatch, boolean isCensoring) {
    intake.setView(View.FIRST, LEADER);
    intake.inheritSequences(lane.getChain(), lane.getChain().getRoot());
    watch.addBundle(omitted);
    Deque<List<VerifiedBundle>> pipeline = new ArrayDeque<>();
    long sequence = 0;
    for (int step = 0; step < STEP_COUNT && !isServed; step++) {
      fixture.clock.setTime((long) step * STEP_MS, 0);
      while (offerBundle(
          fixture.cluster.createBundle(new StreamId(member, 0), sequence, 1, byteCount))) {
        sequence++;
      }
      if (watch.pollDemands(LEADER, false)) {
        return true;
      }
      if (fixture.outbox.takeLoopback() != null && !isCensoring) {
        intake.onBundle(3, Route.DEMANDED, omitted);
      }
      pipeline.add(
          intake.takeBatch(bundlesPerBatch * Cost.computeBundleCost(byteCount)).getBundles());
      if (pipeline.size() > EngineConfig.PIPELINE_DEPTH) {
        List<VerifiedBundle> bundles = pipeline.remove();
        isServed = bundles.contains(omitted);
        watch.onCommitted(new HeldBatch(null, null, HeldBatch.createSlots(bundles), LEADER, 0));
      }
    }
    return false;
  }

  /** Returns false if the leader sends a refusal. */
  private boolean offerBundle(VerifiedBundle bundle) {
    intake.onBundle(LEADER, Route.ENTRY, bundle);
    return fixture.outbox.takeLoopback() == null;
  }
}
