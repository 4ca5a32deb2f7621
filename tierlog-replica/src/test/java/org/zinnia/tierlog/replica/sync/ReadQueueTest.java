package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;

class ReadQueueTest {
  private static final int MIB = 1 << 20;
  private static final int SECONDS = 20;

  private final StepClock clock = new StepClock(0, 0);
  private final Deque<Runnable> readThreads = new ArrayDeque<>();
  private final ReadQueue queue =
      new ReadQueue(
          clock,
          (_, task) ->
              readThreads.add(
                  () -> {
                    var _ = task.getAsLong();
                  }),
          10 * MIB,
          30 * MIB,
          1,
          1000);
  private final Map<Integer, Integer> answerCounts = new HashMap<>();

  @Test
  void onePeerGetsItsRateAndOneSecondMore() {
    floodWithRequests(1);

    assertThat(answerCounts.get(0)).isBetween(10 * SECONDS, 10 * (SECONDS + 1) + 1);
  }

  @Test
  void manyPeersShareTheTotalRateEqually() {
    floodWithRequests(10);

    assertThat(answerCounts.values())
        .hasSize(10)
        .allSatisfy(count -> assertThat(count).isBetween(3 * SECONDS - 1, 3 * SECONDS));
  }

  @Test
  void onlyOneReadRunsAtATimeAndAnOverdueOneIsDropped() {
    queue.addRead(0, () -> 0);
    queue.addRead(1, () -> 0);
    queue.poll();
    assertThat(readThreads).hasSize(1);

    clock.setTime(1000, 0);
    readThreads.remove().run();
    queue.poll();

    assertThat(readThreads).isEmpty();
  }

  @Test
  void refusesAReadOverBudgetButNotForEver() {
    List<String> answers = new ArrayList<>();
    for (int nowMs = 0; !answers.contains("served"); nowMs += 5) {
      // The timeout, then 35 ms each for the last read and for one of every greedy peer.
      assertThat(nowMs).isLessThan(1000 + 5 * 35);
      clock.setTime(nowMs, 0);
      // Four greedy peers exceed the total rate.
      queue.addRead(2 + nowMs % 4, () -> answers.isEmpty() ? 6 * MIB : MIB);
      runReads();
      queue.addRead(
          1,
          () -> {
            answers.add("served");
            return MIB;
          },
          () -> answers.add("refused"));
      runReads();
    }

    assertThat(answers.indexOf("served")).as("refusals in the timeout").isEqualTo(1000 / 5);
  }

  private void runReads() {
    queue.poll();
    while (!readThreads.isEmpty()) {
      readThreads.remove().run();
    }
  }

  private void floodWithRequests(int peerCount) {
    for (int nowMs = 0; nowMs < SECONDS * 1000; nowMs += 5) {
      clock.setTime(nowMs, 0);
      for (int peer : IntStream.range(0, peerCount).toArray()) {
        queue.addRead(
            peer,
            () -> {
              answerCounts.merge(peer, 1, Integer::sum);
              return MIB;
            });
      }
      runReads();
    }
  }
}
