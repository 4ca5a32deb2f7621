package org.zinnia.tierlog.replica;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.ordering.reply.ReplyCollector;
import org.zinnia.tierlog.ordering.reply.ReplySigner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.mempool.flow.ExecutionBacklog;
import org.zinnia.tierlog.ordering.TierServices;
import org.zinnia.tierlog.ordering.block.ExecutedStates;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class RecoveryMarkerTest {
  private static final EngineId LANE = new EngineId(0, 0);

  private final SigningCluster cluster = new SigningCluster(4, 1);

  /**
   * A committee that lags behind a boundary can commit the nonce in its old epoch, although the
   * lost disk held votes of the new one. Only a commit in tier 2 rules that out.
   */
  @Test
  void aNewLaneDistrustsADiskThatIsStillMarkedForTierTwo() {
    LaneFixture fixture = new LaneFixture(cluster, new RecoveryMarker(true, false));
    startLane(fixture);

    assertThat(fixture.diskTrust.isTrusted(LANE)).isFalse();
  }

  @Test
  void aNewLaneTrustsAnUnmarkedDisk() {
    LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
    startLane(fixture);

    assertThat(fixture.diskTrust.isTrusted(LANE)).isTrue();
  }

  /** Starts an engine in the member's lane. */
  private static void startLane(LaneFixture fixture) {
    TierServices services =
        new TierServices(
            fixture.clock,
            fixture.outbox,
            fixture.random,
            fixture.keys,
            fixture.store,
            fixture.syncQueue,
            fixture.diskTrust,
            fixture.diskMonitor,
            fixture.clockMonitor,
            fixture.misbehavior,
            new ReplySigner(fixture.clock, fixture.outbox, fixture.keys, new EpochChain(fixture.start.epoch()), fixture.syncQueue),
new ReplyCollector(fixture.clock, fixture.outbox, fixture.listener),
fixture.listener);
    var _ =
        new EpochRuntime(
            services,
            fixture.store,
            fixture.listener,
            fixture.start,
            fixture.counters,
            new ExecutedStates(),
            new ExecutionBacklog(fixture.clock));
  }
}
