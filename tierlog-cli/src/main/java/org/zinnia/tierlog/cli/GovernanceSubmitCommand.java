package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.governance.SignatureFile;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tierlog governance submit}. */
@Command(
    name = "submit",
    sortOptions = false,
    description = "Order a proposal that a quorum has signed, and wait until it is in effect.")
final class GovernanceSubmitCommand implements Callable<Integer> {
  /**
   * {@code epoch} is the first one with the new configuration, and {@code logSize} its first index.
   */
  record Result(long configurationNumber, long epoch, long logSize) {}

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin Output output = new Output();

  @Parameters(index = "0", paramLabel = "PROPOSAL", description = "The proposal file.")
  Path proposalFile = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "SIGNATURE",
      description = "The signature files.")
  List<Path> signatureFiles = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    try (ClientContext context = client.createContext()) {
      EpochChain epochs = context.getEpochs();
      Epoch epoch = client.epochOptions.fetchLatestEpoch(epochs);
      GovernanceProposal proposal = GovernanceCommand.readProposal(proposalFile, epoch).proposal();
      Checkpoint boundary = epochs.findGovernanceBoundary(proposal);
      if (boundary == null) {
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

  private GovernanceRecord assembleRecord(Epoch epoch, GovernanceProposal proposal)
      throws IOException {
    epoch.getConfiguration().checkFollowedBy(proposal);
    Map<Integer, Bytes> signatures = new TreeMap<>();
    for (Path file : signatureFiles) {
      SignatureFile content = SignatureFile.FORMAT.read(file);
      Checks.checkArgument(
          GovernanceRecord.assemble(epoch, proposal, Map.of(content.member(), content.signature()))
              .isSigned(epoch),
          "signature file %s is not member %d's signature of this proposal",
          file,
          content.member());
      signatures.put(content.member(), content.signature());
    }
    GovernanceRecord record = GovernanceRecord.assemble(epoch, proposal, signatures);
    String fault = record.findFault(epoch, System.currentTimeMillis());
    if (fault != null) {
      throw new IllegalArgumentException(fault);
    }
    return record;
  }
}
