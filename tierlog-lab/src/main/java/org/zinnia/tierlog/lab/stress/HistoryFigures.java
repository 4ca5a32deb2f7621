package org.zinnia.tierlog.lab.stress;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.bench.FaultImpact;
import org.zinnia.tierlog.lab.bench.LatencyHistogram;
import org.zinnia.tierlog.lab.history.HistoryEvent;

/** Latencies and rates of a history, for any members and seconds. */
final class HistoryFigures {
  /** An instruction that takes longer than this is part of a backlog. */
  private static final long BACKLOG_LATENCY_US = FaultImpact.LATENCY_BOUND_MS * 1000L;

  private record Cell(int member, int scheduledS) {}

  private final Map<Cell, LatencyHistogram> latencies = new HashMap<>();
  private final Map<Integer, Long> receiptCountsBySecond = new HashMap<>();
  private final List<HistoryEvent.Read> reads = new ArrayList<>();
  private long backlogEndUs;

  void addEvent(HistoryEvent event) {
    switch (event) {
      case HistoryEvent.Submit submit -> addSubmit(submit);
      case HistoryEvent.Read read -> reads.add(read);
      case HistoryEvent.Fault _, HistoryEvent.EpochStart _ -> {}
    }
  }

  /** Returns the p99 of what was scheduled in the period: 0 for nothing, and null if infinite. */
  @Nullable Double computeP99Ms(IntPredicate members, int startS, int endS) {
    LatencyHistogram sum = new LatencyHistogram();
    latencies.forEach(
        (cell, histogram) -> {
          if (members.test(cell.member())
              && cell.scheduledS() >= startS
              && cell.scheduledS() < endS) {
            sum.addHistogram(histogram);
          }
        });
    return sum.getOfferedCount() == 0
        ? Double.valueOf(0)
        : sum.computeQuantileMs(LatencyHistogram.P99);
  }

  /**
   * Returns the highest p99 of any of {@code groups} in any window, or null if that is infinite.
   */
  @Nullable Double computeWorstP99Ms(List<IntPredicate> groups, int startS, int windowS) {
    int lastS = latencies.keySet().stream().mapToInt(Cell::scheduledS).max().orElse(0);
    double worstMs = 0;
    for (IntPredicate members : groups) {
      for (int second = startS; second <= lastS; second += windowS) {
        Double p99Ms = computeP99Ms(members, second, second + windowS);
        if (p99Ms == null) {
          return null;
        }
        worstMs = Math.max(worstMs, p99Ms);
      }
    }
    return worstMs;
  }

  double computeReceiptsPerS(int startS, int endS) {
    return IntStream.range(startS, endS)
        .mapToLong(second -> receiptCountsBySecond.getOrDefault(second, 0L))
        .average()
        .orElse(0);
  }

  /** Returns how many log indexes all readers together advanced in a second. */
  double computeReadEntriesPerS(int startS, int endS) {
    Map<Integer, LongSummaryStatistics> indexesByReader = new HashMap<>();
    for (HistoryEvent.Read read : reads) {
      int second = convertToS(read.completedUs());
      HistoryEvent.ReadEntry entry = read.entry();
      if (entry != null && second >= startS && second < endS) {
        indexesByReader
            .computeIfAbsent(read.reader(), _ -> new LongSummaryStatistics())
            .accept(entry.index());
      }
    }
    return indexesByReader.values().stream()
            .mapToDouble(indexes -> indexes.getMax() - indexes.getMin())
            .sum()
        / (endS - startS);
  }

  /**
   * Returns how long after {@code timeUs} the last slow instruction was saved, or null if never.
   */
  @Nullable Double computeBacklogS(long timeUs) {
    return backlogEndUs == Long.MAX_VALUE ? null : Math.max(0, backlogEndUs - timeUs) / 1e6;
  }

  private void addSubmit(HistoryEvent.Submit submit) {
    LatencyHistogram histogram =
        latencies.computeIfAbsent(
            new Cell(submit.member(), convertToS(submit.scheduledUs())),
            _ -> new LatencyHistogram());
    histogram.recordOffer();
    HistoryEvent.Completion completion = submit.completion();
    if (completion == null) {
      backlogEndUs = Long.MAX_VALUE;
      return;
    }
    long latencyUs = completion.completedUs() - submit.scheduledUs();
    histogram.recordLatency(latencyUs);
    receiptCountsBySecond.merge(convertToS(completion.completedUs()), 1L, Long::sum);
    if (latencyUs > BACKLOG_LATENCY_US) {
      backlogEndUs = Math.max(backlogEndUs, completion.completedUs());
    }
  }

  private static int convertToS(long timeUs) {
    return (int) (timeUs / 1_000_000);
  }
}
