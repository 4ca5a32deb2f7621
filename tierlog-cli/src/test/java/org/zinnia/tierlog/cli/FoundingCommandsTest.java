package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Passphrase;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.server.config.MarkFile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.MarkStorage;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import tools.jackson.databind.JsonNode;

class FoundingCommandsTest {
  private static final List<String> NAMES = List.of("d", "b", "a", "c");

  @TempDir Path directory;

  @BeforeEach
  void generateKeys() {
    for (String name : NAMES) {
      runKeygen(
              name,
              "--opening-balance "
                  + (name.equals("d") ? 100 : 0)
                  + " --name "
                  + name
                  + " --peer-address "
                  + name
                  + ".test:1 --client-address "
                  + name
                  + ".test:2")
          .assertSuccess();
    }
  }

  /** Bug 343. */
  @Test
  void theGenesisRejectsALedgerWithoutMoney() {
    runKeygen("e", "--name e --peer-address e.test:1 --client-address e.test:2").assertSuccess();

    runGenesis("genesis.json", "x", List.of("a", "b", "c", "e"))
        .assertInvalidInput("--opening-balance");
    assertThat(directory.resolve("genesis.json")).doesNotExist();
  }

  /** Bug 113. */
  @Test
  void anArgumentThatTheLocaleCouldNotDecodeIsRefused() {
    runGenesis("genesis.json", "Z\uFFFD\uFFFDrich", NAMES).assertInvalidInput("locale");
  }

  @Test
  void theGenesisDependsOnTheSeedButNotOnTheOrderOfDescriptors() throws IOException {
    JsonNode first = runGenesis("first", "x", NAMES).parseJson();
    runGenesis("second", "x", NAMES.reversed()).assertSuccess();

    assertThat(directory.resolve("second")).hasSameBinaryContentAs(directory.resolve("first"));
    assertThat(first.get("members").findValuesAsString("name")).containsExactly("a", "b", "c", "d");
    runGenesis("third", "y", NAMES).assertSuccess();
    assertThat(GenesisFile.read(directory.resolve("third")).seed())
        .isNotEqualTo(GenesisFile.read(directory.resolve("first")).seed());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --name A --peer-address e.test:1 --client-address e.test:2 | have the same name
          --name e --peer-address a.test:2 --client-address e.test:2 | a and e have the same address
          --name e --peer-address a.test:3 --client-address a.test:4 --from DIRECTORY/a | e repeats a replica key
          """)
  void theGenesisRejectsMembersThatShareAValue(String options, String expectedMessage) {
    runKeygen("e", options).assertSuccess();
    runGenesis("genesis.json", "x", List.of("a", "b", "c", "e"))
        .assertInvalidInput(expectedMessage);
    assertThat(directory.resolve("genesis.json")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --name e | needs --name, --region, --peer-address and --client-address
          --name e --peer-address e --client-address e:2 | expected host:port
          --name e/1 --peer-address e:1 --client-address e:2 | invalid name or region
          --name e --peer-address http://e:1 --client-address e:2 | invalid host
          --name e --peer-address e:1 --client-address e_1:2 | invalid host e_1
          --name e --peer-address e:1 --client-address e:1 | both its peer and its client address
          --name e --peer-address 0.0.0.0:1 --client-address e:2 | wildcard address 0.0.0.0:1
          --rotate replica | need --from
          --from DIRECTORY/a --opening-balance 5 | cannot change with --from
          """)
  void keygenWritesNothingForInvalidOptions(String options, String expectedMessage) {
    runKeygen("e", options).assertInvalidInput(expectedMessage);
    assertThat(directory.resolve("e")).doesNotExist();
  }

  /** Bug 1506. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "keygen --name a --region b --peer-address a:1 --client-address a:2",
        "governance keygen"
      })
  void keygenWritesUnencryptedKeysOnlyOnRequest(String command, @TempDir Path root)
      throws IOException {
    Path keys = root.resolve("keys");
    Path passphrase = Files.writeString(root.resolve("passphrase"), "twelve characters or more");

    runCommand("%s --dir %s", command, keys).assertInvalidInput("or pass --plain");
    ScopedValue.where(Passphrase.FILE, passphrase.toString())
        .run(
            () -> {
              runCommand("%s --plain --dir %s", command, keys)
                  .assertInvalidInput("--plain excludes");
              assertThat(keys).doesNotExist();
              runCommand("%s --dir %s", command, keys).assertSuccess();
            });

    try (Stream<Path> files = Files.list(keys)) {
      assertThat(files.filter(file -> file.toString().endsWith(".key")))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).content().startsWith("tierlog-key/2 "));
    }
  }

  @Test
  void keygenNeverReplacesAKeyDirectory() throws IOException {
    Member before = readMember("a");
    runKeygen("a", "--from DIRECTORY/a --rotate replica").assertInvalidInput("already exists");
    assertThat(readMember("a")).isEqualTo(before);
  }

  @Test
  void aRotationReplacesOnlyTheNamedKeys() throws IOException {
    runKeygen("a2", "--from DIRECTORY/a --rotate replica").assertSuccess();
    runKeygen("a3", "--from DIRECTORY/a2 --rotate client").assertSuccess();
    runKeygen("a4", "--from DIRECTORY/a3 --retire-client-keys").assertSuccess();
    Member first = readMember("a");
    Member second = readMember("a2");
    Member third = readMember("a3");

    assertThat(listReplicaKeys(second)).doesNotContainAnyElementsOf(listReplicaKeys(first));
    assertThat(second.clientKeys()).isEqualTo(first.clientKeys());
    assertThat(listReplicaKeys(third)).isEqualTo(listReplicaKeys(second));
    Bytes newClientKey =
        Crypto.createNative()
            .ed25519()
            .createSigner(KeyFile.read(directory.resolve("a4/client.key"), KeyFile.Kind.CLIENT))
            .getPublicKey();
    assertThat(third.clientKeys()).containsExactly(first.clientKeys().getFirst(), newClientKey);
    assertThat(readMember("a4").clientKeys()).containsExactly(newClientKey);
  }

  @Test
  void formatRequiresTheAgreedClusterIdAndRunsOnce() throws IOException {
    String clusterId =
        runGenesis("genesis.json", "x", NAMES).parseJson().get("cluster_id").asString();
    Path config = writeConfig(0, "a");

    runCommand("format --config %s --cluster-id 00", config)
        .assertInvalidInput("has cluster id " + clusterId);
    assertThat(directory.resolve("data")).doesNotExist();
    runCommand("format --config %s --cluster-id %s", config, clusterId).assertSuccess();
    Files.move(directory.resolve("data"), directory.resolve("lost-disk"));
    runCommand("format --config %s --cluster-id %s", config, clusterId)
        .assertInvalidInput("has formatted before");
    assertThat(directory.resolve("data")).doesNotExist();
  }

  /** Bug 180. */
  @Test
  void aCopyFromBeforeTheFirstStartIsTrustedOnlyBesideItsMark() throws IOException {
    String clusterId =
        runGenesis("genesis.json", "x", NAMES).parseJson().get("cluster_id").asString();
    runCommand("format --config %s --cluster-id %s", writeConfig(0, "a"), clusterId)
        .assertSuccess();
    copyDataDirectory("new-host/data");

    assertThat(readRecoveryMarker(directory, clusterId)).isEqualTo(RecoveryMarker.UNCONFIRMED);
    assertThat(readRecoveryMarker(directory.resolve("new-host"), clusterId))
        .isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 215: a replica with read-only keys could never invalidate a mark beside them. */
  @Test
  void formatLeavesNoMarkThatVouchesForARestoredBackup() throws IOException {
    String clusterId =
        runGenesis("genesis.json", "x", NAMES).parseJson().get("cluster_id").asString();
    runCommand("format --config %s --cluster-id %s", writeConfig(0, "a"), clusterId)
        .assertSuccess();
    copyDataDirectory("backup");
    Files.move(directory.resolve("data"), directory.resolve("lost-disk"));
    Files.move(directory.resolve("backup"), directory.resolve("data"));

    assertThat(readRecoveryMarker(directory, clusterId)).isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 223: a snapshot keeps the identity of each file, so only the restored keys differ. */
  @Test
  void aSnapshotOfAFormattedVolumeIsUntrustedOnAnotherHost() throws IOException {
    String clusterId =
        runGenesis("genesis.json", "x", NAMES).parseJson().get("cluster_id").asString();
    runCommand("format --config %s --cluster-id %s", writeConfig(0, "a"), clusterId)
        .assertSuccess();
    Path newHost = directory.resolve("new-host");
    Files.copy(
        directory.resolve("a/vote.key"),
        Files.createDirectories(newHost.resolve("a")).resolve("vote.key"));
    Files.move(directory.resolve("data"), newHost.resolve("data"));

    assertThat(readRecoveryMarker(newHost, clusterId)).isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 223: without creation times, any removed entry changes a directory's identity. */
  @Test
  void aFormattedDirectoryStaysTrustedIfOnlyTheKeyDirectoryChanges() throws IOException {
    String clusterId =
        runGenesis("genesis.json", "x", NAMES).parseJson().get("cluster_id").asString();
    runCommand("format --config %s --cluster-id %s", writeConfig(0, "a"), clusterId)
        .assertSuccess();
    Path earlier = Files.move(directory.resolve("a"), directory.resolve("earlier"));
    Files.move(
        earlier.resolve("vote.key"),
        Files.createDirectory(directory.resolve("a")).resolve("vote.key"));

    assertThat(readRecoveryMarker(directory, clusterId)).isEqualTo(RecoveryMarker.UNCONFIRMED);
  }

  /** Bug 670. */
  @Test
  void aFormattedDirectoryStaysTrustedIfItsKeysAreEncryptedButNotIfTheyAreThenCopied()
      throws IOException {
    String clusterId =
        runGenesis("genesis.json", "x", NAMES).parseJson().get("cluster_id").asString();
    runCommand("format --config %s --cluster-id %s", writeConfig(0, "a"), clusterId)
        .assertSuccess();
    Passphrase passphrase =
        Passphrase.read(
            Files.writeString(
                Files.createTempFile(directory, "passphrase", ""), "twelve characters"));

    EncryptKeysCommand.encryptFiles(directory.resolve("a"), passphrase, null);
    EncryptKeysCommand.encryptFiles(directory.resolve("a"), passphrase, passphrase);

    Path voteKey = directory.resolve("a/vote.key");
    Path original = Files.move(voteKey, directory.resolve("original"));
    Files.copy(original, voteKey);
    ReplicaConfig config =
        new ReplicaConfig(0, directory, directory.resolve("a"), directory.resolve("data"));
    assertThat(new MarkFile(config, Hash.parseHex(clusterId)).readMark())
        .isEqualTo(MarkStorage.Mark.INVALID);
    Files.move(original, voteKey, StandardCopyOption.REPLACE_EXISTING);
    assertThat(readRecoveryMarker(directory, clusterId)).isEqualTo(RecoveryMarker.UNCONFIRMED);
  }

  private void copyDataDirectory(String targetName) throws IOException {
    Path target = Files.createDirectories(directory.resolve(targetName));
    try (Stream<Path> files = Files.list(directory.resolve("data"))) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }

  private static RecoveryMarker readRecoveryMarker(Path host, String clusterId) throws IOException {
    ReplicaConfig config =
        new ReplicaConfig(0, host.resolve("genesis.json"), host.resolve("a"), host.resolve("data"));
    Hash id = Hash.parseHex(clusterId);
    try (SegmentStore store =
        SegmentStore.open(new FileDisk(config.dataDirectory()), id, 0, StoreOptions.DEFAULT)) {
      store.attachMark(new MarkFile(config, id));
      return store.getRecoveredState().marker();
    }
  }

  /** After a power cut, a missing marker would let the member format a second time. */
  @Test
  void keygenAndFormatSyncTheirFilesAndThenTheirDirectories() throws IOException {
    String clusterId =
        runGenesis("genesis.json", "x", NAMES).parseJson().get("cluster_id").asString();
    Path config = writeConfig(0, "a");

    assertThat(listSyncedPaths(() -> runKeygen("a2", "--from DIRECTORY/a --rotate replica")))
        .contains(directory.resolve("a2", "vote.key"))
        .endsWith(directory.resolve("a2", "member.json"), directory.resolve("a2"), directory);
    assertThat(
            listSyncedPaths(
                () -> runCommand("format --config %s --cluster-id %s", config, clusterId)))
        .endsWith(directory.resolve("formatted-0-" + clusterId), directory);
  }

  @Test
  void validateAcceptsOnlyTheMembersOwnKeys() throws IOException {
    runGenesis("genesis.json", "x", NAMES).assertSuccess();

    assertThat(runCommand("config validate --config %s", writeConfig(1, "b")).assertSuccess().out())
        .doesNotContain("not in the genesis");
    runKeygen("b2", "--from DIRECTORY/b --rotate replica").assertSuccess();
    assertThat(
            runCommand("config validate --config %s", writeConfig(1, "b2")).assertSuccess().out())
        .contains("not in the genesis");
    runCommand("config validate --config %s", writeConfig(1, "a"))
        .assertInvalidInput("does not match");
  }

  /** Bug 790. */
  @Test
  void aSecondarySiteMayHaveTheNameOfOnlyItsOwnMember() throws IOException {
    runGenesis("genesis.json", "x", NAMES).assertSuccess();
    runKeygen("e", "--observer --name b --peer-address e.test:1 --client-address e.test:2")
        .assertSuccess();

    assertThat(formatSecondarySiteProposal(1, "e")).contains("add secondary site of member 1");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> formatSecondarySiteProposal(2, "e"))
        .withMessageContaining("have the same name b");
  }

  /** Bug 791. */
  @ParameterizedTest
  @CsvSource({"1001, secondary site of member 1", "2001, observer 2001"})
  void validateNamesAnObserverOrASecondarySite(int siteId, String expectedName) throws IOException {
    runGenesis("genesis.json", "x", NAMES).assertSuccess();
    runKeygen("e", "--observer --name e --peer-address e.test:1 --client-address e.test:2")
        .assertSuccess();

    assertThat(
            runCommand("config validate --config %s", writeConfig(siteId, "e"))
                .assertSuccess()
                .out())
        .startsWith("valid: " + expectedName + " of cluster");
  }

  private String formatSecondarySiteProposal(int member, String keyDirectory) throws IOException {
    Genesis genesis = GenesisFile.read(directory.resolve("genesis.json"));
    Epoch epoch = Epoch.createFirst(genesis, Crypto.createNative());
    ObserverChange change =
        new ObserverChange(NodeIds.getStandbyId(member), readMember(keyDirectory));
    GovernanceProposal proposal =
        new GovernanceProposal(
            1, 0, List.of(), List.of(), 1, genesis.parameters(), null, null, List.of(change));
    return ProposalSummary.create(
            new ProposalFile(epoch.getClusterId(), proposal, List.of()), epoch)
        .formatText();
  }

  /** The recording covers the whole JVM, so the files of concurrent tests are excluded. */
  private List<Path> listSyncedPaths(Supplier<CommandResult> command) throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      command.get().assertSuccess();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")).normalize())
        .filter(path -> path.startsWith(directory))
        .toList();
  }

  /** Bugs 1504 and 1526. The ids follow the names, in which bank-10 precedes bank-2. */
  @Test
  void genesisTakesMembersByNameAndPrintsWhatItHasChosen() {
    StringBuilder descriptors = new StringBuilder();
    for (int number : List.of(2, 3, 4, 10)) {
      runKeygen(
              "bank-" + number,
              "--name bank-%d --accounts 2 --peer-address 127.0.0.1:%d --client-address 127.0.0.1:%d"
                  .formatted(number, 7000 + number, 7100 + number))
          .assertSuccess();
      descriptors.append(" ").append(directory.resolve("bank-" + number, "member.json"));
    }
    String command =
        "genesis --name test --seed 1 --round-trip-ms 20 --app-setting default_currency=EUR --out "
            + directory.resolve("genesis.json")
            + descriptors;

    for (String option :
        List.of(
            "--app-setting issuer.EUR=0",
            "--app-setting operator=0",
            "--agent AAAADEFF=0",
            "--agent AAAADEFF=bank-5")) {
      runCommand("%s %s", command, option).assertInvalidInput("expected a member's name");
    }
    runCommand("%s --app-setting agents.0=AAAADEFF", command)
        .assertInvalidInput("expected --agent");
    runCommand("%s --agent AAAADEFF=bank-2 --agent aaaadeffxxx@USD=bank-3", command)
        .assertInvalidInput("gives AAAADEFF two members");
    CommandResult result =
        runCommand("%s --app-setting issuer.EUR=bank-2 --agent AAAADEFFXXX=bank-3:1", command)
            .assertSuccess();

    assertThat(result.out().replaceAll(" +", " "))
        .contains(
            "issuer.EUR bank-2 (member 1)",
            "agent AAAADEFF bank-3 (member 2), 2:1 in EUR",
            "round trip 100 ms");
    assertThat(result.err()).contains("--round-trip-ms is 20, but the genesis has 100");
    assertThat(directory.resolve("genesis.json"))
        .content()
        .containsPattern("\"issuer.EUR\" ?: ?\"1\"");
  }

  private CommandResult runKeygen(String keyDirectory, String options) {
    return runCommand(
        "keygen --plain --dir %s --region east %s",
        directory.resolve(keyDirectory), options.replace("DIRECTORY", directory.toString()));
  }

  private CommandResult runGenesis(String file, String seed, List<String> keyDirectories) {
    return runCommand(
        "genesis --json --name test --round-trip-ms 10 --out %s --seed %s %s",
        directory.resolve(file),
        seed,
        keyDirectories.stream()
            .map(name -> directory.resolve(name, "member.json").toString())
            .collect(Collectors.joining(" ")));
  }

  private Member readMember(String keyDirectory) throws IOException {
    return MemberDescriptorFile.read(
            directory.resolve(keyDirectory, "member.json"), Crypto.createNative().bls())
        .member();
  }

  private static List<Bytes> listReplicaKeys(Member member) {
    return List.of(member.voteKey(), member.replyKey(), member.tlsCertificate());
  }

  private Path writeConfig(int member, String keyDirectory) throws IOException {
    Path file = directory.resolve("replica.toml");
    new ReplicaConfig(member, Path.of("genesis.json"), Path.of(keyDirectory), Path.of("data"))
        .write(file);
    return file;
  }
}
