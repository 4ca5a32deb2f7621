package org.zinnia.tierlog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

/** Bug 1510: the keys are copied to an empty tmpfs before each start, as by an init container. */
class MarkDirectoriesTest {
  @TempDir Path root;
  private Path secrets;
  private Hash clusterId;

  @BeforeEach
  void createCluster() throws IOException {
    clusterId = new TestCluster(root).getEpoch().getClusterId();
    secrets = Files.createTempDirectory(Path.of("/dev/shm"), "tierlog-secrets");
    Files.createDirectory(root.resolve("marks"));
  }

  @AfterEach
  void deleteSecrets() throws IOException {
    MoreFiles.deleteRecursively(secrets, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  @Test
  void aDiskStaysTrustedAcrossRestarts() throws IOException {
    formatDirectory("");

    assertThat(runReplica("data", "")).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("data", "")).isEqualTo(RecoveryMarker.NONE);
  }

  @Test
  void aNamedDirectoryExposesACopyFromBeforeTheFirstStart() throws IOException {
    String key = "mark_directory = 'marks'";
    formatDirectory(key);
    copyDirectory(root.resolve("data"), root.resolve("backup"));

    assertThat(runReplica("data", key)).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("data", key)).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("backup", key)).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void namingADirectoryKeepsTheTrustAndLeavesNoOlderMark() throws IOException {
    formatDirectory("");
    runReplica("data", "");
    copyDirectory(root.resolve("data"), root.resolve("backup"));

    assertThat(runReplica("data", "mark_directory = 'marks'")).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("backup", "")).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void anUnsuitableDirectoryIsRefusedBeforeAnythingIsWritten() throws IOException {
    assertThatThrownBy(() -> formatDirectory("mark_directory = '" + secrets + "'"))
        .hasMessageContaining("type tmpfs, expected one that outlasts a restart");
    assertThatThrownBy(() -> formatDirectory("mark_directory = 'unmounted'"))
        .hasMessageContaining("is missing");
    assertThat(root.resolve("data")).doesNotExist();
    Files.createDirectory(root.resolve("data"));
    assertThatThrownBy(() -> formatDirectory("mark_directory = 'data'"))
        .hasMessageContaining("expected a separate directory");
  }

  private void formatDirectory(String extraKey) throws IOException {
    ReplicaConfig config = prepareStart("data", extraKey);
    DataDirectory.formatWithMark(
        config, GenesisFile.read(config.genesisFile()), /* allowsAbsentFounders= */ true);
  }

  /** Opens the store, changes its safety state, and returns the marker that it was opened with. */
  private RecoveryMarker runReplica(String dataName, String extraKey) throws IOException {
    ReplicaConfig config = prepareStart(dataName, extraKey);
    try (SegmentStore store =
        SegmentStore.open(
            new FileDisk(config.dataDirectory()), clusterId, 0, StoreOptions.DEFAULT)) {
      store.attachMark(new MarkFile(config, clusterId));
      store.appendRecoveryMarker(RecoveryMarker.NONE);
      store.sync();
      return store.getRecoveredState().marker();
    }
  }

  private ReplicaConfig prepareStart(String dataName, String extraKey) throws IOException {
    MoreFiles.deleteDirectoryContents(secrets, RecursiveDeleteOption.ALLOW_INSECURE);
    copyDirectory(root.resolve("keys-0"), secrets.resolve("keys"));
    return ReplicaConfig.read(
        Files.writeString(
            root.resolve("replica.toml"),
            """
            member = 0
            genesis_file = 'genesis.json'
            key_directory = '%s/keys'
            data_directory = '%s'
            %s
            """
                .formatted(secrets, dataName, extraKey)));
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
