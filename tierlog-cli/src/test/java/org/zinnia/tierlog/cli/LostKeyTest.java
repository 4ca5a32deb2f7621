package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;

/** Bug 1008: no step for replacing a key discards another that decrypts messages. */
class LostKeyTest {
  @TempDir Path directory;

  @Test
  void replacingALostClientKeyKeepsTheDecryptionKey() throws IOException {
    Path keys = generateKeys(ProtocolVersion.LATEST);
    Bytes secret = KeyFile.read(keys.resolve("decryption.key"), KeyFile.Kind.DECRYPTION);
    Files.delete(keys.resolve("client.key"));

    updateKeys("--rotate client").assertInvalidInput("--replace-lost-keys");
    updateKeys("--rotate client --retire-client-keys --replace-lost-keys").assertSuccess();

    assertThat(readNextSecrets()).contains(secret);
  }

  @Test
  void replacingALostDecryptionKeyNeedsConsentAndKeepsTheOthers() throws IOException {
    Path keys = generateKeys(ProtocolVersion.LATEST);
    Bytes secret = KeyFile.read(keys.resolve("client.key"), KeyFile.Kind.CLIENT);
    Files.delete(keys.resolve("decryption.key"));

    updateKeys("--rotate decryption").assertInvalidInput("--replace-lost-keys");
    updateKeys("--rotate decryption --replace-lost-keys").assertSuccess();

    assertThat(readNextSecrets()).hasSize(2).contains(secret);
  }

  @Test
  void aMoveToAnHsmDoesNotChangeWhichKeyDecrypts() throws IOException {
    generateKeys(ProtocolVersion.ENCRYPTION_KEYS - 1);

    updateKeys("--client-key-uri pkcs11:token=bank").assertInvalidInput("--rotate decryption");
    // Bug 1129: no gateway could start with that directory before the proposal.
    updateKeys("--client-key-uri pkcs11:token=bank --rotate decryption")
        .assertInvalidInput("only --rotate decryption");
  }

  private Path generateKeys(int protocolVersion) throws IOException {
    Path keys = directory.resolve("keys");
    KeyGenerator.generateMember(
        new MemberProfile(
            "bank", "local", new Address("127.0.0.1", 1), new Address("127.0.0.1", 2), 1, 0, null),
        protocolVersion,
        null,
        keys,
        Crypto.createNative());
    return keys;
  }

  private CommandResult updateKeys(String options) {
    return CommandResult.runCommand(
        "keygen --plain --from %s --dir %s %s",
        directory.resolve("keys"), directory.resolve("keys.next"), options);
  }

  private List<Bytes> readNextSecrets() throws IOException {
    return ClientKeys.readDecryptionSecrets(directory.resolve("keys.next/client.key"));
  }
}
