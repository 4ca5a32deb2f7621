package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.cluster.HostsFile;
import org.zinnia.tierlog.lab.cluster.LabCreator;
import org.zinnia.tierlog.lab.cluster.LabOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog lab init}. */
@Command(
    name = "init",
    description = "Create a lab for several hosts. Copy it to each, and run 'lab up --host' there.")
final class LabInitCommand implements Callable<Integer> {
  @Mixin LabLocation location = new LabLocation();
  @Mixin LabCreationOptions creation = new LabCreationOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      required = true,
      description =
          "One host name per line. Members are dealt to the hosts in turn; without --members, one each.")
  Path hostsFile;

  @Override
  public Integer call() throws IOException {
    LabOptions options = creation.createOptions(HostsFile.readFile(hostsFile));
    LabSummary summary = LabSummary.create(LabCreator.createLab(location.directory, options));
    output.printResult(summary, () -> "created: " + summary.formatText());
    return ExitCodes.SUCCESS;
  }
}
