package org.zinnia.tierlog.lab.cluster;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.CommitteeAssignment;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.runtime.jar.ApplicationDirectory;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.runtime.LoopbackHosts;

/** Writes the keys, the genesis and the settings of a new lab. It starts nothing. */
public final class LabCreator {
  private static final int DEFAULT_BASE_PORT = 10_000;
  private static final int PORT_LIMIT = 16_384;
  static final int PORTS_PER_MEMBER = 2;

  /** Every replica holds every account, so their total is what keeps 1,000 JVMs small. */
  private static final int DEFAULT_TOTAL_ACCOUNTS = 100_000;

  private static final int MAX_DEFAULT_ACCOUNTS_PER_MEMBER = 1000;
  private static final long OPENING_BALANCE = 1_000_000_000_000L;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final LabOptions options;
  private final int memberCount;
  private final int committeeCount;
  private final int accountCount;
  private final LabApplication application;
  private final LabSettings settings;
  private final Parameters parameters;

  /** Applies the defaults and validates everything, before any file is written. */
  private LabCreator(LabOptions options) {
    this.options = options;
    int hostCount = options.hosts().size();
    Checks.checkArgument(
        options.memberCount() != null || hostCount >= Limits.MIN_MEMBERS,
        "--members is required for a new lab");
    memberCount = requireNonNullElse(options.memberCount(), hostCount);
    Checks.checkRange(
        "--members", memberCount, Math.max(Limits.MIN_MEMBERS, hostCount), Limits.MAX_MEMBERS);
    committeeCount =
        requireNonNullElse(
            options.committeeCount(), CommitteeAssignment.getDefaultCommitteeCount(memberCount));
    Checks.checkRange("--committees", committeeCount, 1, memberCount / Limits.MIN_MEMBERS);
    accountCount =
        requireNonNullElse(
            options.accountsPerMember(),
            Math.min(MAX_DEFAULT_ACCOUNTS_PER_MEMBER, DEFAULT_TOTAL_ACCOUNTS / memberCount));
    Checks.checkRange("--accounts-per-member", accountCount, 1, 1 << 24);
    application = requireNonNullElse(options.application(), LabApplication.DEFAULT);
    application.loadFactory(memberCount);
    if (options.basePort() != null) {
      Checks.checkRange(
          "--base-port", options.basePort(), 1024, 65_536 - PORTS_PER_MEMBER * memberCount);
    }

    double replicasPerHost = Math.ceilDiv(memberCount, Math.max(1, hostCount));
    double coresPerReplica =
        requireNonNullElse(
            options.coresPerReplica(),
            Runtime.getRuntime().availableProcessors() / replicasPerHost);
    Checks.checkArgument(
        coresPerReplica >= 0.001 && coresPerReplica <= 1024,
        "--cores-per-replica is %s, expected 0.001 to 1024",
        coresPerReplica);
    settings =
        new LabSettings(
            requireNonNullElseGet(options.seed(), () -> (long) RANDOM.nextInt(Integer.MAX_VALUE)),
            requireNonNullElse(options.network(), NetworkProfile.LOCAL),
            requireNonNullElse(options.isEmulated(), hostCount == 0),
            coresPerReplica,
            options.hosts(),
            options.segmentMib());
    Checks.checkRange(
        "--segment-mib", settings.selectSegmentMib(), 1, ReplicaConfig.MAX_SEGMENT_MIB);

    Parameters derived =
        Parameters.derive(
                settings.network().computeMaxRoundTripMs(memberCount),
                coresPerReplica,
                committeeCount)
            .scaleForMembers(memberCount)
            .withRetentionS(options.retentionS())
            .withLeaderRegion(settings.network().findLeaderRegion(memberCount));
    Integer epochS = options.epochS();
    if (epochS != null) {
      Checks.checkRange("--epoch-s", epochS, 1, Integer.MAX_VALUE);
    }
    parameters = epochS == null ? derived : derived.withEpochDurationMs(epochS * 1000L);
  }

  /** Creates a lab in {@code directory}, which must be empty or missing. */
  public static LabDirectory createLab(Path directory, LabOptions options) throws IOException {
    LabCreator creator = new LabCreator(options);
    checkEmpty(directory);
    Files.createDirectories(directory);
    return LabLock.applyChange(
        directory,
        () -> {
          checkEmpty(directory);
          creator.writeFiles(directory);
          return LabDirectory.open(directory);
        });
  }

  private static void checkEmpty(Path directory) throws IOException {
    Checks.checkArgument(
        FileTrees.listEntries(directory).stream()
            .allMatch(entry -> entry.endsWith(LabLock.FILE_NAME)),
        "%s is not empty; a new lab needs an empty or missing directory",
        directory);
  }

  /** The settings come last: they mark the directory as a complete lab. */
  private void writeFiles(Path root) throws IOException {
    List<String> hosts =
        options.hosts().isEmpty() ? List.of(LoopbackHosts.chooseHost()) : options.hosts();
    int basePort = chooseBasePort(hosts.getFirst());
    Crypto crypto = Crypto.createNative();
    List<Member> members =
        IntStream.range(0, memberCount)
            .parallel()
            .mapToObj(
                member ->
                    generateMember(
                        root, member, hosts.get(member % hosts.size()), basePort, crypto))
            .toList();
    Hash seed = Hash.compute(Bytes.encodeUtf8("lab seed " + settings.seed()));
    GenesisFile.write(
        root.resolve(LabDirectory.GENESIS_FILE),
        new Genesis("lab", seed, committeeCount, parameters, members)
            .withApplication(application.createSpec(memberCount)));
    if (application.jar() != null) {
      ApplicationDirectory.resolveBeside(root.resolve(LabDirectory.GENESIS_FILE))
          .installJar(application.jar());
    }
    Json.writeFile(root.resolve(LabDirectory.SETTINGS_FILE), settings);
  }

  private Member generateMember(Path root, int member, String host, int basePort, Crypto crypto) {
    int port = basePort + PORTS_PER_MEMBER * member;
    MemberProfile profile =
        new MemberProfile(
            "bank-" + member,
            settings.network().getRegion(member),
            new Address(host, port),
            new Address(host, port + 1),
            accountCount,
            Math.min(OPENING_BALANCE, Limits.MAX_COUNTER / memberCount / accountCount));
    try {
      return KeyGenerator.generateMember(
          profile, LabDirectory.resolveReplica(root, member).getKeyDirectory(), crypto);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int chooseBasePort(String host) throws IOException {
    if (options.basePort() != null || !options.hosts().isEmpty()) {
      return requireNonNullElse(options.basePort(), DEFAULT_BASE_PORT);
    }
    int portCount = PORTS_PER_MEMBER * memberCount;
    int basePort = DEFAULT_BASE_PORT;
    for (int port = basePort; port < basePort + portCount; port++) {
      Checks.checkState(
          port < PORT_LIMIT,
          "no %d consecutive ports are free from %d to %d",
          portCount,
          DEFAULT_BASE_PORT,
          PORT_LIMIT - 1);
      try {
        new ServerSocket(port, 1, InetAddress.ofLiteral(host)).close();
      } catch (BindException _) {
        basePort = port + 1;
      }
    }
    return basePort;
  }
}
