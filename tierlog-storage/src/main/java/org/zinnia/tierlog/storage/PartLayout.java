package org.zinnia.tierlog.storage;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * How a directory divides its {@link PartitionedFile}s. The size of a part follows that of a
 * segment until one is half full. The name of an empty file then fixes it.
 *
 * @param unsplitNames the files that an earlier release has written beyond their first part
 */
record PartLayout(int partBytes, Set<String> unsplitNames) {
  private static final String MARKER_PREFIX = "part-bytes-";
  private static final int PARTS_PER_SEGMENT = 16;

  /** A multiple of the size of every index entry. */
  private static final int UNIT_BYTES = 4032;

  /** Reads the layout of {@code disk}, or else derives one from {@code segmentBytes}. */
  static PartLayout read(Disk disk, int segmentBytes) {
    int partBytes =
        disk.listFiles().stream()
            .filter(name -> name.matches(MARKER_PREFIX + "[1-9][0-9]{3,8}"))
            .mapToInt(name -> Integer.parseInt(name.substring(MARKER_PREFIX.length())))
            .findFirst()
            .orElse(Math.ceilDiv(segmentBytes, PARTS_PER_SEGMENT * UNIT_BYTES) * UNIT_BYTES);
    return new PartLayout(
        partBytes,
        FilePart.listParts(disk).stream()
            .filter(part -> part.number() == 0 && disk.getSize(part.getName()) > partBytes)
            .map(FilePart::getName)
            .collect(Collectors.toCollection(ConcurrentHashMap::newKeySet)));
  }

  void writeMarker(Disk disk) {
    if (!disk.hasFile(MARKER_PREFIX + partBytes)) {
      disk.createEmptyFile(MARKER_PREFIX + partBytes);
    }
  }
}
