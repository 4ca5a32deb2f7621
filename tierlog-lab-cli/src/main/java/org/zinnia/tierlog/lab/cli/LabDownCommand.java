package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.cluster.LabLauncher;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tierlog lab down}. */
@Command(
    name = "down",
    description = "Stop the lab's processes on this machine, and keep their data.")
final class LabDownCommand implements Callable<Integer> {
  @Mixin LabLocation location = new LabLocation();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    int stoppedCount = new LabLauncher(location.openLab(), output::printProgress).stopLab();
    output.printResult(
        Map.of("stopped_count", stoppedCount), () -> "stopped " + stoppedCount + " replicas");
    return ExitCodes.SUCCESS;
  }
}
