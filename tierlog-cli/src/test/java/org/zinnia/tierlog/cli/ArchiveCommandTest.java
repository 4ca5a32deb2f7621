package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.ArchiveLocation;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

class ArchiveCommandTest {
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
