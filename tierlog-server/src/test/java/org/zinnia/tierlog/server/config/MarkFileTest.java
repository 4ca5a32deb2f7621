package org.zinnia.tierlog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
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
import org.zinnia.tierlog.storage.MarkStorage;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

/** A store with its high-water mark, on real files. */
class MarkFileTest {
  @TempDir Path root;
  private Predicate<Path> isWritable = _ -> true;
  private boolean usesCreationTimes = true;

  @BeforeEach
  void formatStore() throws IOException {
    Files.createDirectories(root.resolve("host/etc/keys"));
    SegmentStore.format(new FileDisk(root.resolve("host/var/data")), Hash.ZERO, 0);
    copyTree("host", "unmarked");
    assertThat(migrateStore("host")).isEmpty();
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

  /** Bug 233: the first process is frozen while another runs with the same keys and mark. */
  @ParameterizedTest(name = "isCopy={0}")
  @ValueSource(booleans = {true, false})
  void failsEverySyncOnceAnotherProcessHasWrittenTheMark(boolean isCopy) throws IOException {
    SegmentStore frozen =
        SegmentStore.open(
            new FileDisk(root.resolve("host/var/data")), Hash.ZERO, 0, StoreOptions.DEFAULT);
    frozen.attachMark(openMark("host", "data"));
    if (isCopy) {
      copyTree("host/var/data", "host/var/next");
    }
    runReplica("host", "next");

    frozen.appendRecoveryMarker(RecoveryMarker.NONE);

    assertThatThrownBy(frozen::sync).hasMessageContaining("taken over the high-water mark");
    assertThatThrownBy(frozen::sync).hasMessageContaining("taken over the high-water mark");
    frozen.close();
    assertThat(runReplica("host", "next")).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 1171: its log becomes longer than the mark before a sync reveals the takeover. */
  @Test
  void distrustsADirectoryWhoseFrozenProcessHasAppendedAfterATakeover() throws IOException {
    SegmentStore frozen =
        SegmentStore.open(
            new FileDisk(root.resolve("host/var/data")), Hash.ZERO, 0, StoreOptions.DEFAULT);
    frozen.attachMark(openMark("host", "data"));
    copyTree("host/var/data", "host/var/next");
    assertThat(runReplica("host", "next")).isEqualTo(RecoveryMarker.NONE);

    for (int count = 0; count < 100; count++) {
      frozen.appendRecoveryMarker(RecoveryMarker.NONE);
    }
    assertThatThrownBy(frozen::sync).hasMessageContaining("taken over the high-water mark");
    frozen.close();

    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 1203: the earlier process votes until the nonce of the later one fences it. */
  @Test
  void aRecoveredProcessTakesTheMarkOverFromOneThatHasWrittenSinceItsStart() throws IOException {
    try (SegmentStore earlier = startStore("data");
        SegmentStore later = startStore("next")) {
      syncSafetyState(earlier);

      syncSafetyState(later);

      assertThatThrownBy(() -> syncSafetyState(earlier)).hasMessageContaining("taken over");
      syncSafetyState(later);
    }
    assertThat(runReplica("host", "next")).isEqualTo(RecoveryMarker.NONE);
    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.BOTH);
  }

  @ParameterizedTest(name = "laterDataName={0}")
  @ValueSource(strings = {"data", "third"})
  void aRecoveredProcessLeavesTheMarkToALaterStart(String laterDataName) throws IOException {
    runReplica("host", "data");
    try (SegmentStore frozen = startStore("next")) {
      runReplica("host", laterDataName);

      assertThatThrownBy(() -> syncSafetyState(frozen)).hasMessageContaining("taken over");
    }
    assertThat(runReplica("host", laterDataName)).isEqualTo(RecoveryMarker.NONE);
  }

  private SegmentStore startStore(String dataName) throws IOException {
    SegmentStore store =
        SegmentStore.open(
            new FileDisk(root.resolve("host/var").resolve(dataName)),
            Hash.ZERO,
            0,
            StoreOptions.DEFAULT);
    store.attachMark(openMark("host", dataName));
    return store;
  }

  private static void syncSafetyState(SegmentStore store) {
    store.appendRecoveryMarker(RecoveryMarker.NONE);
    store.sync();
  }

  @Test
  void distrustsACopyFromBeforeTheFirstStart() throws IOException {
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

  /** Bug 101: the replaced log has a higher safety version than the new disk's mark. */
  @Test
  void distrustsTheLogOfAReplacedDiskBesideTheCurrentIdFile() throws IOException {
    for (int count = 0; count < 8; count++) {
      runReplica("host", "data");
    }
    runReplica("host", "replacement");
    try (Stream<Path> files = Files.list(root.resolve("host/var/data"))) {
      for (Path file :
          files.filter(path -> !path.getFileName().toString().startsWith("mark-")).toList()) {
        Files.copy(
            file,
            root.resolve("host/var/replacement").resolve(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }

    assertThat(runReplica("host", "replacement")).isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void migratesAMarkOfTheSecondReleaseUnlessItIsAheadOfTheLog() throws IOException {
    openMark("unmarked", "data").writeMark(new MarkStorage.Mark(7, 2));
    Files.createFile(root.resolve("unmarked/var/data/mark-id-7"));
    assertThat(migrateStore("unmarked")).get().asString().contains("old copy");

    openMark("unmarked", "data").writeMark(new MarkStorage.Mark(7, 1));
    assertThat(migrateStore("unmarked")).isEmpty();
    assertThat(runReplica("unmarked", "data")).isEqualTo(RecoveryMarker.NONE);
  }

  /** Bug 1. */
  @Test
  void distrustsABackupThatExcludesTheMarkAndItsIdFile() throws IOException {
    runReplica("host", "data");
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path :
          paths
              .filter(file -> file.getFileName().toString().matches("mark-.*|index-checkpoint"))
              .toList()) {
        Files.delete(path);
      }
    }

    assertThat(runReplica("host", "data")).isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 283. Release 0.1.0 had no mark, and the log of 0.2.0 did not name its mark. */
  @ParameterizedTest(name = "hasMark={0}")
  @ValueSource(booleans = {false, true})
  void distrustsALogThatNamesNoMark(boolean hasMark) throws IOException {
    if (hasMark) {
      openMark("unmarked", "data").writeMark(new MarkStorage.Mark(7, 1));
      Files.createFile(root.resolve("unmarked/var/data/mark-id-7"));
    }

    assertThat(runReplica("unmarked", "data")).isEqualTo(RecoveryMarker.BOTH);
  }

  /** Bug 2: the copy is from just before a crash, and the file gets its inode number again. */
  @ParameterizedTest(name = "hasCreationTimes={0}")
  @ValueSource(booleans = {true, false})
  void rejectsARecentMarkThatIsWrittenBackAfterACrash(boolean hasCreationTimes)
      throws IOException, InterruptedException {
    usesCreationTimes = hasCreationTimes;
    MarkFile file = openMark("host", "data");
    file.writeMark(new MarkStorage.Mark(7, 1));
    byte[] earlierContent = Files.readAllBytes(file.getPath());
    // File times advance with the kernel's tick.
    Thread.sleep(50);
    file.writeMark(new MarkStorage.Mark(7, 2));
    assertThat(openMark("host", "data").readMark()).isEqualTo(new MarkStorage.Mark(7, 2));

    ByteBuffer.wrap(earlierContent)
        .putLong(Long.BYTES, (long) Files.getAttribute(file.getPath(), "unix:ino"));
    Files.write(file.getPath(), earlierContent);

    assertThat(openMark("host", "data").readMark()).isEqualTo(MarkStorage.Mark.INVALID);
  }

  /** Bug 2: a power cut can undo the last rename, but not the sync of the draft. */
  @Test
  void readsACompleteDraftAndIgnoresATornOne() throws IOException {
    MarkFile file = openMark("host", "data");
    Path draft = Path.of(file.getPath() + ".draft");
    MarkStorage.Mark mark = new MarkStorage.Mark(7, 1);
    file.writeMark(mark);
    Files.createFile(draft);
    assertThat(openMark("host", "data").readMark()).isEqualTo(mark);

    Files.move(file.getPath(), draft, StandardCopyOption.REPLACE_EXISTING);
    Files.createFile(file.getPath());

    assertThat(openMark("host", "data").readMark()).isEqualTo(mark);
  }

  @Test
  void failsOnAMarkThatCannotBeReadInsteadOfAdoptingTheDirectory() throws IOException {
    Path mark = root.resolve("host/etc/mark-0-" + Hash.ZERO);
    Files.delete(mark);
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
    try (SegmentStore store =
        SegmentStore.open(new FileDisk(data), Hash.ZERO, 0, StoreOptions.DEFAULT)) {
      store.attachMark(openMark(host, dataName));
      store.appendRecoveryMarker(finalMarker);
      store.sync();
      return store.getRecoveredState().marker();
    }
  }

  private MarkFile openMark(String host, String dataName) throws IOException {
    ReplicaConfig config =
        new ReplicaConfig(
            0, root, root.resolve(host, "etc", "keys"), root.resolve(host, "var", dataName));
    return new MarkFile(config, Hash.ZERO, isWritable, usesCreationTimes);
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

  private Optional<String> migrateStore(String host) throws IOException {
    try (SegmentStore store =
        SegmentStore.open(
            new FileDisk(root.resolve(host, "var", "data")), Hash.ZERO, 0, StoreOptions.DEFAULT)) {
      return store.migrateMark(openMark(host, "data"));
    }
  }
}
