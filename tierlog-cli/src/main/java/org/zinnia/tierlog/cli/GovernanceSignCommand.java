package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.EpochChain;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.governance.SignatureFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierlog governance sign}. */
@Command(
    name = "sign",
    sortOptions = false,
    description = "Approve a proposal. It needs no network.")
final class GovernanceSignCommand implements Callable<Integer> {
  @Mixin GenesisOptions cluster = new GenesisOptions();
  @Mixin EpochOptions epochOptions = new EpochOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--member",
      required = true,
      paramLabel = "M",
      description = "The member to sign as.")
  int member;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description =
          "The member's governance key, or its vote key if it has none. Optional with --lab.")
  @Nullable Path keyFile;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The signature file to create.")
  Path signatureFile = Path.of("");

  @Parameters(paramLabel = "PROPOSAL", description = "The proposal file.")
  Path proposalFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    EpochChain epochs = EpochOptions.createChain(cluster.readGenesis());
    ProposalFile content = GovernanceCommand.readProposal(proposalFile, epochs.getLatestEpoch());
    Epoch epoch = GovernanceCommand.resolveProposalEpoch(content, epochs, epochOptions);
    ProposalSummary summary = ProposalSummary.create(content, epoch);
    epoch.getConfiguration().checkActive(member);
    Member description = epoch.getMember(member);
    KeyFile.Kind kind =
        description.governanceKey() == null ? KeyFile.Kind.VOTE : KeyFile.Kind.GOVERNANCE;
    Path file = cluster.resolveKeyFile(keyFile, member, kind);
    Signer signer = epoch.getCrypto().bls().createSigner(KeyFile.read(file, kind));
    Checks.checkArgument(
        signer.getPublicKey().equals(description.selectApprovalKey()),
        "key file %s is not the current %s key of member %d",
        file,
        kind.name().toLowerCase(Locale.ROOT),
        member);
    SignatureFile.FORMAT.write(
        signatureFile,
        new SignatureFile(
            member, signer.sign(content.proposal().createMessage(epoch.getClusterId()))));
    output.printResult(summary, () -> summary.formatText() + "\nsigned as member " + member);
    return ExitCodes.SUCCESS;
  }
}
