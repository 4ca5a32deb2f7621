package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Command;

/** {@code tierlog governance}. */
@Command(
    name = "governance",
    description =
        "Change members, keys, addresses, parameters and the version by a quorum's signatures.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      GovernanceKeygenCommand.class,
      GovernanceShowCommand.class,
      GovernanceProposeCommand.class,
      GovernanceSignCommand.class,
      GovernanceSubmitCommand.class
    })
final class GovernanceCommand {
  GovernanceCommand() {}

  /** Reads a proposal, and rejects one of another cluster than {@code epoch}'s. */
  static ProposalFile readProposal(Path file, Epoch epoch) throws IOException {
    ProposalFile content = ProposalFile.FORMAT.read(file);
    Checks.checkArgument(
        content.clusterId().equals(epoch.getClusterId()),
        "proposal file %s is of cluster %s, but the genesis is of cluster %s",
        file,
        content.clusterId(),
        epoch.getClusterId());
    return content;
  }

  /**
   * Returns the epoch that {@code content} was proposed in. It asks the cluster only if the file
   * lacks the boundaries.
   */
  static Epoch resolveProposalEpoch(ProposalFile content, EpochChain epochs, EpochOptions options)
      throws IOException {
    content
        .boundaries()
        .forEach(
            boundary -> epochs.addBoundary(Decoder.decodeAll(boundary, OrderCertificate::decode)));
    Epoch epoch = epochs.getLatestEpoch();
    return epoch.getConfiguration().number() + 1 < content.proposal().configurationNumber()
        ? options.fetchConfirmedEpoch(epochs)
        : epoch;
  }
}
