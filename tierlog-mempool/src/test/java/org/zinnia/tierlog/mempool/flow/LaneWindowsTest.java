package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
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
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** Runs twelve windows against a model: one FIFO bottleneck, then a fixed delay, then a block. */
class LaneWindowsTest {
  private static final int LANE_COUNT = 12;
  private static final int CONTINENTAL_ROUND_TRIP_MS = 154;

  /** The share of the base delay that one round of votes takes. */
  private static final int ROUNDS_PER_DELAY = 5;

  private record Batch(int lane, long height, long weight, long heldMs, long readyMs) {}

  private static final class Model {
    final Parameters parameters;
    final LoadMeter load;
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
      this.clock = new StepClock(0, 0);
      this.load = new LoadMeter(clock, Timing.derive(parameters), LANE_COUNT, LANE_COUNT);
      this.pacers =
          IntStream.range(0, LANE_COUNT)
              .mapToObj(lane -> new Pacer(load, lane, 4, parameters))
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
      pacers.get(lane).setBacklogged(weight < queuedBytes[lane], nowMs);
      if (weight > 0) {
        pacers.get(lane).onProposed(nowMs, weight, 0, nowMs);
        queuedBytes[lane] -= weight;
        backlogWeights[lane] += weight;
        busyUntilMs = Math.max(busyUntilMs, (double) nowMs) + weight / capacityBytesPerMs;
        long readyMs = (long) busyUntilMs + baseDelayMs - random.nextLong(baseDelayMs / 10);
        batches.add(new Batch(lane, nowMs, weight, nowMs, readyMs));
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
      List<LoadMeter.OrderedCost> costs = new ArrayList<>();
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        pacers.get(lane).onOrdered(orderedHeights[lane], nowMs);
        if (orderedBytes[lane] > previousBytes[lane]) {
          costs.add(
              new LoadMeter.OrderedCost(lane, lane, orderedBytes[lane] - previousBytes[lane]));
        }
      }
      load.recordBlock(nowMs, costs, true);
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
    LoadMeter next =
        new LoadMeter(model.clock, Timing.derive(model.parameters), LANE_COUNT, LANE_COUNT / 2);

    next.inheritLoad(model.load);

    assertThat(next.getLaneWindow(0)).isGreaterThan(model.load.getLaneWindow(0) * 3 / 2);
  }

  @Test
  void aStallDoesNotShrinkTheWindow() {
    Model model = new Model(CONTINENTAL_ROUND_TRIP_MS, 450);
    model.offerLoad(LANE_COUNT, 48);
    model.runFor(10);
    long weight = model.load.getLaneWindow(0);
    model.stallEndMs = model.nowMs + 10_000;
    model.runFor(10);

    assertThat(model.load.getLaneWindow(0)).isGreaterThanOrEqualTo(weight);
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
