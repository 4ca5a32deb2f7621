package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.cluster.LabApplication;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.Campaign;
import org.zinnia.tierlog.lab.simulation.RunResult;
import org.zinnia.tierlog.lab.simulation.Scenario;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    sortOptions = false,
    subcommands = {SimulateLiarsCommand.class, SimulateLoadCommand.class},
    description = "Run replicas in virtual time under seeded faults, and check every invariant.")
final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_THREADS = 1024;

  @Option(
      names = "--seed",
      paramLabel = "S",
      defaultValue = "1",
      description = "The first seed. Default: ${DEFAULT-VALUE}.")
  long firstSeed;

  @Option(
      names = "--runs",
      paramLabel = "R",
      defaultValue = "1",
      description = "Number of consecutive seeds. Default: ${DEFAULT-VALUE}.")
  long runCount;

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "Number of members. Default: drawn from 4 to 40.")
  @Nullable Integer memberCount;

  @Option(
      names = "--committees",
      paramLabel = "K",
      description = "Number of committees. Default: drawn.")
  @Nullable Integer committeeCount;

  @Option(
      names = "--network",
      paramLabel = "FILE",
      description = "Network file, without its loss. Default: drawn.")
  @Nullable Path networkFile;

  @Option(
      names = "--governance",
      description = "Also change members, keys and committees during the faults.")
  boolean hasGovernance;

  @Option(
      names = "--observers",
      description = "Also run observers, and promote standbys during the faults.")
  boolean hasObservers;

  @Option(
      names = "--disk-loss",
      description = "Also empty and restore any number of data directories.")
  boolean hasDiskLoss;

  @Option(names = "--retention", description = "Also prune history that is a few seconds old.")
  boolean hasRetention;

  @Option(
      names = "--protocol-version",
      paramLabel = "V",
      description = "Protocol version of the genesis, from 4 on. Default: ${DEFAULT-VALUE}.")
  int protocolVersion = ProtocolVersion.LATEST;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "Number of seeds that run at once. Default: one for each core.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every event of one run to standard error.")
  boolean isTraced;

  @Mixin ApplicationOptions applicationOptions = new ApplicationOptions();
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Checks.checkRange("--seed", firstSeed, 0, Limits.MAX_COUNTER);
    Checks.checkRange("--runs", runCount, 1, Integer.MAX_VALUE);
    Checks.checkRange("--threads", threadCount, 1, MAX_THREADS);
    Checks.checkArgument(
        !isTraced || runCount == 1, "--runs is %d, expected 1 with --trace", runCount);
    Scenario.Overrides overrides =
        new Scenario.Overrides(
            memberCount,
            committeeCount,
            networkFile == null ? null : NetworkProfile.readFile(networkFile),
            hasGovernance,
            hasDiskLoss,
            hasRetention,
            hasObservers,
            protocolVersion);
    Campaign.Summary summary =
        new Campaign(overrides, isTraced ? output::printProgress : null, loadApplication())
            .runSeeds(
                firstSeed,
                runCount,
                threadCount,
                count ->
                    output.printPeriodicProgress(
                        () -> "finished %,d of %,d runs".formatted(count, runCount)));
    output.printResult(summary, () -> formatSummary(summary));
    return summary.failures().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private @Nullable ApplicationFactory loadApplication() throws IOException {
    LabApplication application = applicationOptions.readApplication();
    if (application == null) {
      return null;
    }
    ApplicationFactory factory =
        application.loadFactory(Objects.requireNonNullElse(memberCount, Limits.MIN_MEMBERS));
    return configuration ->
        factory.createApplication(
            new ApplicationConfiguration(configuration.members(), application.settings()));
  }

  private String formatSummary(Campaign.Summary summary) {
    return summary.failures().stream().map(this::formatFailure).collect(Collectors.joining())
        + String.format(
            Locale.ROOT,
            "%,d runs, %,d s simulated, %,d messages, %,d instructions saved, trace digest %s%n",
            summary.runCount(),
            summary.simulatedMs() / 1000,
            summary.messageCount(),
            summary.savedCount(),
            summary.traceDigest())
        + formatDistribution("Recovery", summary.recoveryMs())
        + formatDistribution("Recovery on slow networks", summary.slowNetworkRecoveryMs())
        + formatDistribution("Recovery against liars", summary.lyingRecoveryMs())
        + (summary.failures().isEmpty()
            ? "Every invariant held."
            : "Failed runs: " + summary.failureCounts());
  }

  private String formatFailure(RunResult result) {
    RunResult.Failure failure = Objects.requireNonNull(result.failure());
    return String.format(
        Locale.ROOT,
        "Seed %d violates %s at %d ms: %s%n  Scenario: %s%n  Replay: tierlog simulate --seed %d%s%s%s%s%s%s%s --trace%n",
        result.seed(),
        failure.invariant(),
        result.simulatedMs(),
        failure.message().strip(),
        result.scenario(),
        result.seed(),
        memberCount == null ? "" : " --members " + memberCount,
        committeeCount == null ? "" : " --committees " + committeeCount,
        networkFile == null ? "" : " --network " + networkFile,
        (hasGovernance ? " --governance" : "") + (hasObservers ? " --observers" : ""),
        (hasDiskLoss ? " --disk-loss" : "") + (hasRetention ? " --retention" : ""),
        protocolVersion == ProtocolVersion.LATEST ? "" : " --protocol-version " + protocolVersion,
        applicationOptions.formatOptions());
  }

  private static String formatDistribution(String label, Campaign.Distribution times) {
    return times.count() == 0
        ? ""
        : String.format(
            Locale.ROOT,
            "%s (%,d runs): p50 %d ms, p90 %d ms, p99 %d ms, p99.9 %d ms, max %d ms, %,d above 5 s%n",
            label,
            times.count(),
            times.p50(),
            times.p90(),
            times.p99(),
            times.p999(),
            times.max(),
            times.lateCount());
  }
}
