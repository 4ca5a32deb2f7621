package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.report.BenchReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierlog bench report}. */
@Command(name = "report", description = "Write a page with plots from the JSON results of runs.")
final class BenchReportCommand implements Callable<Integer> {
  private record Result(String page) {}

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "One result per run.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "Receives index.html and the SVG files, which replace earlier ones.")
  Path outputDirectory = Path.of("");

  @Option(names = "--title", paramLabel = "TEXT", description = "The page's heading.")
  String title = "tierlog bench";

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Path page = BenchReport.writeReport(files, title, outputDirectory);
    output.printResult(new Result(page.toString()), page::toString);
    return ExitCodes.SUCCESS;
  }
}
