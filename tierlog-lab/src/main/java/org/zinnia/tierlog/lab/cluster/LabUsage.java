package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.server.transport.TrafficCounters;

/**
 * What each replica on this machine used during an interval. Messages are those sent to other
 * replicas, and their bytes exclude the overhead of TLS and TCP.
 *
 * @param replicaCount the replicas that ran throughout the interval
 */
public record LabUsage(int replicaCount, Rate cores, Rate sentMessagesPerS, Rate sentBytesPerS) {
  /** The mean over the replicas, and the value of the busiest one. */
  public record Rate(double mean, double max) {}

  private record Sample(long takenAtNs, long cpuNs, ReportFile.Content report) {}

  private record Interval(Sample start, Sample end) {
    double computeCores() {
      return (double) (end.cpuNs() - start.cpuNs()) / (end.takenAtNs() - start.takenAtNs());
    }

    double computeRatePerS(ToLongFunction<TrafficCounters.Count> total) {
      return 1000.0
          * (total.applyAsLong(end.report().sent()) - total.applyAsLong(start.report().sent()))
          / (end.report().writtenAtMs() - start.report().writtenAtMs());
    }
  }

  /** Samples the replicas now and after {@code duration}. */
  public static LabUsage measureUsage(LabDirectory lab, Duration duration)
      throws IOException, InterruptedException {
    Map<ProcessId, Sample> startSamples = takeSamples(lab);
    Thread.sleep(duration);
    List<Interval> intervals = new ArrayList<>();
    takeSamples(lab)
        .forEach(
            (process, end) -> {
              Sample start = startSamples.get(process);
              if (start != null && end.report().writtenAtMs() > start.report().writtenAtMs()) {
                intervals.add(new Interval(start, end));
              }
            });
    Checks.checkState(
        !intervals.isEmpty(), "no replica of the lab in %s ran throughout", lab.getRoot());
    return new LabUsage(
        intervals.size(),
        summarizeRates(intervals, Interval::computeCores),
        summarizeRates(
            intervals, interval -> interval.computeRatePerS(TrafficCounters.Count::messageCount)),
        summarizeRates(
            intervals, interval -> interval.computeRatePerS(TrafficCounters.Count::byteCount)));
  }

  private static Map<ProcessId, Sample> takeSamples(LabDirectory lab) throws IOException {
    Map<ProcessId, Sample> samples = new HashMap<>();
    for (int member : lab.getLocalMembers()) {
      Optional<ProcessId> process = new ReplicaProcesses(lab).findProcess(member);
      Optional<Duration> cpuTime = process.flatMap(ProcessId::readCpuTime);
      Optional<ReportFile.Content> report =
          ReportFile.readContent(lab.getReplica(member).getReportFile());
      if (process.isPresent() && cpuTime.isPresent() && report.isPresent()) {
        samples.put(
            process.get(), new Sample(System.nanoTime(), cpuTime.get().toNanos(), report.get()));
      }
    }
    return samples;
  }

  private static Rate summarizeRates(List<Interval> intervals, ToDoubleFunction<Interval> rate) {
    DoubleSummaryStatistics statistics = intervals.stream().mapToDouble(rate).summaryStatistics();
    return new Rate(statistics.getAverage(), statistics.getMax());
  }
}
