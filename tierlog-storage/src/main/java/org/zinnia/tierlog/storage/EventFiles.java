package org.zinnia.tierlog.storage;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/**
 * The events of all spans, as {@link EventFile}s. Each run of execution starts a new file, so none
 * is repaired or truncated: whatever follows the stored snapshot in an earlier one is written
 * again.
 */
final class EventFiles implements EventStore {
  /** A file gets no further group once it has this size. */
  private static final long TARGET_FILE_BYTES = 64 << 20;

  private final Disk disk;
  private final NavigableSet<Long> fileHeights = new ConcurrentSkipListSet<>();
  private final Set<EventFile> unsyncedFiles = new LinkedHashSet<>();

  EventFiles(Disk disk) {
    this.disk = disk;
    disk.listFiles().stream()
        .filter(name -> name.matches(EventFile.NAME_PREFIX + "[1-9][0-9]{0,17}"))
        .forEach(
            name -> fileHeights.add(Long.valueOf(name.substring(EventFile.NAME_PREFIX.length()))));
  }

  @Override
  public EventStore.Writer openWriter(long height) {
    return new Appender(height);
  }

  @Override
  public EventStore.Reader openReader(int member, MerkleAccumulator feed) {
    return new FeedReader(
        fileHeights.stream().map(height -> new EventFile(disk, height)).toList(), member, feed);
  }

  @Override
  public synchronized void pruneBelow(long height) {
    Long firstKept = fileHeights.lower(height);
    if (firstKept != null) {
      deleteFiles(fileHeights.headSet(firstKept));
    }
  }

  synchronized void sync() {
    for (EventFile unsynced : unsyncedFiles) {
      try (DiskFile file = disk.openFile(unsynced.getName())) {
        file.sync();
      }
    }
    if (!unsyncedFiles.isEmpty()) {
      disk.syncDirectory();
    }
    unsyncedFiles.clear();
  }

  private void deleteFiles(Set<Long> heights) {
    for (long height : List.copyOf(heights)) {
      EventFile file = new EventFile(disk, height);
      fileHeights.remove(height);
      unsyncedFiles.remove(file);
      disk.deleteFile(file.getName());
    }
  }

  private final class Appender implements EventStore.Writer {
    private long lastHeight;
    private @Nullable EventFile file;
    private int groupCount;
    private long byteCount;

    Appender(long height) {
      lastHeight = height;
    }

    @Override
    public void appendEvents(
        long height, List<FeedLeaf> leaves, int memberCount, IntToLongFunction feedSizes) {
      synchronized (EventFiles.this) {
        deleteFiles(fileHeights.subSet(lastHeight, false, height, true));
        lastHeight = height;
        if (leaves.isEmpty()) {
          return;
        }
        if (file == null
            || groupCount == EventFile.MAX_GROUPS
            || byteCount >= TARGET_FILE_BYTES
            || !fileHeights.contains(file.height())) {
          file = new EventFile(disk, height);
          groupCount = 0;
          byteCount = EventFile.FIRST_GROUP_OFFSET;
        }
        byteCount = file.writeGroup(groupCount++, byteCount, leaves, memberCount, feedSizes);
        fileHeights.add(file.height());
        unsyncedFiles.add(file);
      }
    }
  }
}
