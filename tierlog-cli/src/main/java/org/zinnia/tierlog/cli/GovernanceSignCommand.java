package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tierlog governance sign}. */
@Command(
    name = "sign",
    sortOptions = false,
    description =
        "Approve a proposal with a member's governance key, or its vote key if it has none. It needs no network.")
final class GovernanceSignCommand implements Callable<Integer> {
  @Mixin SignerOptions signer = new SignerOptions();
  @Mixin Output output = new Output();

  @Parameters(paramLabel = "PROPOSAL", description = "The proposal file.")
  Path proposalFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    EpochChain epochs = EpochOptions.createChain(signer.cluster.readGenesis());
    ProposalFile content = GovernanceCommand.readProposal(proposalFile, epochs.getLatestEpoch());
    Epoch epoch = GovernanceCommand.resolveProposalEpoch(content, epochs, signer.epochOptions);
    ProposalSummary summary = ProposalSummary.create(content, epoch);
    signer.writeSignature(
        epoch, Member::selectApprovalKey, content.proposal().createMessage(epoch.getClusterId()));
    output.printResult(summary, () -> summary.formatText() + "\nsigned as member " + signer.member);
    return ExitCodes.SUCCESS;
  }
}
