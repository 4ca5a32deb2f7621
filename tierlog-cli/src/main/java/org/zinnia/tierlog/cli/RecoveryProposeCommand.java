package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanFile;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog recovery propose}. */
@Command(
    name = "propose",
    sortOptions = false,
    description =
        "Ask every replica for its state, and write a plan that resumes from the highest certificate.")
final class RecoveryProposeCommand implements Callable<Integer> {
  @Mixin ClientOptions client = new ClientOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The plan file to create.")
  Path planFile = Path.of("");

  @Option(
      names = "--ignore-member",
      paramLabel = "M",
      description = "Disregard this member's answer. Repeatable.")
  Set<Integer> ignoredMembers = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    try (ClientContext context = client.createContext()) {
      RecoveryClient replicas = new RecoveryClient(client, context);
      Epoch epoch = replicas.getEpoch();
      Map<Integer, RecoveryReport> reports = replicas.fetchReports();
      reports.keySet().removeAll(ignoredMembers);
      RecoveryPlan plan = RecoveryPlan.draft(epoch, reports, Instant.now());
      RecoveryPlanFile.FORMAT.write(
          planFile, new RecoveryPlanFile(epoch.getClusterId(), plan.toBytes()));
      RecoverySummary summary = RecoverySummary.create(plan, epoch);
      output.printResult(summary, summary::formatText);
    }
    return ExitCodes.SUCCESS;
  }
}
