package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tierlog recovery show}. */
@Command(
    name = "show",
    sortOptions = false,
    description =
        "Check a plan against the replicas, and print what it assumes and what could be lost.")
final class RecoveryShowCommand implements Callable<Integer> {
  @Mixin ClientOptions client = new ClientOptions();
  @Mixin LossConsentOptions loss = new LossConsentOptions();
  @Mixin Output output = new Output();

  @Parameters(paramLabel = "PLAN", description = "The plan file.")
  Path planFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    try (ClientContext context = client.createContext()) {
      Epoch epoch =
          RecoveryCommand.fetchEpoch(planFile, context.getEpochs(), client.epochOptions, loss);
      RecoveryClient replicas = new RecoveryClient(client, context, epoch, loss);
      RecoveryCommand.CheckedPlan checked =
          RecoveryCommand.readPlan(
              planFile, context.getEpochs().copyUntil(epoch.getNumber()), loss);
      RecoveryPlanner planner = replicas.createPlanner(output);
      planner.checkPlan(checked.plan());
      planner.checkLostReplicas(checked.plan());
      RecoverySummary summary = checked.summary();
      output.printResult(summary, summary::formatText);
    }
    return ExitCodes.SUCCESS;
  }
}
