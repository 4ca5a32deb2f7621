package org.zinnia.tierlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.DiskFile;

class MemoryDiskTest {
  @Test
  void powerLossKeepsSyncedBytesAndAnySubsetOfTheOthers() {
    Set<String> contents =
        collectOutcomes(
            disk -> {
              DiskFile file = disk.openFile("a");
              file.write(0, List.of(Bytes.encodeUtf8("S")));
              file.sync();
              disk.syncDirectory();
              file.write(1, List.of(Bytes.encodeUtf8("ab")));
              file.write(3, List.of(Bytes.encodeUtf8("c")));
            },
            disk -> new String(disk.read("a", 0, 9).toArray(), StandardCharsets.UTF_8));

    assertThat(contents)
        .containsExactlyInAnyOrder("S", "Sa", "S\0b", "Sab", "Sabc", "S\0\0c", "Sa\0c", "S\0bc");
  }

  @Test
  void powerLossMayUndoAnUnsyncedTruncation() {
    Set<Long> sizes =
        collectOutcomes(
            disk -> {
              DiskFile file = disk.openFile("a");
              file.write(0, List.of(Bytes.encodeUtf8("abc")));
              file.sync();
              disk.syncDirectory();
              file.truncate(1);
            },
            disk -> disk.getSize("a"));

    assertThat(sizes).containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  void powerLossMayUndoUnsyncedCreationsAndRenames() {
    Set<List<String>> listings =
        collectOutcomes(
            disk -> {
              disk.openFile("a").sync();
              disk.renameFile("a", "b");
            },
            MemoryDisk::listFiles);

    assertThat(listings).containsExactlyInAnyOrder(List.of(), List.of("a"), List.of("b"));
  }

  @Test
  void copyIsUnaffectedByLaterChanges() {
    MemoryDisk disk = new MemoryDisk();
    disk.openFile("a").write(0, List.of(Bytes.parseHex("010203")));
    MemoryDisk copy = disk.copy();

    disk.flipByte("a", 1);

    assertThat(disk.read("a", 0, 3)).isEqualTo(Bytes.parseHex("01fd03"));
    assertThat(copy.read("a", 0, 3)).isEqualTo(Bytes.parseHex("010203"));
  }

  @Test
  void crashReleasesTheLockAndInvalidatesOpenFiles() {
    MemoryDisk disk = new MemoryDisk();
    Disk.Lock staleLock = disk.acquireLock();
    DiskFile file = disk.openFile("a");

    disk.killProcess();
    disk.acquireLock();
    staleLock.close();

    assertThatThrownBy(file::sync).hasMessageContaining("before a crash");
    assertThatThrownBy(disk::acquireLock).hasMessageContaining("already locked");
  }

  private static <T> Set<T> collectOutcomes(
      Consumer<MemoryDisk> changes, Function<MemoryDisk, T> observe) {
    RandomGenerator random = new SplittableRandom(1);
    return Stream.generate(MemoryDisk::new)
        .limit(2000)
        .map(
            disk -> {
              changes.accept(disk);
              disk.cutPower(random);
              return observe.apply(disk);
            })
        .collect(Collectors.toSet());
  }
}
