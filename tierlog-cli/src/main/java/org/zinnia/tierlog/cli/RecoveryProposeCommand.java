package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanFile;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanner;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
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

  @Mixin LossConsentOptions loss = new LossConsentOptions();

  @Override
  public Integer call() throws IOException {
    try (ClientContext context = client.createContext()) {
      Epoch epoch =
          client.epochOptions.fetchLatestEpoch(context.getEpochs(), loss.getIgnoredNodes());
      RecoveryClient replicas = new RecoveryClient(client, context, epoch, loss);

      RecoveryPlanner planner = replicas.createPlanner(output);
      RecoveryPlan draft = planner.draftPlan(loss.createConsent(), Instant.now());
      KnownChangeOptions.KnownChanges known =
          loss.changes.fetchChanges(context.getEpochs().copyUntil(epoch.getNumber()));
      RecoveryPlan plan =
          planner.namePromotedProcesses(
              draft.withChanges(known.carried()),
              site -> replicas.fetchUnlistedReport(site, known.epochs()));
      OrderCertificate lastCommit = planner.findLastCommit(plan).orElse(null);
      Proposal baseBlock = planner.findBaseBlock(plan).orElse(null);
      RecoverySummary summary = RecoverySummary.create(plan, lastCommit, baseBlock, epoch);
      loss.checkFirstIndex(summary);
      RecoveryPlanFile.FORMAT.write(
          planFile,
          new RecoveryPlanFile(
              epoch.getClusterId(),
              plan.toBytes(),
              lastCommit == null ? null : lastCommit.toBytes(),
              replicas.listFollowerBoundaries(),
              known.boundaries(),
              baseBlock == null ? null : baseBlock.toBytes()));
      output.printResult(summary, summary::formatText);
    }
    return ExitCodes.SUCCESS;
  }
}
