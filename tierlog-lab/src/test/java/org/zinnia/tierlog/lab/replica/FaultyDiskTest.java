package org.zinnia.tierlog.lab.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.zinnia.tierlog.lab.cluster.FaultEffect;
import org.zinnia.tierlog.lab.cluster.SyncedSizes;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.DiskFile;
import org.zinnia.tierlog.storage.FileDisk;

@Isolated
class FaultyDiskTest {
  private final Set<FaultEffect> effects = EnumSet.noneOf(FaultEffect.class);

  @TempDir Path dataDirectory;
  @TempDir Path recordDirectory;
  private SyncedSizes syncedSizes;
  private Disk disk;

  @BeforeEach
  void createDisk() {
    syncedSizes = new SyncedSizes(recordDirectory, dataDirectory);
    disk = new FaultyDisk(new FileDisk(dataDirectory), syncedSizes, effects::contains);
  }

  @Test
  void powerCutDiscardsExactlyTheUnsyncedWrites() throws IOException {
    Files.writeString(dataDirectory.resolve("untouched"), "kept");
    try (DiskFile file = disk.openFile("log")) {
      writeText(file, 0, "synced");
      file.sync();
      writeText(file, 6, "lost");
    }

    assertThat(syncedSizes.discardUnsyncedWrites()).isEqualTo(4);
    assertThat(dataDirectory.resolve("log")).hasContent("synced");
    assertThat(dataDirectory.resolve("untouched")).hasContent("kept");
  }

  @Test
  void powerCutDiscardsAnAppendToTheLastBlockOfASegment() throws IOException {
    try (DiskFile file = disk.openFile("00000000.log")) {
      writeText(file, 0, "synced");
      file.sync();
      writeText(file, 6, "lost");

      syncedSizes.discardUnsyncedWrites();

      assertThat(dataDirectory.resolve("00000000.log")).hasContent("synced");
    }
  }

  @Test
  void powerCutKeepsASyncedFileThatReplacedAShorterOne() throws IOException {
    for (String text : List.of("short", "much longer")) {
      try (DiskFile file = disk.openFile("draft")) {
        writeText(file, 0, text);
        file.sync();
      }
      disk.renameFile("draft", "snapshot");
    }

    assertThat(syncedSizes.discardUnsyncedWrites()).isZero();
    assertThat(dataDirectory.resolve("snapshot")).hasContent("much longer");
  }

  @Test
  void powerCutDiscardsWhatWasAppendedAfterATruncation() throws IOException {
    try (DiskFile file = disk.openFile("log")) {
      writeText(file, 0, "abcdef");
      file.sync();
      file.truncate(2);
      writeText(file, 2, "xyz");
    }

    syncedSizes.discardUnsyncedWrites();

    assertThat(dataDirectory.resolve("log")).hasContent("ab");
  }

  @Test
  void fullDiskFailsWritesUntilTheFaultEnds() {
    try (DiskFile file = disk.openFile("log")) {
      effects.add(FaultEffect.FULL_DISK);
      assertThatThrownBy(() -> writeText(file, 0, "refused"))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("No space left");
      effects.clear();
      writeText(file, 0, "ok");
    }

    assertThat(dataDirectory.resolve("log")).hasContent("ok");
  }

  private static void writeText(DiskFile file, long offset, String text) {
    file.write(offset, List.of(Bytes.encodeUtf8(text)));
  }
}
