package org.zinnia.tierlog.storage;

import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The heights of the {@link EventFile}s, which it stores because the archive is too slow to list.
 * Any thread reads; the owner serialises changes.
 */
final class EventCatalog {
  private static final String FILE_NAME = "event-catalog";
  private static final int ENTRY_BYTES = Long.BYTES + Checksums.BYTES;

  private final Disk disk;
  private final Set<Long> unwrittenHeights = new TreeSet<>();

  /** In ascending order. A change replaces the array. */
  private volatile long[] heights;

  EventCatalog(Disk disk) {
    this.disk = disk;
    Bytes entries = disk.read(FILE_NAME, 0, (int) disk.getSize(FILE_NAME));
    heights =
        IntStream.range(0, entries.getLength() / ENTRY_BYTES)
            .mapToObj(
                index ->
                    Checksums.verifyChecksum(
                        0, entries.slice(index * ENTRY_BYTES, ENTRY_BYTES), Long.BYTES))
            .flatMap(Stream::ofNullable)
            .mapToLong(Decoder::readLong)
            .sorted()
            .toArray();
    FilePart.listParts(disk).stream()
        .filter(part -> part.fileName().equals(EventFile.FILE_NAME) && part.number() > 0)
        .forEach(part -> addHeight(part.number()));
  }

  /** Returns the heights in ascending order. The caller must not change them. */
  long[] getHeights() {
    return heights;
  }

  boolean containsHeight(long height) {
    return Arrays.binarySearch(heights, height) >= 0;
  }

  /** Returns the heights above {@code baseHeight}, up to and including {@code endHeight}. */
  long[] listHeights(long baseHeight, long endHeight) {
    return Arrays.copyOfRange(
        heights, countHeightsUpTo(baseHeight), countHeightsUpTo(Math.max(baseHeight, endHeight)));
  }

  private int countHeightsUpTo(long height) {
    return Math.abs(Arrays.binarySearch(heights, height) + 1);
  }

  void addHeight(long height) {
    if (!containsHeight(height)) {
      heights = LongStream.concat(Arrays.stream(heights), LongStream.of(height)).sorted().toArray();
      unwrittenHeights.add(height);
    }
  }

  /** Removes a result of {@link #listHeights}. The caller syncs the directory. */
  void removeHeights(long[] removed) {
    if (removed.length > 0) {
      heights =
          Arrays.stream(heights)
              .filter(height -> Arrays.binarySearch(removed, height) < 0)
              .toArray();
      String draftName = FILE_NAME + ".draft";
      disk.deleteFile(draftName);
      appendEntries(draftName, Arrays.stream(heights));
      disk.renameFile(draftName, FILE_NAME);
    }
  }

  /** The caller syncs the directory. */
  void sync() {
    if (!unwrittenHeights.isEmpty()) {
      appendEntries(FILE_NAME, unwrittenHeights.stream().mapToLong(Long::longValue));
    }
  }

  private void appendEntries(String name, LongStream added) {
    long offset = disk.getSize(name) / ENTRY_BYTES * ENTRY_BYTES;
    try (DiskFile file = disk.openFile(name)) {
      file.write(
          offset,
          added
              .mapToObj(
                  height -> Checksums.appendChecksum(0, new Encoder(ENTRY_BYTES).writeLong(height)))
              .toList());
      file.sync();
    }
    unwrittenHeights.clear();
  }
}
