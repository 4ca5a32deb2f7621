package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.protocol.crypto.KeyFile;

/** Bug 1061. It uses Debian's softhsm2, and the build sets {@code SOFTHSM2_CONF}. */
class HangingHsmTest extends ClientCommandsTestBase {
  /** The PIN file is a pipe without data, so the login blocks. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCommandEndsAfterItsTimeout() throws Exception {
    Files.writeString(
        Path.of(System.getenv("SOFTHSM2_CONF")),
        "directories.tokendir = " + Files.createDirectory(directory.resolve("tokens")));
    Path pinFile = directory.resolve("pin");
    assertThat(new ProcessBuilder("mkfifo", pinFile.toString()).start().waitFor()).isZero();
    KeyFile.writeUri(
        directory.resolve("hsm.key"),
        "pkcs11:token=bank;object=payments?module-path=/usr/lib/softhsm/libsofthsm2.so&pin-source="
            + pinFile);

    try (RandomAccessFile _ = new RandomAccessFile(pinFile.toFile(), "rw")) {
      assertExit(
          execute(formatSubmit("hsm.key", "--timeout-s 1 @a")),
          1,
          "the HSM has not signed with the client key within 1000 ms");
    }
  }
}
