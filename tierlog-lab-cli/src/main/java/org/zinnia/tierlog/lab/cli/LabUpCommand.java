package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.cluster.LabCreator;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabLauncher;
import org.zinnia.tierlog.lab.cluster.LabOptions;
import org.zinnia.tierlog.lab.cluster.LabUpgrade;
import org.zinnia.tierlog.lab.cluster.LaunchOptions;
import org.zinnia.tierlog.lab.cluster.ObserverProvisioner;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog lab up}. */
@Command(
    name = "up",
    description =
        "Create the lab if it is new, start its stopped replicas, and wait until the log commits.")
final class LabUpCommand implements Callable<Integer> {
  @Mixin LabLocation location = new LabLocation();
  @Mixin LabCreationOptions creation = new LabCreationOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "Start only this host's replicas, and wait only until they listen.")
  @Nullable String host;

  @Option(
      names = "--data-root",
      paramLabel = "DIR",
      description = "Keep the replicas' data here instead of in the lab's directory.")
  @Nullable Path dataRoot;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description =
          "An extra option for the replicas' JVMs, such as --jvm-option=-Xmx1g. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description = "How long to wait (default: 90, plus 30 for each replica per core).")
  @Nullable Integer timeoutS;

  @Option(
      names = "--aot-cache",
      negatable = true,
      description = "First build the JVMs' cache (default: for one replica, or for many).")
  @Nullable Boolean usesAotCache;

  @Option(
      names = "--monitoring-port",
      paramLabel = "P",
      description =
          "Member m serves metrics and health checks on port P+m, from its next start on.")
  @Nullable Integer monitoringPort;

  @Option(
      names = "--observers",
      paramLabel = "N",
      description = "Run at least N non-voting replicas, which the members authorise in turn.")
  int observerCount;

  @Option(
      names = "--standbys",
      paramLabel = "N",
      description = "Give each of the first N members a secondary site.")
  int standbyCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutS != null) {
      Checks.checkRange("--timeout-s", timeoutS, 1, Integer.MAX_VALUE);
    }
    if (monitoringPort != null) {
      Checks.checkRange("--monitoring-port", monitoringPort, 1024, 65_536 - Limits.MAX_MEMBERS);
    }
    LabDirectory lab = openOrCreateLab(creation.createOptions(List.of()));
    ObserverProvisioner observers = new ObserverProvisioner(lab, observerCount, standbyCount);
    LabLauncher launcher = new LabLauncher(lab, output::printProgress);
    LaunchOptions options =
        new LaunchOptions(
            host,
            dataRoot,
            jvmOptions,
            usesAotCache,
            timeoutS == null ? null : Duration.ofSeconds(timeoutS),
            monitoringPort);
    launcher.startLab(options, observers.getMissingCount());
    if (host == null) {
      LabUpgrade.activateLatestVersion(lab, output::printProgress);
    }
    if (observers.getMissingCount() > 0) {
      observers.provisionObservers();
      launcher.startLab(options);
    }

    LabSummary summary = LabSummary.create(lab);
    output.printResult(
        summary, () -> (host == null ? "up: " : "up on " + host + ": ") + summary.formatText());
    return ExitCodes.SUCCESS;
  }

  private LabDirectory openOrCreateLab(LabOptions options) throws IOException {
    if (host == null && !LabDirectory.isLab(location.directory)) {
      return LabCreator.createLab(location.directory, options);
    }
    LabDirectory lab = location.openLab();
    options.checkMatches(lab);
    return lab;
  }
}
