package org.zinnia.tierlog.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.codec.Bytes;

class PassphraseTest {
  private static final Bytes SECRET = Hash.compute(Bytes.EMPTY).toBytes();

  @TempDir Path directory;

  @Test
  void aCiphertextNeedsItsPassphraseAndLabelButNotTheSameLineEnding() throws IOException {
    Bytes ciphertext = readPassphrase("first passphrase").encryptSecret(SECRET, "client");
    Passphrase resaved = readPassphrase("\uFEFFfirst passphrase\r\n\r\n");

    assertThat(resaved.decryptSecret(ciphertext, "client")).hasValue(SECRET);
    assertThat(resaved.decryptSecret(ciphertext, "vote")).isEmpty();
    assertThat(resaved.decryptSecret(ciphertext.slice(0, 20), "client")).isEmpty();
    assertThat(readPassphrase("second passphrase").decryptSecret(ciphertext, "client")).isEmpty();
  }

  @Test
  void aKeyFileChangesItsPassphraseOnlyWithTheOldOne() throws IOException {
    Path file = directory.resolve("client.key");
    Passphrase first = readPassphrase("first passphrase");
    Passphrase second = readPassphrase("second passphrase");
    KeyFile.write(file, KeyFile.Kind.CLIENT, SECRET);
    Files.writeString(file, KeyFile.encryptContent(file, first, null));

    assertThat(file).content().doesNotContain(SECRET.toHex());
    assertThatThrownBy(() -> KeyFile.read(file, KeyFile.Kind.CLIENT))
        .hasMessageContaining("set TIERLOG_PASSPHRASE_FILE");
    assertThatThrownBy(() -> KeyFile.encryptContent(file, second, null))
        .hasMessageContaining("the passphrase is wrong");
    String changed =
        KeyFile.encryptContent(file, second, first).replace("tierlog-key/2 client", "").strip();
    assertThat(second.decryptSecret(Bytes.parseHex(changed), "client")).hasValue(SECRET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "short", "a passphrase\nwith two lines"})
  void refusesAnUnusablePassphrase(String text) {
    assertThatThrownBy(() -> readPassphrase(text))
        .hasMessageContaining("expected one line of at least 12");
  }

  private Passphrase readPassphrase(String text) throws IOException {
    return Passphrase.read(Files.writeString(directory.resolve("passphrase"), text));
  }
}
