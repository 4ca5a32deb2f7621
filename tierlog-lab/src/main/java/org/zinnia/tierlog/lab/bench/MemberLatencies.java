package org.zinnia.tierlog.lab.bench;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Each member's latencies in each window of scheduled time. Not thread-safe. */
final class MemberLatencies {
  record Snapshot(Map<Integer, Map<Integer, LatencyHistogram.Snapshot>> windows) {}

  /** By the window's first second, and then by member. */
  private final Map<Integer, Map<Integer, LatencyHistogram>> windows = new TreeMap<>();

  LatencyHistogram getHistogram(int windowStartS, int member) {
    return windows
        .computeIfAbsent(windowStartS, _ -> new HashMap<>())
        .computeIfAbsent(member, _ -> new LatencyHistogram());
  }

  /** Returns the highest p99 of any member over the whole run, or null if that is infinite. */
  @Nullable Double computeWorstP99Ms() {
    Map<Integer, LatencyHistogram> totals = new HashMap<>();
    for (Map<Integer, LatencyHistogram> window : windows.values()) {
      window.forEach(
          (member, histogram) ->
              totals.computeIfAbsent(member, _ -> new LatencyHistogram()).addHistogram(histogram));
    }
    return LatencyHistogram.computeWorstP99Ms(totals.values());
  }

  /** Returns the highest p99 of any member in any window that overlaps the period. */
  @Nullable Double computeWorstWindowP99Ms(long startS, long endS, Set<Integer> excludedMembers) {
    return LatencyHistogram.computeWorstP99Ms(
        windows.entrySet().stream()
            .filter(
                window ->
                    window.getKey() + RunStatistics.WINDOW_S > startS && window.getKey() < endS)
            .flatMap(window -> window.getValue().entrySet().stream())
            .filter(member -> !excludedMembers.contains(member.getKey()))
            .map(Map.Entry::getValue)
            .toList());
  }

  Snapshot createSnapshot() {
    Map<Integer, Map<Integer, LatencyHistogram.Snapshot>> snapshots = new TreeMap<>();
    windows.forEach(
        (startS, window) -> snapshots.put(startS, LatencyHistogram.createSnapshots(window)));
    return new Snapshot(snapshots);
  }

  void addSnapshot(Snapshot snapshot) {
    snapshot
        .windows()
        .forEach(
            (startS, window) ->
                window.forEach((member, part) -> getHistogram(startS, member).addSnapshot(part)));
  }
}
