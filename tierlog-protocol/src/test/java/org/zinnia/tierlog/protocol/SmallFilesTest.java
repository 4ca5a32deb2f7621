package org.zinnia.tierlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallFilesTest {
  @TempDir Path directory;

  @Test
  void readsAFileOfTheMaximumSize() throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "\uFEFFab");

    assertThat(SmallFiles.readText(file, "input file", 5)).isEqualTo("ab");
  }

  @Test
  void boundsAFileThatReportsNoSize() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SmallFiles.readBytes(Path.of("/dev/zero"), "input file", 5))
        .withMessage("input file /dev/zero is larger than the limit of 5 bytes");
  }

  @Test
  void namesTheExpectedEncodingForUtf16Text() throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "a", StandardCharsets.UTF_16);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> SmallFiles.readText(file, "input file", 5))
        .withMessageContaining("expected UTF-8 text");
  }
}
