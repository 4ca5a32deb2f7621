package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tierlog governance submit}. */
@Command(
    name = "submit",
    sortOptions = false,
    description = "Order a proposal that a quorum has signed, and wait until it is in effect.")
final class GovernanceSubmitCommand extends QuorumSubmitCommand {
  /**
   * {@code epoch} is the first one with the new configuration, and {@code logSize} its first index.
   */
  record Result(long configurationNumber, long epoch, long logSize) {}

  @Parameters(index = "0", paramLabel = "PROPOSAL", description = "The proposal file.")
  Path proposalFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    try (ClientContext context = client.createContext()) {
      EpochChain epochs = context.getEpochs();
      Epoch epoch = client.epochOptions.awaitConfirmedEpoch(epochs, client.timeoutS);
      ProposalFile content = GovernanceCommand.readProposal(proposalFile, epoch);
      GovernanceProposal proposal = content.proposal();
      Checkpoint boundary = epochs.findGovernanceBoundary(proposal);
      if (boundary == null) {
        checkEarlierRecords(content, epochs);
        GovernanceRecord record = assembleRecord(epoch, proposal);
        boundary = client.newClient(context).createStatusClient().submitGovernance(record).join();
      }
      Result result =
          new Result(proposal.configurationNumber(), boundary.epoch() + 1, boundary.logSize());
      output.printResult(
          result,
          () ->
              "configuration %d is in effect from epoch %d and index %d"
                  .formatted(result.configurationNumber(), result.epoch(), result.logSize()));
    }
    return ExitCodes.SUCCESS;
  }

  /** The signers have approved a change of the configuration that the file's boundaries lead to. */
  private void checkEarlierRecords(ProposalFile content, EpochChain epochs) {
    for (Bytes boundary : content.boundaries()) {
      for (GovernanceProposal earlier :
          Decoder.decodeAll(boundary, OrderCertificate::decode).checkpoint().listProposals()) {
        Checks.checkArgument(
            epochs.findGovernanceBoundary(earlier) != null,
            "proposal file %s follows a configuration %d that a recovery plan has discarded: propose it again",
            proposalFile,
            earlier.configurationNumber());
      }
    }
  }

  private GovernanceRecord assembleRecord(Epoch epoch, GovernanceProposal proposal)
      throws IOException {
    epoch.getConfiguration().checkFollowedBy(proposal);
    Map<Integer, Bytes> signatures =
        readSignatures(
            "proposal",
            (member, signature) ->
                GovernanceRecord.assemble(epoch, proposal, Map.of(member, signature))
                    .isSigned(epoch));
    GovernanceRecord record = GovernanceRecord.assemble(epoch, proposal, signatures);
    String fault = record.findFault(epoch, System.currentTimeMillis());
    if (fault != null) {
      throw new IllegalArgumentException(fault);
    }
    return record;
  }
}
