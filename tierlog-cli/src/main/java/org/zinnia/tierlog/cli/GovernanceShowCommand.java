package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.PrintableText;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptor;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tierlog governance show}. */
@Command(
    name = "show",
    sortOptions = false,
    description =
        "Print the current configuration, verified from the genesis, or what a proposal would change.")
final class GovernanceShowCommand implements Callable<Integer> {
  /**
   * One member id. {@code state} is {@code learner}, {@code active}, {@code barred} from leading,
   * or {@code removed}.
   */
  record MemberRow(
      int member,
      String state,
      String name,
      String peerAddress,
      String clientAddress,
      List<Integer> clientKeyIndexes,
      boolean hasGovernanceKey,
      String fingerprint) {}

  /** {@code isConfirmed} is whether a quorum has answered, so that no recovery plan is unknown. */
  record Result(
      boolean isConfirmed,
      long epoch,
      long configurationNumber,
      int protocolVersion,
      int quorum,
      int committeeCount,
      Map<String, Object> parameters,
      @Nullable String applicationJarSha256,
      Map<String, String> applicationSettings,
      List<MemberRow> members,
      List<ObserverRow> observers) {}

  /**
   * A secondary site or an observer. {@code state} is {@code standby}, {@code voting} or {@code
   * observer}.
   */
  record ObserverRow(
      int id,
      String state,
      String name,
      String peerAddress,
      String clientAddress,
      String fingerprint) {}

  @Mixin GenesisOptions cluster = new GenesisOptions();
  @Mixin EpochOptions epochOptions = new EpochOptions();
  @Mixin Output output = new Output();

  @Parameters(arity = "0..1", paramLabel = "PROPOSAL", description = "A proposal file.")
  @Nullable Path proposalFile;

  @Override
  public Integer call() throws IOException {
    EpochChain epochs = EpochOptions.createChain(cluster.readGenesis());

    if (proposalFile != null) {
      ProposalFile content = GovernanceCommand.readProposal(proposalFile, epochs.getLatestEpoch());
      Epoch proposalEpoch = GovernanceCommand.resolveProposalEpoch(content, epochs, epochOptions);
      ProposalSummary summary = ProposalSummary.create(content, proposalEpoch);
      output.printResult(summary, summary::formatText);
      return ExitCodes.SUCCESS;
    }
    boolean isConfirmed = epochOptions.confirmEpochs(epochs);
    Epoch epoch = epochs.getLatestEpoch();
    Result result =
        new Result(
            isConfirmed,
            epoch.getNumber(),
            epoch.getConfiguration().number(),
            epoch.getConfiguration().version(),
            epoch.getValidators().getQuorum(),
            epoch.getLaneCount(),
            ParameterNames.toMap(epoch.getConfiguration().parameters()),
            Optional.ofNullable(epoch.getConfiguration().application().jarSha256())
                .map(Hash::toHex)
                .orElse(null),
            epoch.getConfiguration().application().settings(),
            IntStream.range(0, epoch.getMembers().size())
                .mapToObj(id -> createRow(epoch, id))
                .toList(),
            epoch.getConfiguration().observers().listIds().stream()
                .map(id -> createObserverRow(epoch.getConfiguration(), id))
                .toList());
    output.printResult(result, () -> formatResult(result) + formatObservers(result.observers()));
    EpochOptions.checkConfirmed(isConfirmed);
    return ExitCodes.SUCCESS;
  }

  private static MemberRow createRow(Epoch epoch, int id) {
    Configuration configuration = epoch.getConfiguration();
    Member member = configuration.memberships().get(id).member();
    String state =
        switch (configuration.memberships().get(id).role()) {
          case LEARNER -> "learner";
          case VOTER -> epoch.getBarredMembers().contains(id) ? "barred" : "active";
          case REMOVED -> "removed";
        };
    return new MemberRow(
        id,
        state,
        member.name(),
        member.peerAddress().toString(),
        member.clientAddress().toString(),
        IntStream.range(0, Limits.MAX_CLIENT_KEYS)
            .filter(index -> configuration.findClientKey(id, index) != null)
            .boxed()
            .toList(),
        member.governanceKey() != null,
        MemberDescriptor.computeFingerprint(member).toHex());
  }

  private static String formatResult(Result result) {
    return (result.isConfirmed() ? "" : "UNCONFIRMED ")
        + "configuration %d in epoch %d: protocol version %d, quorum %d, %d committees%n%s%n"
            .formatted(
                result.configurationNumber(),
                result.epoch(),
                result.protocolVersion(),
                result.quorum(),
                result.committeeCount(),
                PrintableText.escapeLine(result.parameters().toString()))
        + (result.applicationJarSha256() == null
            ? ""
            : "application jar " + result.applicationJarSha256() + "\n")
        + (result.applicationSettings().isEmpty()
            ? ""
            : "application settings " + result.applicationSettings() + "\n")
        + result.members().stream()
            .map(
                row ->
                    "%4d  %-7s  %s  %s  peers %s  clients %s  client keys %s%s"
                        .formatted(
                            row.member(),
                            row.state(),
                            row.fingerprint().substring(0, 16),
                            row.name(),
                            row.peerAddress(),
                            row.clientAddress(),
                            row.clientKeyIndexes(),
                            row.hasGovernanceKey() ? "" : "  no governance key"))
            .map(PrintableText::escapeLine)
            .collect(Collectors.joining("\n"));
  }

  private static ObserverRow createObserverRow(Configuration configuration, int id) {
    Member site = Objects.requireNonNull(configuration.findSite(id));
    String siteState = configuration.getNodeId(id) == id ? "standby" : "voting";
    return new ObserverRow(
        id,
        NodeIds.isStandby(id) ? siteState : "observer",
        site.name(),
        site.peerAddress().toString(),
        site.clientAddress().toString(),
        MemberDescriptor.computeFingerprint(site).toHex());
  }

  private static String formatObservers(List<ObserverRow> observers) {
    return observers.stream()
        .map(
            row ->
                "%n%4d  %-8s %s  %s  peers %s  clients %s%s"
                    .formatted(
                        row.id(),
                        row.state(),
                        row.fingerprint().substring(0, 16),
                        row.name(),
                        row.peerAddress(),
                        row.clientAddress(),
                        NodeIds.isStandby(row.id()) ? "  " + NodeIds.formatSite(row.id()) : ""))
        .collect(Collectors.joining());
  }
}
