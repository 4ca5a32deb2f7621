package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.execution.ApplicationMachine;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.state.SchemaTable;
import org.zinnia.tierlog.runtime.jar.ApplicationJar;
import org.zinnia.tierlog.runtime.jar.ApplicationLoader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog governance propose}. */
@Command(
    name = "propose",
    sortOptions = false,
    description = "Write a proposal that changes the current configuration.")
final class GovernanceProposeCommand implements Callable<Integer> {
  @Mixin GenesisOptions cluster = new GenesisOptions();
  @Mixin EpochOptions epochOptions = new EpochOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The proposal file to create.")
  Path proposalFile = Path.of("");

  @Option(
      names = "--add-member",
      paramLabel = "DESCRIPTOR",
      description = "Add a member under the next unused id. Repeatable.")
  List<Path> addedFiles = new ArrayList<>();

  @Option(
      names = "--update-member",
      paramLabel = "M=DESCRIPTOR",
      description = "Replace a member's keys, addresses, name or region. Repeatable.")
  Map<Integer, Path> updatedFiles = new TreeMap<>();

  @Option(names = "--remove-member", paramLabel = "M", description = "Remove a member. Repeatable.")
  Set<Integer> removedMembers = new TreeSet<>();

  @Mixin ObserverChangeOptions observerOptions = new ObserverChangeOptions();

  @Option(
      names = "--committees",
      paramLabel = "K",
      description =
          "The number of committees (default: unchanged, or the most that have 4 members each).")
  @Nullable Integer committeeCount;

  @Option(
      names = "--parameter",
      paramLabel = "NAME=VALUE",
      description = "Set a parameter, named as in the genesis file. Repeatable.")
  Map<String, String> parameters = new LinkedHashMap<>();

  @Mixin SettingOptions settingOptions = new SettingOptions();

  @Option(
      names = "--application",
      paramLabel = "JAR",
      description =
          "Upgrade to this application, which is run to check its settings and installed beside the genesis.")
  @Nullable Path applicationJar;

  @Option(names = "--built-in-ledger", description = "Return from a jar to the built-in ledger.")
  boolean selectsBuiltInLedger;

  @Option(
      names = "--retroactive",
      description =
          "Also apply the application to every block whose execution is not certified yet, to replace one that has stopped execution.")
  boolean isRetroactive;

  @Option(
      names = "--protocol-version",
      paramLabel = "V",
      description = "Move to the next protocol version. Replicas switch to their staged builds.")
  @Nullable Integer protocolVersion;

  @Option(
      names = "--valid-hours",
      paramLabel = "H",
      description = "For how long the proposal can be submitted (default: ${DEFAULT-VALUE}).")
  int validHours = 7 * 24;

  @Override
  public Integer call() throws IOException {
    Checks.checkRange("--valid-hours", validHours, 1, 366 * 24);
    EpochChain epochs = EpochOptions.createChain(cluster.readGenesis());
    long executedHeight = epochOptions.fetchFreshCheckpoint(epochs).executedHeight();
    Epoch epoch = epochs.getLatestEpoch();
    Configuration current = epoch.getConfiguration();
    int nextVersion = Objects.requireNonNullElse(protocolVersion, current.version());
    int voterCount =
        (int) current.listVoters().stream().filter(id -> !removedMembers.contains(id)).count()
            + (nextVersion < ProtocolVersion.LEARNERS ? addedFiles.size() : 0);
    Checks.checkArgument(
        addedFiles.isEmpty() || voterCount >= Limits.MIN_MEMBERS,
        "the proposal leaves %d voters, expected at least %d: add the new member first, and remove the other once the new one votes",
        voterCount,
        Limits.MIN_MEMBERS);
    // Proposals expire by the log's time. A jump of that time starts an epoch.
    long nowMs = Math.max(System.currentTimeMillis(), epoch.getStartCheckpoint().timestampMs());
    ApplicationJar jar =
        applicationJar == null ? null : ApplicationJar.readProposedFile(applicationJar);
    ApplicationLoader loader =
        jar == null ? cluster.resolveApplications() : (_, version) -> jar.loadFactory(version);
    List<MemberChange> memberChanges = readChanges(epoch);
    GovernanceProposal proposal =
        new GovernanceProposal(
            current.number() + 1,
            nowMs + Duration.ofHours(validHours).toMillis(),
            memberChanges,
            removedMembers.stream().sorted().toList(),
            Objects.requireNonNullElse(
                committeeCount,
                Math.min(current.committeeCount(), voterCount / Limits.MIN_MEMBERS)),
            ParameterNames.replaceValues(current.parameters(), parameters),
            protocolVersion,
            createApplication(current, memberChanges, jar));
    boolean changesMembers = !proposal.changedMembers().isEmpty() || !removedMembers.isEmpty();
    if (proposal.application() != null || changesMembers) {
      Configuration next = current.applyProposal(proposal);
      // The summary checks the settings of the built-in ledger.
      if (next.application().jarSha256() != null
          && (proposal.application() != null
              || !selectJarInput(next).equals(selectJarInput(current)))) {
        SettlementLedger.checkSettings(current, next, loader);
      }
      if (isRetroactive) {
        checkCertifiedSchema(epochs, executedHeight, loadSchema(next, loader));
      } else if (proposal.application() != null) {
        SchemaTable.checkUpgrade(
            loadSchema(current, cluster.resolveApplications()), loadSchema(next, loader));
      }
    }
    if (nextVersion != current.version() && jar == null) {
      checkPinnedJar(current.applyProposal(proposal));
    }
    ProposalFile content =
        new ProposalFile(
            epoch.getClusterId(),
            proposal.withObserverChanges(observerOptions.readChanges(epoch)),
            epochs.getBoundaries(epoch.getNumber()).stream()
                .map(OrderCertificate::toBytes)
                .toList());
    ProposalSummary summary = ProposalSummary.create(content, epoch);
    if (jar != null) {
      cluster.resolveApplications().installJar(jar);
    }
    ProposalFile.FORMAT.write(proposalFile, content);
    output.printResult(summary, summary::formatText);
    return ExitCodes.SUCCESS;
  }

  /** A protocol version can change what a jar sees, so it is checked like a new one. */
  private void checkPinnedJar(Configuration next) throws IOException {
    Hash jarSha256 = next.application().jarSha256();
    if (jarSha256 != null) {
      ApplicationJar jar =
          ApplicationJar.readProposedFile(cluster.resolveApplications().findJar(jarSha256));
      var _ = loadSchema(next, (_, version) -> jar.loadFactory(version));
    }
  }

  private @Nullable ApplicationSpec createApplication(
      Configuration configuration, List<MemberChange> memberChanges, @Nullable ApplicationJar jar) {
    Checks.checkArgument(
        jar == null || !selectsBuiltInLedger,
        "expected only one of --application and --built-in-ledger");
    if (settingOptions.isEmpty() && jar == null && !selectsBuiltInLedger) {
      Checks.checkArgument(
          !isRetroactive, "--retroactive needs --application, --built-in-ledger or --app-setting");
      return null;
    }
    ApplicationSpec current = configuration.application();
    Hash jarSha256 =
        selectsBuiltInLedger ? null : jar == null ? current.jarSha256() : jar.getHash();
    int memberCount = configuration.memberships().size();
    Map<Integer, String> names = new TreeMap<>();
    for (int id = 0; id < memberCount; id++) {
      // A removed member's name may be another's by now.
      names.put(id, configuration.isActive(id) ? configuration.getMember(id).name() : "");
    }
    memberChanges.forEach(change -> names.put(change.id(), change.member().name()));
    SettingOptions.Members members =
        new SettingOptions.Members(List.copyOf(names.values()), memberCount);
    return new ApplicationSpec(
        settingOptions.applyChanges(current.settings(), members, jarSha256 == null),
        jarSha256,
        isRetroactive);
  }

  /**
   * A retroactive upgrade follows the application of the certified state. A later one has stopped
   * execution before it declared anything, and might fail or hang here too.
   */
  private void checkCertifiedSchema(EpochChain epochs, long executedHeight, Schema next)
      throws IOException {
    if (executedHeight == 0) {
      return;
    }
    List<Checkpoint> boundaries =
        epochs.getBoundaries(epochs.getLatestEpoch().getNumber()).stream()
            .map(OrderCertificate::checkpoint)
            .toList();
    Configuration certified =
        epochs.getEpoch(0).getConfiguration().advanceTo(executedHeight, boundaries);
    SchemaTable.checkUpgrade(loadSchema(certified, cluster.resolveApplications()), next);
  }

  private static ApplicationConfiguration selectJarInput(Configuration configuration) {
    return ApplicationMachine.convertConfiguration(configuration, configuration.application());
  }

  private static Schema loadSchema(Configuration configuration, ApplicationLoader loader) {
    return SettlementLedger.loadFactory(
            configuration.application(), configuration.version(), loader)
        .createApplication(selectJarInput(configuration))
        .getSchema();
  }

  private List<MemberChange> readChanges(Epoch epoch) throws IOException {
    updatedFiles.keySet().forEach(epoch.getConfiguration()::checkActive);
    Map<Integer, Path> files = new TreeMap<>(updatedFiles);
    for (int index = 0; index < addedFiles.size(); index++) {
      files.put(epoch.getMembers().size() + index, addedFiles.get(index));
    }
    List<MemberChange> changes = new ArrayList<>();
    for (Map.Entry<Integer, Path> file : files.entrySet()) {
      changes.add(
          new MemberChange(
              file.getKey(),
              MemberDescriptorFile.read(file.getValue(), epoch.getCrypto().bls()).member()));
    }
    return changes;
  }
}
