package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** Runs one lane of 300 replicas on 32 cores, whose delays do not depend on a batch's size. */
class PackedWindowsTest {
  private static final int MEMBER_COUNT = 300;
  private static final int LANE_COUNT = 12;
  private static final int STEP_MS = 50;
  private static final int DURATION_MS = 120_000;

  /** One lane's part of 1,000 instructions a second, in 24 bundles. */
  private static final long OFFERED_COST_PER_MS = 24 * Cost.computeBundleCost(1500) / 1000;

  private record Batch(long proposedMs, long cost) {}

  @ParameterizedTest
  @CsvSource({"1000, 12000", "1500, 8000"})
  void slowRoundsLeaveNoBacklog(int voteDelayMs, int orderDelayMs) {
    Parameters parameters =
        Parameters.derive(154, 32.0 / MEMBER_COUNT, LANE_COUNT).scaleForMembers(MEMBER_COUNT);
    StepClock clock = new StepClock(0, 0);
    LoadMeter load = new LoadMeter(clock, Timing.derive(parameters), MEMBER_COUNT, LANE_COUNT);
    Pacer pacer = new Pacer(load, 0, MEMBER_COUNT / LANE_COUNT, parameters);
    Deque<Batch> unordered = new ArrayDeque<>();
    long queuedCost = 0;
    long maxQueuedCost = 0;
    long nextProposalMs = 0;

    // A batch's height is the time of its proposal.
    for (long nowMs = STEP_MS; nowMs < DURATION_MS; nowMs += STEP_MS) {
      clock.setTime(nowMs, 0);
      // The load and the delays rise together, as when a ramp saturates the machine.
      int speedup = nowMs < DURATION_MS / 4 ? 5 : 1;
      queuedCost += OFFERED_COST_PER_MS * STEP_MS / speedup;
      maxQueuedCost = Math.max(maxQueuedCost, queuedCost);
      pacer.onCertified(nowMs - voteDelayMs / speedup, nowMs);

      while (!unordered.isEmpty()
          && unordered.getFirst().proposedMs() <= nowMs - orderDelayMs / speedup) {
        Batch batch = unordered.removeFirst();
        load.recordBlock(nowMs, List.of(new LoadMeter.OrderedCost(0, 0, batch.cost())), true);
        pacer.onOrdered(batch.proposedMs(), nowMs);
      }
      if (nowMs >= nextProposalMs) {
        long unorderedCost = unordered.stream().mapToLong(Batch::cost).sum();
        long cost = Math.clamp(pacer.getBatchLimit(unorderedCost, nowMs), 0, queuedCost);
        queuedCost -= cost;
        pacer.setBacklogged(queuedCost > 0, nowMs);
        if (cost > 0) {
          pacer.onProposed(nowMs, cost, 0, nowMs);
          unordered.add(new Batch(nowMs, cost));
          nextProposalMs = nowMs + parameters.laneIntervalMs();
        }
      }
    }

    assertThat(maxQueuedCost).isLessThan(2 * OFFERED_COST_PER_MS * parameters.laneIntervalMs());
    assertThat(pacer.getCreditPool()).isGreaterThan(2 * OFFERED_COST_PER_MS * voteDelayMs);
  }
}
