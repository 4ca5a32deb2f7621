package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Records which {@link FilePart}s have moved to the archive. The empty file {@code
 * NAME.archived-below-N} states that each part of {@code NAME} below N is there unless it is local.
 * A write to such a part first copies it back. Thread-safe.
 */
final class ArchivedParts {
  private static final String MARKER_INFIX = ".archived-below-";
  private static final Pattern MARKER =
      Pattern.compile("(.+)" + Pattern.quote(MARKER_INFIX) + "([0-9]{1,18})");

  /**
   * Appends, checks of sizes and reads of recent blocks use only this many parts, of which the last
   * may be empty.
   */
  static final int LOCAL_PART_COUNT = 3;

  private final Disk local;
  private final Map<String, Long> endNumbers = new ConcurrentHashMap<>();
  private final List<FilePart> openParts = new ArrayList<>();

  /** Backfill appends to an event file with a low number, which must not move after each append. */
  private final SequencedSet<FilePart> recentEventFiles = new LinkedHashSet<>();

  /** The part that is being archived, unless it has been opened for writing since. */
  private @Nullable FilePart unchangedPart;

  ArchivedParts(Disk local) {
    this.local = local;
  }

  /** Reads the markers among {@code names}, a listing of the data directory. */
  void readMarkers(List<String> names) {
    names.stream()
        .map(MARKER::matcher)
        .filter(Matcher::matches)
        .forEach(
            match -> endNumbers.merge(match.group(1), Long.parseLong(match.group(2)), Math::max));
  }

  boolean hasArchivedParts() {
    return !endNumbers.isEmpty();
  }

  boolean hasArchivedCopy(FilePart part) {
    return part.number() < endNumbers.getOrDefault(part.fileName(), 0L);
  }

  /**
   * Returns a local part that is old enough to move, or null. {@link #deleteLocalCopy} ends the
   * move.
   */
  @Nullable FilePart startMove() {
    Collection<List<FilePart>> files =
        FilePart.listParts(local).stream()
            .filter(
                part ->
                    !part.fileName().equals(SegmentTable.ENDS.fileName())
                        && !part.fileName().equals(SegmentTable.SECRETS.fileName()))
            .collect(Collectors.groupingBy(FilePart::fileName, TreeMap::new, Collectors.toList()))
            .values();
    synchronized (this) {
      unchangedPart =
          files.stream()
              .filter(parts -> parts.size() > LOCAL_PART_COUNT)
              .flatMap(
                  parts ->
                      parts.stream()
                          .sorted(Comparator.comparingLong(FilePart::number))
                          .limit(parts.size() - (long) LOCAL_PART_COUNT))
              .filter(part -> !openParts.contains(part) && !recentEventFiles.contains(part))
              .findFirst()
              .orElse(null);
      return unchangedPart;
    }
  }

  /**
   * Deletes a part of which the archive has a verified copy, unless it may have changed since
   * {@link #startMove}.
   */
  void deleteLocalCopy(FilePart part) {
    long previousEnd = endNumbers.getOrDefault(part.fileName(), 0L);
    if (part.number() >= previousEnd) {
      local.createEmptyFile(part.fileName() + MARKER_INFIX + (part.number() + 1));
      endNumbers.put(part.fileName(), part.number() + 1);
      local.deleteFile(part.fileName() + MARKER_INFIX + previousEnd);
    }
    synchronized (this) {
      if (part.equals(unchangedPart)) {
        local.deleteFile(part.getName());
      }
    }
  }

  /** Deletes the markers of the files whose archived parts all pass {@code isPruned}. */
  void deleteMarkers(Predicate<String> isPruned) {
    endNumbers.forEach(
        (fileName, endNumber) -> {
          if (isPruned.test(new FilePart(fileName, endNumber - 1).getName())) {
            local.deleteFile(fileName + MARKER_INFIX + endNumber);
            endNumbers.remove(fileName);
          }
        });
  }

  /** Opens {@code part} with {@code opener}, and keeps it local until it is closed. */
  DiskFile openPart(FilePart part, Supplier<DiskFile> opener) {
    synchronized (this) {
      openParts.add(part);
      if (part.fileName().equals(EventFile.FILE_NAME)) {
        recentEventFiles.addLast(part);
        if (recentEventFiles.size() > LOCAL_PART_COUNT) {
          recentEventFiles.removeFirst();
        }
      }
      if (part.equals(unchangedPart)) {
        unchangedPart = null;
      }
    }
    DiskFile file;
    try {
      file = opener.get();
    } catch (RuntimeException e) {
      onClosed(part);
      throw e;
    }
    return new DiskFile() {
      @Override
      public void write(long offset, List<Bytes> parts) {
        file.write(offset, parts);
      }

      @Override
      public void truncate(long size) {
        file.truncate(size);
      }

      @Override
      public void sync() {
        file.sync();
      }

      @Override
      public void close() {
        onClosed(part);
        file.close();
      }
    };
  }

  private synchronized void onClosed(FilePart part) {
    openParts.remove(part);
  }
}
