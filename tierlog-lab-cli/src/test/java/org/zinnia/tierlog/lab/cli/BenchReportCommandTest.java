package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.cli.CommandResult;

class BenchReportCommandTest {
  private static final String CRASH =
      """
      {"at_s": 1, "action": "crash", "selector": "leader:top_layer", "duration_s": 1,
       "members": [2], "start_us": 1000000, "end_us": 2000000}""";

  @TempDir Path directory;

  @Test
  void plotsRunsWithoutFaultsByLoadAndEachOtherRunByTime() throws IOException {
    writeReport(
            writeResult("high.json", 16_000, 800, ""),
            writeResult("low.json", 8000, 400, ""),
            writeResult("<b>&crash.json", 8000, 800, CRASH))
        .assertSuccess();

    assertThat(directory.resolve("report/index.html"))
        .content()
        .contains("<td>&lt;b&gt;&amp;crash.json</td>", "<td>4,000</td>")
        .contains("latency-against-load.svg", "latency-through-failure-1.svg");
    // The plot area is x = 70 to 730 and y = 310 to 50.
    assertThat(directory.resolve("report/latency-against-load.svg"))
        .content()
        .contains("id=\"p99\" d=\"M400.0 180.0L730.0 50.0\"");
    assertThat(directory.resolve("report/latency-through-failure-1.svg"))
        .content()
        .contains("crash leader:top_layer", "id=\"p99\" d=\"M70.0 50.0M730.0 50.0\"", "×");
  }

  @Test
  void readsAResultWithAByteOrderMarkAndCarriageReturns() throws IOException {
    Path file = writeResult("run.json", 8000, 400, "");
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));

    writeReport(file).assertSuccess();
  }

  @Test
  void rejectsFilesThatAreNotResultsAndWritesNothing() throws IOException {
    Path file = writeResult("run.json", 8000, 400, "");
    Files.writeString(file, Files.readString(file).replace("\"faults\": [],", ""));

    writeReport(file).assertInvalidInput("lacks timeline, faults or latency_ms");
    writeReport(Files.writeString(file, "saved 10")).assertInvalidInput("run.json, line 1");
    writeReport(directory.resolve("absent.json")).assertInvalidInput("no such file");
    assertThat(directory.resolve("report")).doesNotExist();
  }

  private CommandResult writeReport(Path... files) {
    return runCommand(
        "bench report --output-directory %s %s",
        directory.resolve("report"),
        Stream.of(files).map(Path::toString).collect(Collectors.joining(" ")));
  }

  /** The run lasts 4 s, and an instruction of its second 1 has no receipt. */
  private Path writeResult(String name, int offeredCount, int p99Ms, String faults)
      throws IOException {
    String second =
        "{\"start_s\": %d, \"offered_count\": 1, \"saved_count\": 1, \"p50_ms\": 100, \"p99_ms\": %s}";
    String timeline =
        String.join(
            ",", second.formatted(0, p99Ms), second.formatted(1, null), second.formatted(3, p99Ms));
    return Files.writeString(
        directory.resolve(name),
        """
        {"offered_count": %1$d, "saved_count": %1$d, "saved_per_s": 1, "max_commit_gap_ms": 1,
         "latency_ms": {"p50": 100, "p99": %2$d}, "retry_count": 0, "unanswered_retry_count": 0,
         "inconsistent_retry_count": 0, "unanswered_warm_up_count": 0, "read_count": 0,
         "faults": [%3$s], "timeline": [%4$s]}
        """
            .formatted(offeredCount, p99Ms, faults, timeline));
  }
}
