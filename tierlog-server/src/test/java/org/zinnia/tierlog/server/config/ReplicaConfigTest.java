package org.zinnia.tierlog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.server.runtime.LogFormat;

class ReplicaConfigTest {
  private static final String TEXT =
      """
      member = 2
      genesis_file = "genesis.json"

      key_directory = "keys" # relative to this file
      data_directory = "/var/lib/tierlog"
      """;

  @TempDir Path directory;

  @Test
  void resolvesRelativePathsAgainstTheFile() throws IOException {
    assertThat(readText(TEXT))
        .isEqualTo(
            new ReplicaConfig(
                2,
                directory.resolve("genesis.json"),
                directory.resolve("keys"),
                Path.of("/var/lib/tierlog")));
  }

  @Test
  void archivesOnlyWithADirectoryAndAtLeastTwoLocalSegments() throws IOException {
    assertThat(readText(TEXT + "archive_directory = 'old'").archive())
        .isEqualTo(
            new ArchiveConfig(directory.resolve("old"), ArchiveConfig.DEFAULT_LOCAL_SEGMENTS));
    assertThatThrownBy(() -> readText(TEXT + "local_segments = 4"))
        .hasMessageEndingWith("missing key archive_directory");
    assertThatThrownBy(() -> readText(TEXT + "archive_directory = 'old'\nlocal_segments = 1"))
        .hasMessageContaining("local_segments is 1, expected 2");
  }

  @Test
  void acceptsCrlfAndAByteOrderMark() throws IOException {
    assertThat(readText("\uFEFF" + TEXT.replace("\n", "\r\n"))).isEqualTo(readText(TEXT));
  }

  @Test
  void readsWhatItWrote() throws IOException {
    Path unusual = directory.resolve("it's \"quoted\"");
    ReplicaConfig config =
        new ReplicaConfig(
            7,
            unusual,
            unusual.resolve("keys"),
            unusual.resolve("data"),
            new Address("0.0.0.0", 7000),
            new Address("node7", 7001),
            new Address("127.0.0.1", 7002),
            LogFormat.JSON,
            new ArchiveConfig(unusual, 5),
            new Address("node3", 7001),
            64,
            List.of(1002, 2),
            directory.resolve("marks"));
    config.write(directory.resolve("replica.toml"));

    assertThat(ReplicaConfig.read(directory.resolve("replica.toml"))).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          member = 2 | membr = 2 | unknown key membr
          member = 2 | '' | missing key member
          member = 2 | member = "2" | member is "2", expected an integer
          member = 2 | member = -1 | member is -1, expected 0 to 999
          member = 2 | member = | line 1: malformed TOML, expected member =
          /var/lib/tierlog | keys/data | overlap, expected separate directories
          /var/lib/tierlog | . | overlap, expected separate directories
          /var/lib/tierlog | ~/data | data_directory is "~/data", but ~ is not expanded
          "keys" | 5 | key_directory is 5, expected a non-empty string
          member = 2 | 'member = 2\npeer_listen_address = "x"' | peer_listen_address: address is "x"
          member = 2 | 'member = 2\nlog_format = "xml"' | log_format: "xml" is unknown
          member = 2 | 'member = 2\nmember = 3' | Duplicate key
          """)
  void namesTheFileAndTheCauseOfAnError(String original, String replacement, String expected) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(TEXT.replace(original, replacement)))
        .withMessageContainingAll("replica.toml", expected);
  }

  @Test
  void namesTheFirstMissingKeyOfAnEmptyFile() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(""))
        .withMessageContaining("missing key member");
  }

  @Test
  void refusesADeeplyNestedValue() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText("member = " + "[".repeat(10_000)))
        .withMessageContainingAll("replica.toml", "nesting depth");
  }

  private ReplicaConfig readText(String text) throws IOException {
    return ReplicaConfig.read(Files.writeString(directory.resolve("replica.toml"), text));
  }
}
