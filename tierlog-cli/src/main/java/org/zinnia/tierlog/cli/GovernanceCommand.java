package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import picocli.CommandLine.Command;

/** {@code tierlog governance}. */
@Command(
    name = "governance",
    description = "Change members, keys, addresses and parameters by a quorum's signatures.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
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
}
