package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.CommitteeAssignment;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptor;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.runtime.jar.ApplicationDirectory;
import org.zinnia.tierlog.runtime.jar.ApplicationJar;
import org.zinnia.tierlog.runtime.jar.ApplicationLoader;
import org.zinnia.tierlog.server.config.GenesisBuilder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog genesis}. */
@Command(
    name = "genesis",
    description = "Build the genesis from the founders' descriptors, and print its cluster id.")
final class GenesisCommand implements Callable<Integer> {
  record Founder(
      int member,
      String name,
      String region,
      int accountCount,
      long openingBalance,
      String fingerprint) {}

  record Result(
      String clusterId,
      int committees,
      int roundTripMs,
      List<Founder> members,
      Map<String, String> roles) {}

  @Mixin Output output = new Output();

  @CommandLine.Parameters(
      paramLabel = "DESCRIPTOR",
      arity = "1..*",
      description = "The descriptor file of each founder, in any order.")
  List<Path> descriptorFiles = new ArrayList<>();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file to create.")
  Path genesisFile;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The cluster's name.")
  String name;

  @Option(
      names = "--seed",
      required = true,
      paramLabel = "TEXT",
      description =
          "A public value that nobody knew until all descriptors were fixed. It seeds the committees.")
  String seedText;

  @Option(
      names = "--round-trip-ms",
      required = true,
      paramLabel = "MS",
      description = "The longest round trip between two members, jitter included.")
  int roundTripMs;

  @Option(
      names = "--cores-per-replica",
      paramLabel = "C",
      description = "The cores of the smallest replica (default: ${DEFAULT-VALUE}).")
  double coresPerReplica = 2;

  @Option(
      names = "--committees",
      paramLabel = "K",
      description = "Number of committees (default: about 25 members each).")
  @Nullable Integer committeeCount;

  @Option(
      names = "--epoch-s",
      paramLabel = "S",
      description = "Seconds between reshuffles of the committees (default: one day).")
  @Nullable Integer epochS;

  @Option(
      names = "--retention-s",
      paramLabel = "S",
      description = "Delete history that is older than this many seconds (default: keep all).")
  @Nullable Long retentionS;

  @Option(
      names = "--leader-region",
      paramLabel = "REGION",
      description =
          "The region with the shortest round trip to two thirds of the members. Each epoch's first leaders come from it (default: any region).")
  String leaderRegion = "";

  @Option(
      names = "--application",
      paramLabel = "JAR",
      description =
          "Pin this application instead of the built-in ledger. It is run to check its settings, and installed beside the genesis.")
  @Nullable Path applicationJar;

  @Mixin SettingOptions settingOptions = new SettingOptions();

  @Override
  public Integer call() throws IOException {
    int memberCount = descriptorFiles.size();
    Checks.checkRange(
        "the number of descriptors", memberCount, Limits.MIN_MEMBERS, Limits.MAX_MEMBERS);
    Checks.checkArgument(!seedText.isBlank(), "--seed is blank");
    int laneCount =
        Objects.requireNonNullElse(
            committeeCount, CommitteeAssignment.getDefaultCommitteeCount(memberCount));
    Checks.checkRange("--committees", laneCount, 1, memberCount / Limits.MIN_MEMBERS);
    Parameters parameters = deriveParameters(laneCount);

    BlsScheme bls = Crypto.createNative().bls();
    List<MemberDescriptor> descriptors = new ArrayList<>();
    for (Path file : descriptorFiles) {
      descriptors.add(MemberDescriptorFile.read(file, bls));
      output.printPeriodicProgress(
          () -> "verified %d of %d descriptors".formatted(descriptors.size(), memberCount));
    }
    ApplicationJar jar =
        applicationJar == null ? null : ApplicationJar.readProposedFile(applicationJar);
    Genesis base =
        GenesisBuilder.buildGenesis(name, seedText, laneCount, parameters, descriptors, bls);
    Map<String, String> applicationSettings =
        settingOptions.applyChanges(
            Map.of(),
            new SettingOptions.Members(base.members().stream().map(Member::name).toList(), 0),
            jar == null);
    Genesis genesis =
        base.withApplication(
            new ApplicationSpec(applicationSettings, jar == null ? null : jar.getHash(), false));
    SettlementLedger.checkSettings(
        null,
        Configuration.createFirst(genesis),
        jar == null ? ApplicationLoader.NONE : (_, version) -> jar.loadFactory(version));
    Checks.checkArgument(
        leaderRegion.isEmpty()
            || genesis.members().stream().anyMatch(member -> member.region().equals(leaderRegion)),
        "--leader-region is \"%s\", but no founder has that region",
        leaderRegion);
    Checks.checkArgument(
        jar != null
            || applicationSettings.keySet().stream().anyMatch(key -> key.startsWith("issuer."))
            || genesis.members().stream()
                .anyMatch(member -> member.accountCount() > 0 && member.openingBalance() > 0),
        "no founder has an opening balance, so no payment could settle; run keygen with --opening-balance, or name an issuer with --app-setting");
    GenesisFile.write(genesisFile, genesis);
    if (jar != null) {
      ApplicationDirectory.resolveBeside(genesisFile).installJar(jar);
    }

    List<Founder> founders = new ArrayList<>();
    for (Member member : genesis.members()) {
      founders.add(
          new Founder(
              founders.size(),
              member.name(),
              member.region(),
              member.accountCount(),
              member.openingBalance(),
              MemberDescriptor.computeFingerprint(member).toHex()));
    }
    Result result =
        new Result(
            genesis.computeClusterId().toHex(),
            laneCount,
            parameters.roundTripMs(),
            founders,
            LedgerRoles.describeRoles(Configuration.createFirst(genesis)));
    output.printResult(result, () -> formatResult(result));
    return ExitCodes.SUCCESS;
  }

  private Parameters deriveParameters(int laneCount) {
    Checks.checkRange("--round-trip-ms", roundTripMs, 0, 60_000);
    Checks.checkArgument(
        coresPerReplica >= 0.001,
        "--cores-per-replica is %s, expected at least 0.001",
        coresPerReplica);
    Parameters parameters =
        Parameters.derive(roundTripMs, coresPerReplica, laneCount)
            .scaleForMembers(descriptorFiles.size())
            .withLeaderRegion(leaderRegion)
            .withRetentionS(retentionS);
    if (parameters.roundTripMs() != roundTripMs) {
      output.printProgress(
          "--round-trip-ms is %d, but the genesis has %d: timeouts must also cover the scheduling delays of a replica with %s cores"
              .formatted(roundTripMs, parameters.roundTripMs(), coresPerReplica));
    }
    if (epochS == null) {
      return parameters;
    }
    Checks.checkRange("--epoch-s", epochS, 1, Integer.MAX_VALUE);
    return parameters.withEpochDurationMs(epochS * 1000L);
  }

  private static String formatResult(Result result) {
    Table table =
        new Table("member", "name", "region", "accounts", "opening_balance", "fingerprint");
    for (Founder founder : result.members()) {
      table.addRow(
          founder.member(),
          founder.name(),
          founder.region(),
          founder.accountCount(),
          founder.openingBalance(),
          founder.fingerprint());
    }
    Table roles = new Table("role", "holder");
    result.roles().forEach(roles::addRow);
    return "%s%n%scommittees  %d%nround trip  %d ms%ncluster id  %s"
        .formatted(
            table.formatText(),
            result.roles().isEmpty() ? "" : roles.formatText() + "\n",
            result.committees(),
            result.roundTripMs(),
            result.clusterId());
  }
}
