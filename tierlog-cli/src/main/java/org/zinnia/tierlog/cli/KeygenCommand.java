package org.zinnia.tierlog.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.GovernanceKey;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptor;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.server.config.KeyChange;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog keygen}. */
@Command(
    name = "keygen",
    description = "Create a member's private keys and its signed public descriptor.")
final class KeygenCommand implements Callable<Integer> {
  private static final int DEFAULT_ACCOUNT_COUNT = 1000;

  enum Rotation {
    REPLICA,
    CLIENT,
    DECRYPTION
  }

  record Result(String name, String descriptorFile, String fingerprint) {}

  @Mixin Output output = new Output();
  @Mixin KeyProtectionOption protection = new KeyProtectionOption();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The key directory to create.")
  Path keyDirectory;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The member's name, such as its BIC.")
  @Nullable String name;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "Where the replica runs. Each committee gets an equal share of each region.")
  @Nullable String region;

  @Option(
      names = "--peer-address",
      paramLabel = "HOST:PORT",
      description = "The address that other replicas connect to.")
  @Nullable Address peerAddress;

  @Option(
      names = "--client-address",
      paramLabel = "HOST:PORT",
      description = "The address that clients connect to.")
  @Nullable Address clientAddress;

  @Option(
      names = "--accounts",
      paramLabel = "N",
      description = "The member's ledger accounts (default: " + DEFAULT_ACCOUNT_COUNT + ").")
  @Nullable Integer accountCount;

  @Option(
      names = "--opening-balance",
      paramLabel = "AMOUNT",
      description = "The balance of each account, in minor units (default: 0).")
  @Nullable Long openingBalance;

  @Option(
      names = "--observer",
      description = "Create the keys of an observer or a secondary site, which has no accounts.")
  boolean isObserver;

  @Option(
      names = "--governance-key",
      paramLabel = "FILE",
      description =
          "The public file from 'governance keygen'. Without one, the replica's vote key approves proposals.")
  @Nullable Path governanceKeyFile;

  @Option(
      names = "--from",
      paramLabel = "DIR",
      description = "Update this key directory: copy every key and value that no option changes.")
  @Nullable Path sourceDirectory;

  @Option(
      names = "--rotate",
      paramLabel = "KEYS",
      description =
          "With --from: 'replica' replaces the replica's keys, 'client' adds a client key, 'decryption' replaces the decryption key. Repeatable.")
  List<Rotation> rotations = new ArrayList<>();

  @Option(
      names = "--retire-client-keys",
      description = "With --from: list only the newest client key.")
  boolean retiresClientKeys;

  @Option(
      names = "--replace-lost-keys",
      description =
          "With --from and --rotate: replace a client or decryption key whose file is lost.")
  boolean replacesLostKeys;

  @Option(
      names = "--client-key-uri",
      paramLabel = "URI",
      description = "The PKCS #11 URI of an Ed25519 key that becomes the new client key.")
  @Nullable String clientKeyUri;

  @Override
  public Integer call() throws IOException {
    protection.checkProtection();
    Checks.checkArgument(
        !isObserver
            || (accountCount == null
                && openingBalance == null
                && governanceKeyFile == null
                && sourceDirectory == null),
        "--observer excludes --accounts, --opening-balance, --governance-key and --from");

    Crypto crypto = Crypto.createNative();
    Member member;
    if (sourceDirectory == null) {
      Checks.checkArgument(
          collectChanges().isEmpty(),
          "--replace-lost-keys, --rotate and --retire-client-keys need --from");
      member =
          KeyGenerator.generateMember(
              createProfile(), ProtocolVersion.LATEST, clientKeyUri, keyDirectory, crypto);
    } else {
      Member source =
          MemberDescriptorFile.read(
                  KeyGenerator.resolveDescriptorFile(sourceDirectory), crypto.bls())
              .member();
      member =
          KeyGenerator.updateMember(
              sourceDirectory,
              updateProfile(source),
              collectChanges(),
              clientKeyUri,
              keyDirectory,
              crypto);
    }
    Result result =
        new Result(
            member.name(),
            KeyGenerator.resolveDescriptorFile(keyDirectory).toString(),
            MemberDescriptor.computeFingerprint(member).toHex());
    output.printResult(
        result,
        () ->
            "descriptor   %s (publish only this file)%nfingerprint  %s"
                .formatted(result.descriptorFile(), result.fingerprint()));
    return ExitCodes.SUCCESS;
  }

  private MemberProfile createProfile() throws IOException {
    if (name == null || region == null || peerAddress == null || clientAddress == null) {
      throw new IllegalArgumentException(
          "a new member needs --name, --region, --peer-address and --client-address");
    }
    return new MemberProfile(
        name,
        region,
        peerAddress,
        clientAddress,
        requireNonNullElse(accountCount, isObserver ? 0 : DEFAULT_ACCOUNT_COUNT),
        requireNonNullElse(openingBalance, 0L),
        readGovernanceKey(null));
  }

  private MemberProfile updateProfile(Member source) throws IOException {
    Checks.checkArgument(
        accountCount == null && openingBalance == null,
        "--accounts and --opening-balance cannot change with --from");
    return new MemberProfile(
        requireNonNullElse(name, source.name()),
        requireNonNullElse(region, source.region()),
        requireNonNullElse(peerAddress, source.peerAddress()),
        requireNonNullElse(clientAddress, source.clientAddress()),
        source.accountCount(),
        source.openingBalance(),
        readGovernanceKey(source.governanceKey()));
  }

  private @Nullable GovernanceKey readGovernanceKey(@Nullable GovernanceKey defaultKey)
      throws IOException {
    return governanceKeyFile == null ? defaultKey : GovernanceKey.FORMAT.read(governanceKeyFile);
  }

  private Set<KeyChange> collectChanges() {
    Set<KeyChange> changes = EnumSet.noneOf(KeyChange.class);
    for (Rotation rotation : rotations) {
      changes.add(
          switch (rotation) {
            case REPLICA -> KeyChange.ROTATE_REPLICA_KEYS;
            case CLIENT -> KeyChange.ADD_CLIENT_KEY;
            case DECRYPTION -> KeyChange.ROTATE_DECRYPTION_KEY;
          });
    }
    if (clientKeyUri != null && sourceDirectory != null) {
      changes.add(KeyChange.ADD_CLIENT_KEY);
    }
    if (retiresClientKeys) {
      changes.add(KeyChange.RETIRE_CLIENT_KEYS);
    }
    if (replacesLostKeys) {
      changes.add(KeyChange.REPLACE_LOST_KEYS);
    }
    return changes;
  }
}
