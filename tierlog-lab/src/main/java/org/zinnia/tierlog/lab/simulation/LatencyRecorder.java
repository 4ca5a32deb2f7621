package org.zinnia.tierlog.lab.simulation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.zinnia.tierlog.lab.simulation.cluster.LoadClient;

/** The latencies of the instructions that are created in a range of seconds. */
final class LatencyRecorder {
  /** Members are numbered by descending load. */
  private static final int BUSY_MEMBER_COUNT = 3;

  private static final int WINDOW_S = 10;

  private final long startMs;
  private final long outageEndMs;
  private final List<SecondLatencies> seconds;
  private final long[] savedCounts;
  private final List<Histogram> memberLatenciesMs;
  private final Map<Creation, Integer> unsavedCounts = new HashMap<>();

  private final Map<Window, Histogram> windowLatenciesMs = new HashMap<>();

  private record Window(int member, int index) {}

  private record Creation(int member, long timeMs) {}

  private record SecondLatencies(Histogram all, Histogram busiest, Histogram small) {}

  /**
   * Measures {@code secondCount} seconds from {@code startMs}.
   *
   * @param outageEndMs time before this does not count for an instruction that is saved after it
   */
  LatencyRecorder(int memberCount, long startMs, int secondCount, long outageEndMs) {
    this.startMs = startMs;
    this.outageEndMs = outageEndMs;
    this.seconds =
        Stream.generate(
                () -> new SecondLatencies(new Histogram(3), new Histogram(3), new Histogram(3)))
            .limit(secondCount)
            .toList();
    this.savedCounts = new long[secondCount];
    this.memberLatenciesMs = Stream.generate(() -> new Histogram(3)).limit(memberCount).toList();
  }

  void onCreated(int member, long nowMs) {
    if (isMeasured(nowMs)) {
      unsavedCounts.merge(new Creation(member, nowMs), 1, Integer::sum);
    }
  }

  void onSaved(int member, long creationMs, long nowMs) {
    if (isMeasured(nowMs)) {
      savedCounts[getIndex(nowMs)]++;
    }
    if (isMeasured(creationMs)) {
      Creation creation = new Creation(member, creationMs);
      unsavedCounts.computeIfPresent(creation, (_, count) -> count == 1 ? null : count - 1);
      recordLatency(creation, nowMs, 1);
    }
  }

  boolean isMeasured(long timeMs) {
    return timeMs >= startMs && getIndex(timeMs) < seconds.size();
  }

  boolean isAllSaved() {
    return unsavedCounts.isEmpty();
  }

  /** Records the age of each unsaved instruction as its latency, and returns their number. */
  long recordUnsaved(long nowMs) {
    unsavedCounts.forEach((creation, count) -> recordLatency(creation, nowMs, count));
    return unsavedCounts.values().stream().mapToLong(Integer::longValue).sum();
  }

  LoadResult.Latencies summarizeSecond(int index) {
    SecondLatencies second = seconds.get(index);
    return new LoadResult.Latencies(
        second.all().getValueAtPercentile(50),
        second.all().getValueAtPercentile(99),
        second.busiest().getValueAtPercentile(99),
        second.small().getValueAtPercentile(99),
        savedCounts[index] * LoadClient.INSTRUCTION_BYTES / 1e6);
  }

  long computeP50Ms() {
    return mergeMembers(Long.MAX_VALUE).getValueAtPercentile(50);
  }

  long computeFairP99Ms() {
    return mergeMembers(Arrays.stream(savedCounts).sum() / memberLatenciesMs.size())
        .getValueAtPercentile(99);
  }

  /** Returns the highest p99 of any of {@code members} in any window of {@link #WINDOW_S}. */
  long computeWorstMemberP99Ms(IntPredicate members) {
    return windowLatenciesMs.entrySet().stream()
        .filter(window -> members.test(window.getKey().member()))
        .mapToLong(window -> window.getValue().getValueAtPercentile(99))
        .max()
        .orElse(0);
  }

  private Histogram mergeMembers(long maxInstructionCount) {
    Histogram merged = new Histogram(3);
    memberLatenciesMs.stream()
        .filter(latencies -> latencies.getTotalCount() <= maxInstructionCount)
        .forEach(merged::add);
    return merged;
  }

  private void recordLatency(Creation creation, long nowMs, int count) {
    long latencyMs =
        nowMs
            - (nowMs > outageEndMs ? Math.max(creation.timeMs(), outageEndMs) : creation.timeMs());
    SecondLatencies second = seconds.get(getIndex(creation.timeMs()));
    memberLatenciesMs.get(creation.member()).recordValueWithCount(latencyMs, count);
    windowLatenciesMs
        .computeIfAbsent(
            new Window(creation.member(), getIndex(creation.timeMs()) / WINDOW_S),
            _ -> new Histogram(3))
        .recordValueWithCount(latencyMs, count);
    second.all().recordValueWithCount(latencyMs, count);
    if (creation.member() == 0) {
      second.busiest().recordValueWithCount(latencyMs, count);
    } else if (creation.member() >= BUSY_MEMBER_COUNT) {
      second.small().recordValueWithCount(latencyMs, count);
    }
  }

  private int getIndex(long timeMs) {
    return (int) ((timeMs - startMs) / 1000);
  }
}
