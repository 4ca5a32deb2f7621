package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tierlog recovery submit}. */
@Command(
    name = "submit",
    sortOptions = false,
    description =
        "Hand the replicas a plan that a quorum has signed, and wait until the log resumes.")
final class RecoverySubmitCommand extends QuorumSubmitCommand {
  record Result(int recoveredCount) {}

  @Mixin LossConsentOptions loss = new LossConsentOptions();

  @Parameters(index = "0", paramLabel = "PLAN", description = "The plan file.")
  Path planFile = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClientContext context = client.createContext()) {
      Epoch epoch =
          RecoveryCommand.fetchEpoch(planFile, context.getEpochs(), client.epochOptions, loss);
      RecoveryClient replicas = new RecoveryClient(client, context, epoch, loss);
      EpochChain epochs = context.getEpochs().copyUntil(epoch.getNumber());
      RecoveryPlan completed = RecoveryCommand.findCompletedPlan(planFile, epochs).orElse(null);
      if (completed != null) {
        // The replicas no longer need the plan, so it is not sent.
        var _ =
            assembleCertificate(
                epochs.getEpoch(completed.engine().epoch()).getValidators(), completed);
        replicas.checkLogCommits(
            "the recovery plan's term has begun", ". A later loss of disks needs a new plan");
        printResult(new Result(replicas.countTrustedDisks()));
        return ExitCodes.SUCCESS;
      }
      RecoveryCommand.CheckedPlan checked = RecoveryCommand.readPlan(planFile, epochs, loss);
      RecoveryCertificate certificate = assembleCertificate(epoch.getValidators(), checked.plan());
      String errorSuffix =
          checked.summary().absentPromotedSites().isEmpty()
              ? ""
              : ". " + checked.summary().describeAbsentSites();
      if (!checked.plan().listRemovedMembers().isEmpty()) {
        errorSuffix +=
            ". The replicas first backfill the history of the removed members "
                + checked.plan().listRemovedMembers()
                + ", as /readyz shows";
      }
      replicas.createPlanner(output).checkPlan(certificate.statement());
      if (certificate.statement().carried() != null) {
        replicas.checkNextKeys(certificate);
      }
      Result result = new Result(submitUntilRecovered(replicas, certificate, errorSuffix));
      replicas.checkLogCommits("a quorum reports a trusted disk", errorSuffix);
      printResult(result);
    }
    return ExitCodes.SUCCESS;
  }

  private void printResult(Result result) {
    output.printResult(
        result,
        () -> "the log has resumed: " + result.recoveredCount() + " replicas have a trusted disk");
  }

  private int submitUntilRecovered(
      RecoveryClient replicas, RecoveryCertificate certificate, String errorSuffix)
      throws IOException, InterruptedException {
    Epoch epoch = replicas.getEpoch();

    long delayS = RecoveryPlan.TERM_DELAY_MS / 1000;
    long timeoutS = delayS + client.timeoutS;
    output.printProgress(
        "the replicas wait %d s, until no client accepts the previous log".formatted(delayS));
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutS);
    while (true) {
      ValidatorSet voters = replicas.getVoters(certificate.statement());
      int quorum = voters.getQuorum();
      int trustedCount = replicas.submitPlan(certificate, voters);
      if (trustedCount >= quorum) {
        return trustedCount;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(
            "%d replicas have a trusted disk after %d s, expected %d. The log may still resume; a replica that has restarted since the proposal needs a new plan%s"
                .formatted(trustedCount, timeoutS, quorum, errorSuffix));
      }
      Thread.sleep(epoch.getParameters().blockTimeoutMs());
    }
  }

  private RecoveryCertificate assembleCertificate(ValidatorSet validators, RecoveryPlan plan)
      throws IOException {
    Map<Integer, Bytes> signatures =
        readSignatures(
            "recovery plan",
            (member, signature) -> {
              AggregateSignature share =
                  validators.contains(member)
                      ? validators.aggregate(Map.of(member, signature))
                      : null;
              return share != null && validators.verifySignature(plan, share);
            });
    Checks.checkArgument(
        signatures.size() >= validators.getQuorum(),
        "the recovery plan has %d signatures, expected at least %d",
        signatures.size(),
        validators.getQuorum());
    return new RecoveryCertificate(plan, Objects.requireNonNull(validators.aggregate(signatures)));
  }
}
