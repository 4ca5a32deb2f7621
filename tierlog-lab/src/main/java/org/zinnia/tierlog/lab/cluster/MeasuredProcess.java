package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Checks;

/** Pins a Linux JVM process to cores, and reads its CPU time and live heap. */
public record MeasuredProcess(ProcessId id) {
  private static final Pattern ALLOWED_CPUS = Pattern.compile("Cpus_allowed_list:\\s*(\\S+)");
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");
  private static final Pattern HISTOGRAM_FILLER =
      Pattern.compile("(\\d+) +\\S*jdk\\.internal\\.vm\\.Filler");
  private static final Pattern THREAD_NUMBER = Pattern.compile("[-#\\d ]+$");

  /** Returns the CPUs that the process may run on, in ascending order. */
  public List<Integer> readAllowedCpus() throws IOException {
    String ranges = findGroup(ALLOWED_CPUS, Files.readString(getDirectory().resolve("status")));
    return Arrays.stream(ranges.split(",", -1))
        .map(range -> range.split("-", -1))
        .flatMapToInt(
            ends ->
                IntStream.rangeClosed(
                    Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
        .boxed()
        .toList();
  }

  /** Restricts every thread, and those that they start later, to {@code cpus}. */
  public void pinThreads(List<Integer> cpus) throws IOException, InterruptedException {
    String cpuList = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    // One call for each thread, since --all-tasks gives up at the first thread that has exited.
    for (Path thread : FileTrees.listEntries(getDirectory().resolve("task"))) {
      try {
        runTool("taskset", "--cpu-list", "--pid", cpuList, thread.getFileName().toString());
      } catch (IllegalStateException e) {
        if (Files.exists(thread)) {
          throw e;
        }
      }
    }
  }

  public Duration readCpuTime() {
    return id.readCpuTime()
        .orElseThrow(() -> new IllegalStateException("process " + id.pid() + " has exited"));
  }

  /** Returns the CPU nanoseconds of the running threads, by name without its number. */
  public Map<String, Long> readThreadCpuNs() throws IOException {
    Map<String, Long> cpuNsByName = new TreeMap<>();
    for (Path thread : FileTrees.listEntries(getDirectory().resolve("task"))) {
      try {
        String name = Files.readString(thread.resolve("comm")).strip();
        String runNs = Files.readString(thread.resolve("schedstat")).split(" ", -1)[0];
        cpuNsByName.merge(
            THREAD_NUMBER.matcher(name).replaceFirst(""), Long.parseLong(runNs), Long::sum);
      } catch (IOException _) {
        // The thread has exited since the listing.
      }
    }
    return cpuNsByName;
  }

  /**
   * Runs a full collection, and returns the size of the objects that survive it. Filler objects are
   * garbage that the collector has not compacted, and do not count.
   */
  public long measureLiveHeapBytes() throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram = runTool(jcmd, Long.toString(id.pid()), "GC.class_histogram");
    return Long.parseLong(findGroup(HISTOGRAM_TOTAL, histogram))
        - HISTOGRAM_FILLER
            .matcher(histogram)
            .results()
            .mapToLong(row -> Long.parseLong(row.group(1)))
            .sum();
  }

  private Path getDirectory() {
    return Path.of("/proc", Long.toString(id.pid()));
  }

  private static String findGroup(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    Checks.checkState(matcher.find(), "no match for %s in: %.200s", pattern, text);
    return matcher.group(1);
  }

  private static String runTool(String... command) throws IOException, InterruptedException {
    Process tool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(tool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    Checks.checkState(tool.waitFor() == 0, "%s failed: %s", command[0], output);
    return output;
  }
}
