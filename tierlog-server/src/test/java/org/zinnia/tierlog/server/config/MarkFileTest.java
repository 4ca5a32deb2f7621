package org.zinnia.tierlog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

/** A store with its high-water mark, on real files. */
class MarkFileTest {
  @TempDir Path root;
  private Predicate<Path> isWritable = _ -> true;

  @BeforeEach
  void formatStore() throws IOException {
    Files.createDirectories(root.resolve("host/etc/keys"));
    SegmentStore.format(new FileDisk(root.resolve("host/var/data")), Hash.ZERO, 0);
  }

  @Test
  void trustsADataDirectoryThatIsCopiedWholeAndThenNoLongerItsSource() throws IOException {
    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.NONE);
    copyTree("host/var/data", "host/var/moved");

    assertThat(runReplica("host", "moved")).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.BOTH);
    assertThat(runReplica("host", "data")).as("after its recovery").isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("host", "moved")).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void adoptsADirectoryWithoutAMarkOnlyOnce() throws IOException {
    copyTree("host/var/data", "host/var/backup");
    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("host", "backup")).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void trustsARenamedHostButNotACopyWithItsMark() throws IOException {
    runReplica("host", "data");
    copyTree("host", "copy");
    Files.move(root.resolve("host"), root.resolve("renamed"));

    assertThat(runReplica("renamed", "data")).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("copy", "data")).isEqualTo(RecoveryMarker.BOTH);
    assertThat(runReplica("copy", "data")).as("after its recovery").isEqualTo(RecoveryMarker.NONE);
  }

  @Test
  void distrustsABackupWhoseMarkIsWrittenBackInPlace() throws IOException {
    Path mark = root.resolve("host/etc/mark-0-" + Hash.ZERO);
    runReplica("host", "data");
    copyTree("host/var/data", "host/var/backup");
    byte[] earlierContent = Files.readAllBytes(mark);
    runReplica("host", "data");

    Files.write(mark, earlierContent);
    assertThat(runReplica("host", "backup")).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void distrustsADirectoryWhoseMarkIsMissing() throws IOException {
    runReplica("host", "data");
    Files.delete(root.resolve("host/etc/mark-0-" + Hash.ZERO));
    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void failsOnAMarkThatCannotBeReadInsteadOfAdoptingTheDirectory() throws IOException {
    Path mark = root.resolve("host/etc/mark-0-" + Hash.ZERO);
    Files.createSymbolicLink(mark, mark);

    assertThatThrownBy(() -> runReplica("host", "data")).isInstanceOf(FileSystemException.class);
  }

  @Test
  void keepsTrustingADirectoryAfterAStartOnAnEmptyOneThatNeverRecovered() throws IOException {
    runReplica("host", "data");
    assertThat(runReplica("host", "unmounted", RecoveryMarker.BOTH)).isEqualTo(RecoveryMarker.BOTH);
    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void detectsOldCopiesAfterTheKeysTurnReadOnly(boolean isDataParentWritable) throws IOException {
    runReplica("host", "data");
    isWritable = directory -> isDataParentWritable && directory.endsWith("var");
    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.NONE);
    copyTree("host/var/data", "host/var/backup");

    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("host", "backup")).isEqualTo(RecoveryMarker.BOTH);
  }

  private RecoveryMarker runReplica(String host, String dataName) throws IOException {
    return runReplica(host, dataName, RecoveryMarker.NONE);
  }

  /** Opens a store, changes its safety state, and returns the marker that it was opened with. */
  private RecoveryMarker runReplica(String host, String dataName, RecoveryMarker finalMarker)
      throws IOException {
    Path data = root.resolve(host, "var", dataName);
    ReplicaConfig config = new ReplicaConfig(0, root, root.resolve(host, "etc", "keys"), data);
    try (SegmentStore store =
            SegmentStore.open(new FileDisk(data), Hash.ZERO, 0, StoreOptions.DEFAULT);
        MarkFile mark = new MarkFile(config, Hash.ZERO, isWritable)) {
      store.attachMark(mark);
      store.appendRecoveryMarker(finalMarker);
      store.sync();
      return store.getRecoveredState().marker();
    }
  }

  private void copyTree(String sourceName, String targetName) throws IOException {
    Path source = root.resolve(sourceName);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path,
            root.resolve(targetName).resolve(source.relativize(path)),
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
