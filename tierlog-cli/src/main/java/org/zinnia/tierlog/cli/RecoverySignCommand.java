package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tierlog recovery sign}. */
@Command(
    name = "sign",
    sortOptions = false,
    description = "Approve a plan with a member's vote key.")
final class RecoverySignCommand implements Callable<Integer> {
  @Mixin SignerOptions signer = new SignerOptions();
  @Mixin LossConsentOptions loss = new LossConsentOptions();
  @Mixin Output output = new Output();

  @Parameters(paramLabel = "PLAN", description = "The plan file.")
  Path planFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    EpochChain epochs = EpochOptions.createChain(signer.cluster.readGenesis());
    Epoch epoch = RecoveryCommand.fetchEpoch(planFile, epochs, signer.epochOptions, loss);
    RecoveryCommand.CheckedPlan checked = RecoveryCommand.readPlan(planFile, epochs, loss);
    RecoverySummary summary = checked.summary();
    signer.writeSignature(
        epoch, Member::voteKey, epoch.getValidators().createMessage(checked.plan()));
    output.printResult(summary, () -> summary.formatText() + "signed as member " + signer.member);
    return ExitCodes.SUCCESS;
  }
}
