package org.zinnia.tierlog.lab.stage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.protocol.Checks;

/**
 * The stages of the sampled instructions of a lab's last run.
 *
 * @param stages in the order of the path, and then {@code total}
 */
public record StageBreakdown(List<Stage> stages) {
  /** The tail is the slowest 2% of the instructions, whose median is the p99. */
  private static final int TAIL_DIVISOR = 50;

  /**
   * A stage's durations, over the instructions for which both of its ends were recorded.
   *
   * @param tailMeanMs the mean among those 2% of them that have the longest total latency
   */
  public record Stage(
      String name,
      int sampleCount,
      double meanMs,
      long p50Ms,
      long p99Ms,
      long maxMs,
      double tailMeanMs) {}

  /** Joins the lab's traces. Of repeated events, as after a resend, the earliest counts. */
  public static StageBreakdown readTraces(Path labRoot) throws IOException {
    Map<InstructionId, Map<TracePoint, Long>> paths = new HashMap<>();
    Map<Boolean, List<Path>> filesByIsBench =
        FileTrees.listEntries(TraceFile.getDirectory(labRoot)).stream()
            .collect(Collectors.partitioningBy(TraceFile::isBenchFile));
    for (Path file : filesByIsBench.getOrDefault(true, List.of())) {
      TraceFile.readEvents(
          file, event -> addEvent(paths.computeIfAbsent(event.id(), _ -> new TreeMap<>()), event));
    }
    Checks.checkArgument(
        !paths.isEmpty(),
        "%s has no sampled instruction; run 'tierlog bench' with more than %d instructions first",
        labRoot,
        TraceFile.SAMPLE_INTERVAL);
    for (Path file : filesByIsBench.getOrDefault(false, List.of())) {
      TraceFile.readEvents(file, event -> addEvent(paths.get(event.id()), event));
    }
    List<Stage> stages = new ArrayList<>();
    TracePoint[] points = TracePoint.values();
    for (int index = 1; index < points.length; index++) {
      summarizeStage(points[index].getStageName(), points[index - 1], points[index], paths.values())
          .ifPresent(stages::add);
    }
    summarizeStage("total", TracePoint.SCHEDULED, TracePoint.VERIFIED, paths.values())
        .ifPresent(stages::add);
    return new StageBreakdown(stages);
  }

  private static void addEvent(@Nullable Map<TracePoint, Long> path, TraceEvent event) {
    if (path != null) {
      path.merge(event.point(), event.timeMs(), Math::min);
    }
  }

  private static Optional<Stage> summarizeStage(
      String name, TracePoint start, TracePoint end, Collection<Map<TracePoint, Long>> paths) {
    long[] durationsMs =
        paths.stream()
            .filter(path -> path.containsKey(start) && path.containsKey(end))
            .sorted(
                Comparator.comparingLong(
                    path -> -computeDurationMs(path, TracePoint.SCHEDULED, TracePoint.VERIFIED)))
            .mapToLong(path -> computeDurationMs(path, start, end))
            .toArray();
    int count = durationsMs.length;
    double tailMeanMs =
        LongStream.of(durationsMs).limit(Math.ceilDiv(count, TAIL_DIVISOR)).average().orElse(0);
    Arrays.sort(durationsMs);
    return count == 0
        ? Optional.empty()
        : Optional.of(
            new Stage(
                name,
                count,
                (double) LongStream.of(durationsMs).sum() / count,
                durationsMs[Math.ceilDiv(count, 2) - 1],
                durationsMs[(int) Math.ceilDiv(count * 99L, 100) - 1],
                durationsMs[count - 1],
                tailMeanMs));
  }

  /** An instruction that has not reached {@code end} is slower than all that have. */
  private static long computeDurationMs(
      Map<TracePoint, Long> path, TracePoint start, TracePoint end) {
    return path.getOrDefault(end, Long.MAX_VALUE) - path.getOrDefault(start, 0L);
  }
}
