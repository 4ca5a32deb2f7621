package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Passphrase;
import org.zinnia.tierlog.server.config.CredentialCache;
import org.zinnia.tierlog.server.config.DataDirectory;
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

  private void encryptKey(KeyFile.Kind kind) throws IOException {
    Path passphraseFile = directory.resolve("passphrase");
    Files.writeString(passphraseFile, "a passphrase of the service");
    Files.setPosixFilePermissions(passphraseFile, PosixFilePermissions.fromString("rw-------"));
    Path file = kind.resolveFile(config.keyDirectory());
    Files.writeString(file, KeyFile.encryptContent(file, Passphrase.read(passphraseFile), null));
  }
}
