package org.zinnia.tierlog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.KeyFile.Kind;
import org.zinnia.tierlog.server.TestCluster;

/** The genesis and key files of a generated cluster, intact and as an operator may damage them. */
class GeneratedFilesTest {
  private TestCluster cluster;
  private Path genesisFile;
  private Path clientKeyFile;

  @BeforeEach
  void generateCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    genesisFile = cluster.getConfig(0).genesisFile();
    clientKeyFile = getKeyFile(0, Kind.CLIENT);
  }

  @Test
  void readsTheSameGenesisAfterCrlfAndAByteOrderMark() throws IOException {
    addCrlfAndByteOrderMark(genesisFile);

    Genesis genesis = GenesisFile.read(genesisFile);

    assertThat(genesis).isEqualTo(cluster.getEpoch().getGenesis());
    genesis.verifyKeys(TestCluster.CRYPTO.bls());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "version" : 1 | "version" : 2 | version is 2, expected 1
          "version" : 1, | '' | version is missing
          "version" : 1, | "version" : 1, "colour" : 1, | /colour: unknown key
          "version" : 1, | "version" : 1, "version" : 1, | line 2: Duplicate
          "version" : 1, | "version" : 1 | line 3
          "region" : "local", | '' | /members/0/region: missing
          "region" : "local" | "region" : null | /members/0/region
          "account_count" : 10 | "account_count" : 1.5 | /members/0/account_count: expected an integer
          "account_count" : 10 | "account_count" : 9999999999 | /members/0/account_count: the number is out of range
          "account_count" : 10, | '' | /members/0/account_count: missing
          "committee_count" : 1, | '' | /committee_count: missing
          "region" : "local" | "region" : [] | /members/0/region: expected a string
          "reply_key" : " | "reply_key" : "zz | /members/0/reply_key
          "reply_key" : " | "reply_key" : "00 | replyKey has 33 bytes, expected 32
          "client_keys" : [ | "client_keys" : [ null, | /members/0/client_keys
          "committee_count" : 1 | "committee_count" : 2 | committeeCount is 2
          """)
  void namesTheFileAndTheCauseOfAGenesisError(String original, String replacement, String expected)
      throws IOException {
    Files.writeString(genesisFile, Files.readString(genesisFile).replace(original, replacement));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> GenesisFile.read(genesisFile))
        .withMessageContainingAll("genesis.json", expected);
  }

  @Test
  void refusesADeeplyNestedGenesis() throws IOException {
    Files.writeString(genesisFile, "[".repeat(10_000));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> GenesisFile.read(genesisFile))
        .withMessageContainingAll("genesis.json", "nesting depth");
  }

  @ParameterizedTest
  @EnumSource(Kind.class)
  void createsKeyFilesForTheOwnerOnlyAndNeverReplacesOne(Kind kind) throws IOException {
    Path offlineDirectory = genesisFile.resolveSibling("offline");
    KeyGenerator.generateGovernanceKey(offlineDirectory, TestCluster.CRYPTO);
    Path file = kind == Kind.GOVERNANCE ? kind.resolveFile(offlineDirectory) : getKeyFile(0, kind);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> KeyFile.write(file, kind, Bytes.EMPTY))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void readsTheSameKeyAfterCrlfAndAByteOrderMark() throws IOException {
    Bytes secret = cluster.readKey(0, Kind.CLIENT);
    addCrlfAndByteOrderMark(clientKeyFile);

    assertThat(cluster.readKey(0, Kind.CLIENT)).isEqualTo(secret);
  }

  @Test
  void refusesAKeyThatOtherUsersCanRead() throws IOException {
    Files.setPosixFilePermissions(clientKeyFile, PosixFilePermissions.fromString("rw-r-----"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.readKey(0, Kind.CLIENT))
        .withMessageContainingAll("client.key", "rw-r-----", "chmod 600");
  }

  @Test
  void refusesAKeyOfAnotherKind() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KeyFile.read(clientKeyFile, Kind.VOTE))
        .withMessageContaining("holds a client key, expected a vote key");
  }

  @Test
  void doesNotQuoteAMalformedKey() throws IOException {
    String secret = cluster.readKey(0, Kind.CLIENT).toHex();
    Files.writeString(clientKeyFile, secret);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.readKey(0, Kind.CLIENT))
        .withMessageContaining("is malformed")
        .withMessageNotContaining(secret);
  }

  @ParameterizedTest
  @EnumSource(names = {"VOTE", "REPLY", "TLS"})
  void refusesAReplicaKeyOfAnotherMember(Kind kind) throws IOException {
    Files.writeString(getKeyFile(0, kind), Files.readString(getKeyFile(1, kind)));

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                ReplicaCredentials.load(
                    cluster.getConfig(0).keyDirectory(),
                    0,
                    cluster.getEpoch().getMember(0),
                    TestCluster.CRYPTO))
        .withMessageContainingAll(getKeyFile(0, kind).toString(), "does not match");
  }

  private Path getKeyFile(int member, Kind kind) {
    return kind.resolveFile(cluster.getConfig(member).keyDirectory());
  }

  private static void addCrlfAndByteOrderMark(Path file) throws IOException {
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
  }
}
