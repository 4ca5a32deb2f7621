package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.cluster.LabUsage;
import org.zinnia.tierlog.protocol.Checks;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog lab usage}. */
@Command(name = "usage", description = "Measure each replica's CPU, messages and bytes.")
final class LabUsageCommand implements Callable<Integer> {
  /** A replica publishes its counters about once a second. */
  private static final int MIN_DURATION_S = 2;

  private static final int MAX_DURATION_S = 3600;

  @Mixin LabLocation location = new LabLocation();

  @Option(
      names = "--duration-s",
      paramLabel = "T",
      description = "How long to measure (default: ${DEFAULT-VALUE}).")
  int durationS = 10;

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Checks.checkRange("--duration-s", durationS, MIN_DURATION_S, MAX_DURATION_S);
    LabUsage usage = LabUsage.measureUsage(location.openLab(), Duration.ofSeconds(durationS));
    output.printResult(usage, () -> formatUsage(usage));
    return ExitCodes.SUCCESS;
  }

  private static String formatUsage(LabUsage usage) {
    return String.format(
        Locale.ROOT,
        """
        replicas    %d
        cores       mean %.3f, max %.3f
        messages/s  mean %,.0f, max %,.0f
        bytes/s     mean %,.0f, max %,.0f
        """,
        usage.replicaCount(),
        usage.cores().mean(),
        usage.cores().max(),
        usage.sentMessagesPerS().mean(),
        usage.sentMessagesPerS().max(),
        usage.sentBytesPerS().mean(),
        usage.sentBytesPerS().max());
  }
}
