package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** Runs twelve windows against a model: one FIFO bottleneck, then a fixed delay, then a block. */
class LaneWindowsTest {
  private static final int LANE_COUNT = 12;
  private static final int CONTINENTAL_ROUND_TRIP_MS = 154;

  private static final SigningCluster CLUSTER = new SigningCluster(4, 1);

  /** The share of the base delay that one round of votes takes. */
  private static final int ROUNDS_PER_DELAY = 5;

  private record Batch(int lane, long height, long weight, long heldMs, long readyMs) {}

  private static final class Model {
    final Parameters parameters;
    final FlowControl flow;
    final StepClock clock;
    final List<Pacer> pacers;
    final SplittableRandom random = new SplittableRandom(1);
    final Deque<Batch> batches = new ArrayDeque<>();
    final long[] offeredBytesPerMs = new long[LANE_COUNT];
    final long[] queuedBytes = new long[LANE_COUNT];
    final long[] backlogWeights = new long[LANE_COUNT];
    final long[] orderedBytes = new long[LANE_COUNT];
    final long[] orderedHeights = new long[LANE_COUNT];
    LongSummaryStatistics delaysMs = new LongSummaryStatistics();
    double capacityBytesPerMs = 200_000;
    double busyUntilMs;
    long baseDelayMs;
    long stallEndMs;
    long nowMs;

    Model(int roundTripMs, int baseDelayMs) {
      this.parameters = Parameters.derive(roundTripMs, 2, LANE_COUNT);
      LaneFixture fixture = new LaneFixture(CLUSTER, RecoveryMarker.NONE);
      this.clock = fixture.clock;
      this.flow =
          new FlowControl(
              fixture.clock,
              fixture.store,
              fixture.listener,
              Timing.derive(parameters),
              parameters.laneWindowBytes(),
              LANE_COUNT);
      this.pacers =
          IntStream.range(0, LANE_COUNT)
              .mapToObj(lane -> new Pacer(flow, lane, 4, Timing.derive(parameters), 0))
              .toList();
      this.baseDelayMs = baseDelayMs;
    }

    void offerLoad(int laneCount, long megabytesPerS) {
      Arrays.fill(offeredBytesPerMs, 0, laneCount, megabytesPerS * 1000 / laneCount);
    }

    /** Returns the ordered rate in MB/s. The statistics then cover only this run. */
    double runFor(int durationS) {
      Arrays.fill(orderedBytes, 0);
      delaysMs = new LongSummaryStatistics();
      for (long endMs = nowMs + 1000L * durationS; nowMs < endMs; ) {
        nowMs += parameters.laneIntervalMs();
        clock.setTime(nowMs, 0);
        long round = nowMs * ROUNDS_PER_DELAY / baseDelayMs;
        flow.onTopLayerProgress(round + 1, round);
        if (nowMs % parameters.blockIntervalMs() == 0 && nowMs >= stallEndMs) {
          orderBatches();
        }
        for (int lane = 0; lane < LANE_COUNT; lane++) {
          proposeBatch(lane);
        }
      }
      return Arrays.stream(orderedBytes).sum() / 1e6 / durationS;
    }

    long getLongestQueueBytes() {
      return Arrays.stream(queuedBytes).max().orElseThrow();
    }

    private void proposeBatch(int lane) {
      queuedBytes[lane] += offeredBytesPerMs[lane] * parameters.laneIntervalMs();
      pacers.get(lane).onCertified(nowMs - baseDelayMs / ROUNDS_PER_DELAY, nowMs);
      long room = pacers.get(lane).getBatchLimit(backlogWeights[lane], nowMs);
      long weight = Math.min(Math.min(room, Limits.MAX_BATCH_BYTES), queuedBytes[lane]);
      if (weight < queuedBytes[lane]) {
        flow.onOverloadNotice(lane);
      }
      if (weight > 0) {
        pacers.get(lane).onProposed(nowMs, weight, 0, nowMs);
        queuedBytes[lane] -= weight;
        backlogWeights[lane] += weight;
        busyUntilMs = Math.max(busyUntilMs, (double) nowMs) + weight / capacityBytesPerMs;
        long readyMs = (long) busyUntilMs + baseDelayMs - random.nextLong(baseDelayMs / 10);
        batches.add(new Batch(lane, nowMs, weight, nowMs, readyMs));
        flow.onBatch(lane, nowMs, true, true);
      }
    }

    private void orderBatches() {
      long[] previousBytes = orderedBytes.clone();
      while (!batches.isEmpty() && batches.getFirst().readyMs() <= nowMs) {
        Batch batch = batches.removeFirst();
        backlogWeights[batch.lane()] -= batch.weight();
        orderedBytes[batch.lane()] += batch.weight();
        orderedHeights[batch.lane()] = batch.height();
        delaysMs.accept(nowMs - batch.heldMs());
      }
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        flow.onBlock(lane, orderedHeights[lane], orderedBytes[lane] - previousBytes[lane]);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "154, 450, 12, 96",
    "154, 850, 8, 96",
    "352, 1500, 12, 48",
    "352, 1500, 12, 96",
    "352, 1500, 8, 96",
    // Slower than the declared network explains.
    "154, 1500, 12, 48"
  })
  void theWindowOpensUntilNothingWaits(
      int roundTripMs, int baseDelayMs, int laneCount, int megabytesPerS) {
    Model model = new Model(roundTripMs, baseDelayMs);
    model.offerLoad(laneCount, megabytesPerS);
    model.runFor(20);

    assertThat(model.getLongestQueueBytes()).isZero();
    assertThat(model.runFor(60)).isGreaterThan(0.99 * megabytesPerS);
    assertThat(model.getLongestQueueBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"154, 450, 5", "154, 450, 20", "154, 450, 100", "154, 800, 50", "352, 1200, 50"})
  void overloadKeepsTheBottleneckBusyAndItsQueueShort(
      int roundTripMs, int baseDelayMs, int megabytesPerS) {
    Model model = new Model(roundTripMs, baseDelayMs);
    model.capacityBytesPerMs = 1000.0 * megabytesPerS;
    model.offerLoad(LANE_COUNT, 2L * megabytesPerS);
    model.runFor(10);

    assertThat(model.runFor(600)).isGreaterThan(0.95 * megabytesPerS);
    assertThat(model.delaysMs.getMax()).isLessThan(model.parameters.resendTimeoutMs() * 7L / 5);
  }

  @Test
  void aLaneThatStartsDuringOverloadGetsItsShare() {
    Model model = new Model(CONTINENTAL_ROUND_TRIP_MS, 450);
    model.capacityBytesPerMs = 24_000;
    model.offerLoad(LANE_COUNT - 1, 48);
    model.offeredBytesPerMs[LANE_COUNT - 1] = 400;
    model.runFor(20);
    model.offeredBytesPerMs[LANE_COUNT - 1] = 1800;
    model.runFor(10);

    assertThat(model.queuedBytes[LANE_COUNT - 1]).isLessThan(1800L * 200);
  }

  @Test
  void theNextEpochSharesTheWindowsAmongItsLanes() {
    Model model = new Model(CONTINENTAL_ROUND_TRIP_MS, 450);
    model.offerLoad(LANE_COUNT, 96);
    model.runFor(10);
    LaneFixture fixture = new LaneFixture(CLUSTER, RecoveryMarker.NONE);
    FlowControl next =
        new FlowControl(
            fixture.clock,
            fixture.store,
            fixture.listener,
            Timing.derive(model.parameters),
            model.parameters.laneWindowBytes(),
            LANE_COUNT / 2);

    next.inheritRates(model.flow);

    assertThat(next.getWindow(0)).isGreaterThan(model.flow.getWindow(0) * 3 / 2);
  }

  @Test
  void aStallDoesNotShrinkTheWindow() {
    Model model = new Model(CONTINENTAL_ROUND_TRIP_MS, 450);
    model.offerLoad(LANE_COUNT, 48);
    model.runFor(10);
    long weight = model.flow.getWindow(0);
    model.stallEndMs = model.nowMs + 10_000;
    model.runFor(10);

    assertThat(model.flow.getWindow(0)).isGreaterThanOrEqualTo(weight);
  }

  @Test
  void losingTheNearQuorumCostsNoThroughput() {
    Model model = new Model(CONTINENTAL_ROUND_TRIP_MS, 450);
    model.offerLoad(LANE_COUNT, 96);
    model.runFor(10);
    model.baseDelayMs = 900;

    for (int second = 0; second < 10; second++) {
      model.runFor(1);
      assertThat(model.getLongestQueueBytes()).isZero();
    }
  }
}
