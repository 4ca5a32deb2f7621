package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.ArchiveLocation;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

class ArchiveCommandTest {
  /** Bug 1009: the restored directory's archiver renamed the later segments of its source. */
  @ParameterizedTest(name = "isLogDirectory={0}, isLinked={1}")
  @CsvSource({"false,false", "true,false", "true,true"})
  void anImportChangesNothingInItsOwnArchive(
      boolean isLogDirectory, boolean isLinked, @TempDir Path directory) throws IOException {
    try (ReleasedCluster cluster = new ReleasedCluster(directory)) {
      ReplicaConfig config = cluster.readConfig(0);
      ArchiveLocation location = config.archive().location();
      String logId = location.listLogIds().getFirst();
      Path logDirectory = Path.of(location.toString()).resolve(logId);
      if (isLinked) {
        Files.createSymbolicLink(
            logDirectory, Files.move(logDirectory, directory.resolve("volume")));
      }
      Map<String, Long> expected = readFileSizes(logDirectory);
      Files.move(config.dataDirectory(), directory.resolve("lost"));
      String command =
          "archive import --config %s/bank-0/replica.toml --archive %s"
              .formatted(directory, isLogDirectory ? logDirectory : location);
      runCommand("%s --end-height 2", command).assertSuccess();
      Hash clusterId = GenesisFile.read(config.genesisFile()).computeClusterId();
      SegmentStore.open(
              config.openDisk(),
              clusterId,
              0,
              new StoreOptions(1, 1 << 20, 1 << 16, 1 << 20, 8192, 16))
          .close();
      try (Stream<Path> files = Files.list(config.dataDirectory())) {
        for (Path link :
            files.filter(file -> file.getFileName().toString().startsWith("archive-")).toList()) {
          FileTrees.deleteTree(
              logDirectory.resolveSibling(
                  link.getFileName().toString().substring("archive-".length())));
          Files.delete(link);
        }
      }
      Files.createFile(config.dataDirectory().resolve("archive-" + logId));

      runCommand("%s", command).assertSuccess();

      assertThat(readFileSizes(logDirectory)).isEqualTo(expected);
    }
  }

  /** Bug 1026: it imported nothing, and the formatted disks then started a second log. */
  @ParameterizedTest(name = "allowsAbsentFounders={0}")
  @ValueSource(booleans = {false, true})
  void anImportFillsADirectoryThatWasFormattedByMistake(
      boolean allowsAbsentFounders, @TempDir Path directory) throws IOException {
    try (ReleasedCluster cluster = new ReleasedCluster(directory)) {
      ReplicaConfig config = cluster.readConfig(0);
      Files.move(config.dataDirectory(), directory.resolve("lost"));
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path mark :
            files.filter(file -> file.getFileName().toString().startsWith("mark-0-")).toList()) {
          Files.delete(mark);
        }
      }
      DataDirectory.formatWithMark(
          config, GenesisFile.read(config.genesisFile()), allowsAbsentFounders);

      assertThat(
              runCommand(
                      "archive import --json --config %s/bank-0/replica.toml --archive %s",
                      directory, config.archive().location())
                  .parseJson()
                  .get("imported_block_count")
                  .asLong())
          .isPositive();
    }
  }

  /** Bug 1009. */
  @Test
  void anImportFailsIfTheEndOfItsSourceIsMissing(@TempDir Path directory) throws IOException {
    try (ReleasedCluster cluster = new ReleasedCluster(directory)) {
      ReplicaConfig config = cluster.readConfig(0);
      ArchiveLocation location = config.archive().location();
      Path logDirectory = Path.of(location.toString()).resolve(location.listLogIds().getFirst());
      Path last =
          logDirectory.resolve(
              readFileSizes(logDirectory).keySet().stream()
                  .filter(name -> name.endsWith(".log"))
                  .max(Comparator.naturalOrder())
                  .orElseThrow());
      try (FileChannel segment = FileChannel.open(last, StandardOpenOption.WRITE)) {
        segment.truncate(segment.size() / 2);
      }
      Files.move(config.dataDirectory(), directory.resolve("lost"));

      assertThat(
              runCommand(
                      "archive import --config %s/bank-0/replica.toml --archive %s",
                      directory, location)
                  .out())
          .contains("the end of the archive is damaged");
    }
  }

  private static Map<String, Long> readFileSizes(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.collect(
          Collectors.toMap(file -> file.getFileName().toString(), file -> file.toFile().length()));
    }
  }

  /** Bug 480: the import's own copy is a second log in the source's location. */
  @Test
  void theSameCommandContinuesAfterTheImportHasArchivedASegment(@TempDir Path directory)
      throws IOException {
    try (ReleasedCluster cluster = new ReleasedCluster(directory)) {
      ReplicaConfig config = cluster.readConfig(0);
      ArchiveLocation location = config.archive().location();
      long expectedHeight =
          cluster.runJsonCommand("audit --archive " + location).get("height").asLong();
      Files.move(config.dataDirectory(), directory.resolve("lost"));
      String command =
          "archive import --json --config %s/bank-0/replica.toml --archive %s"
              .formatted(directory, location);
      runCommand("%s --end-height 2", command).assertSuccess();
      // With a segment limit of 1 byte, closing the store seals the open segment.
      Hash clusterId = GenesisFile.read(config.genesisFile()).computeClusterId();
      StoreOptions options = new StoreOptions(1, 1 << 20, 1 << 16, 1 << 20, 8192, 16);
      SegmentStore.open(config.openDisk(), clusterId, 0, options).close();
      runCommand("%s --end-height 3", command).assertSuccess();
      assertThat(location.listLogIds()).hasSize(2);

      assertThat(runCommand("%s", command).parseJson().get("height").asLong())
          .isEqualTo(expectedHeight);
    }
  }
}
