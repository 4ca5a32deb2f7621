package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

class DirectFileTest {
  private static final int RING_BYTES = 64 << 10;

  private final RandomGenerator random = new SplittableRandom(3);

  @TempDir private Path directory;

  @Test
  void readsWhatWasAppendedAcrossReusedChunksFilesAndReopenings() throws IOException {
    Disk disk = new FileDisk(directory, RING_BYTES);
    Map<String, Encoder> contents = new HashMap<>();
    for (int opening = 0; opening < 12; opening++) {
      String name = Positions.getFileName((opening / 3L) << 32);
      Encoder content = contents.computeIfAbsent(name, _ -> new Encoder());
      try (DiskFile file = disk.openFile(name, Disk.Access.APPEND)) {
        for (int write = 0; write < 30; write++) {
          List<Bytes> parts = List.of(createBytes(), createBytes());
          file.write(content.getLength(), parts);
          parts.forEach(content::writeFixedBytes);
          contents.forEach((other, expected) -> checkRandomRange(disk, other, expected.toBytes()));
        }
      }
      assertThat(Bytes.wrap(Files.readAllBytes(directory.resolve(name))))
          .isEqualTo(content.toBytes());
    }
  }

  @Test
  void leavesOnlyZerosAfterTheEndOfAnOpenFile() throws IOException {
    String name = Positions.getFileName(0);
    byte[] ones = new byte[3 * RING_BYTES + 5];
    Arrays.fill(ones, (byte) 1);
    try (DiskFile file = new FileDisk(directory, RING_BYTES).openFile(name, Disk.Access.APPEND)) {
      file.write(0, List.of(Bytes.wrap(ones)));

      byte[] stored = Files.readAllBytes(directory.resolve(name));

      assertThat(stored.length - ones.length).isBetween(0, AppendRing.BLOCK_BYTES - 1);
      assertThat(stored).isEqualTo(Arrays.copyOf(ones, stored.length));
    }
  }

  /** Bug 29. With a small ring, each append takes many system calls. */
  @Test
  void aTruncationDuringAnAppendFailsThatAppendOrTheNextSync() throws Exception {
    byte[] ones = new byte[16 * RING_BYTES];
    Arrays.fill(ones, (byte) 1);
    for (long trial = 0; trial < 10; trial++) {
      String name = Positions.getFileName(trial << 32);
      try (DiskFile file = new FileDisk(directory, RING_BYTES).openFile(name, Disk.Access.APPEND);
          FileChannel other = FileChannel.open(directory.resolve(name), StandardOpenOption.WRITE)) {
        FutureTask<FileChannel> truncation =
            new FutureTask<>(
                () -> {
                  while (other.size() < RING_BYTES) {
                    Thread.onSpinWait();
                  }
                  return other.truncate(100);
                });
        Thread.ofPlatform().daemon().start(truncation);

        assertThatThrownBy(
                () -> {
                  file.write(0, List.of(Bytes.wrap(ones)));
                  truncation.get();
                  file.sync();
                })
            .isInstanceOf(DamagedStoreException.class);
      }
    }
  }

  private Bytes createBytes() {
    byte[] array =
        new byte
            [random.nextInt(4) == 0
                ? AppendRing.BLOCK_BYTES * random.nextInt(24)
                : random.nextInt(5000)];
    random.nextBytes(array);
    return Bytes.wrap(array);
  }

  /** Draws from twice the ring's size before the end, so that some ranges are only in the file. */
  private void checkRandomRange(Disk disk, String name, Bytes expected) {
    int offset = Math.max(0, expected.getLength() - random.nextInt(2 * RING_BYTES));
    int length = random.nextInt(expected.getLength() - offset + 1);
    assertThat(disk.read(name, offset, length)).isEqualTo(expected.slice(offset, length));
  }
}
