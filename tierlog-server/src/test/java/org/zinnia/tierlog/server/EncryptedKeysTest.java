package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Passphrase;
import org.zinnia.tierlog.server.config.CredentialCache;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.KeyChange;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;

/** Bug 1060: the key files are encrypted, and the process has no passphrase. */
@Timeout(180)
class EncryptedKeysTest {
  @TempDir private Path directory;
  private TestCluster cluster;
  private ReplicaConfig config;

  @BeforeEach
  void createKeys() throws IOException {
    cluster = new TestCluster(directory);
    config = cluster.getConfig(0);
  }

  @Test
  void serverOfTheSameProcessStartsAgainWithTheKeysInMemory() throws Exception {
    DataDirectory.format(config.dataDirectory(), cluster.getEpoch().getGenesis(), 0);
    CredentialCache credentials = new CredentialCache();
    ReplicaServer.startOnceListed(config, ServerHooks.NONE, credentials).close();
    encryptKey(KeyFile.Kind.REPLY);

    ReplicaServer.startOnceListed(config, ServerHooks.NONE, credentials).close();

    assertThatThrownBy(() -> ReplicaServer.startOnceListed(config, ServerHooks.NONE).close())
        .hasMessageContaining("is encrypted");
  }

  @Test
  void rotationRefusesToReplaceEncryptedKeysByPlainOnes() throws IOException {
    encryptKey(KeyFile.Kind.VOTE);
    Member member = cluster.getEpoch().getMember(0);
    MemberProfile profile =
        new MemberProfile(
            member.name(), member.region(), member.peerAddress(), member.clientAddress(), 10, 1000);
    Path next = directory.resolve("keys.next");

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                KeyGenerator.updateMember(
                    config.keyDirectory(),
                    profile,
                    Set.of(KeyChange.ROTATE_REPLICA_KEYS),
                    next,
                    TestCluster.CRYPTO))
        .withMessageContaining(Passphrase.FILE_VARIABLE);

    assertThat(next).doesNotExist();
  }

  private void encryptKey(KeyFile.Kind kind) throws IOException {
    Path passphraseFile = directory.resolve("passphrase");
    Files.writeString(passphraseFile, "a passphrase of the service");
    Files.setPosixFilePermissions(passphraseFile, PosixFilePermissions.fromString("rw-------"));
    Path file = kind.resolveFile(config.keyDirectory());
    Files.writeString(file, KeyFile.encryptContent(file, Passphrase.read(passphraseFile), null));
  }
}
