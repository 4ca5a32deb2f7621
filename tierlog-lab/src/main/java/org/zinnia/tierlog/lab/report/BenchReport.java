package org.zinnia.tierlog.lab.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.bench.BenchResult;
import org.zinnia.tierlog.lab.fault.Fault;
import org.zinnia.tierlog.lab.fault.FaultSelector;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.json.Json;

/**
 * Writes {@code index.html} with a table of all runs, a plot of latency against load for the runs
 * without faults, and a plot of latency over time for each run with faults.
 */
public final class BenchReport {
  private static final List<String> COLUMNS =
      List.of(
          "Run",
          "Offered/s",
          "Saved",
          "Unanswered",
          "p50 ms",
          "p99 ms",
          "Maximum ms",
          "Worst 10 s p99 ms",
          "Commit gap ms",
          "Faults");
  private static final String STYLE =
      "body{font-family:sans-serif} td,th{padding:2px 10px;text-align:right} img{display:block}";

  private record Run(String name, BenchResult result) {
    /** The timeline starts and ends with the seconds in which an instruction was scheduled. */
    double computeOfferedPerS() {
      List<BenchResult.Window> timeline = result.timeline();
      return (double) result.offeredCount()
          / (timeline.getLast().startS() - timeline.getFirst().startS() + 1);
    }
  }

  private final Path directory;
  private final Markup page = new Markup("html");
  private final Markup body;

  private BenchReport(Path directory, String title) {
    this.directory = directory;
    Markup head = page.addChild("head");
    head.addChild("meta").setAttribute("charset", "utf-8");
    head.addChild("title").setText(title);
    head.addChild("style").setText(STYLE);
    body = page.addChild("body");
    body.addChild("h1").setText(title);
  }

  /** Reads the results of {@code bench --json}, writes the report and returns its page. */
  public static Path writeReport(List<Path> resultFiles, String title, Path outputDirectory)
      throws IOException {
    List<Run> runs = new ArrayList<>();
    for (Path file : resultFiles) {
      runs.add(readRun(file));
    }
    BenchReport report = new BenchReport(Files.createDirectories(outputDirectory), title);
    report.addTable(runs);
    report.addLoadPlot(runs.stream().filter(run -> run.result().faults().isEmpty()).toList());
    List<Run> faultRuns = runs.stream().filter(run -> !run.result().faults().isEmpty()).toList();
    for (int index = 0; index < faultRuns.size(); index++) {
      report.addFailurePlot(faultRuns.get(index), "latency-through-failure-" + (index + 1));
    }
    Path pageFile = outputDirectory.resolve("index.html");
    report.page.writeFile(pageFile);
    return pageFile;
  }

  private static Run readRun(Path file) throws IOException {
    BenchResult result = Json.readFile(file, BenchResult.class);
    Checks.checkArgument(
        Stream.of(result.timeline(), result.faults(), result.latencyMs()).allMatch(Objects::nonNull)
            && !result.timeline().isEmpty(),
        "%s lacks timeline, faults or latency_ms, expected the result of 'bench --json' with at"
            + " least one instruction",
        file);
    Checks.checkArgument(
        result.shard() == null,
        "%s is the result of one shard; join the shards with 'bench merge --json' first",
        file);
    return new Run(file.getFileName().toString(), result);
  }

  private void addTable(List<Run> runs) {
    Markup table = body.addChild("table");
    addRow(table, "th", COLUMNS);
    for (Run run : runs) {
      BenchResult result = run.result();
      Stream<String> figures =
          Stream.of(
                  run.computeOfferedPerS(),
                  result.savedCount(),
                  result.offeredCount() - result.savedCount(),
                  result.latencyMs().p50(),
                  result.latencyMs().p99(),
                  result.latencyMs().max(),
                  result.worstWindowP99Ms(),
                  result.maxCommitGapMs(),
                  result.faults().size())
              .map(BenchReport::formatFigure);
      addRow(table, "td", Stream.concat(Stream.of(run.name()), figures).toList());
    }
  }

  private void addLoadPlot(List<Run> runs) throws IOException {
    if (runs.isEmpty()) {
      return;
    }
    List<LatencyPlot.Point> points = new ArrayList<>();
    for (Run run : runs) {
      BenchResult.Latency latency = run.result().latencyMs();
      points.add(new LatencyPlot.Point(run.computeOfferedPerS(), latency.p50(), latency.p99()));
    }
    String title = "Latency against load";
    addPlot(
        "latency-against-load",
        title,
        LatencyPlot.drawPlot(title, "offered instructions/s", points, List.of()));
  }

  private void addFailurePlot(Run run, String fileStem) throws IOException {
    List<LatencyPlot.Point> points =
        run.result().timeline().stream()
            .map(second -> new LatencyPlot.Point(second.startS(), second.p50Ms(), second.p99Ms()))
            .toList();
    // Each shard reports every fault.
    Map<Fault, LatencyPlot.Band> bands = new LinkedHashMap<>();
    for (BenchResult.ResolvedFault fault : run.result().faults()) {
      String target =
          fault.selector() instanceof FaultSelector.Role role
              ? role.toString()
              : fault.members().size() + " members";
      bands.putIfAbsent(
          new Fault(fault.atS(), fault.action(), fault.selector(), fault.durationS()),
          new LatencyPlot.Band(
              fault.startUs() / 1e6, fault.endUs() / 1e6, fault.action() + " " + target));
    }
    String title =
        "%s: %s instructions/s".formatted(run.name(), formatFigure(run.computeOfferedPerS()));
    addPlot(
        fileStem,
        title,
        LatencyPlot.drawPlot(title, "scheduled time, s", points, List.copyOf(bands.values())));
  }

  private void addPlot(String fileStem, String description, Markup svg) throws IOException {
    String fileName = fileStem + ".svg";
    svg.writeFile(directory.resolve(fileName));
    body.addChild("img").setAttribute("src", fileName).setAttribute("alt", description);
  }

  private static void addRow(Markup table, String cellName, List<String> cells) {
    Markup row = table.addChild("tr");
    cells.forEach(cell -> row.addChild(cellName).setText(cell));
  }

  private static String formatFigure(@Nullable Number value) {
    return value == null ? "infinite" : String.format(Locale.ROOT, "%,.0f", value.doubleValue());
  }
}
