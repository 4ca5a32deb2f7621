package org.zinnia.tierlog.storage;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
  private final EventCatalog catalog;
  private final Set<EventFile> unsyncedFiles = new LinkedHashSet<>();

  EventFiles(Disk disk) {
    this.disk = disk;
    this.catalog = new EventCatalog(disk);
  }

  @Override
  public EventStore.Writer openWriter(long height) {
    return new Appender(height);
  }

  @Override
  public EventStore.Reader openReader(int member, MerkleAccumulator feed) {
    return new FeedReader(disk, catalog.getHeights(), member, feed);
  }

  @Override
  public synchronized void pruneBelow(long height) {
    long[] lower = catalog.listHeights(0, height - 1);
    deleteFiles(Arrays.copyOf(lower, Math.max(0, lower.length - 1)));
  }

  /**
   * Returns the first file that {@link #pruneBelow} has kept for {@code height}. Backfill may add
   * files from that height on.
   */
  synchronized FilePart getFirstPart(long height) {
    return new FilePart(
        EventFile.FILE_NAME, Arrays.stream(catalog.getHeights()).reduce(height, Math::min));
  }

  synchronized void sync() {
    for (EventFile unsynced : unsyncedFiles) {
      try (DiskFile file = disk.openFile(unsynced.getName())) {
        file.sync();
      }
    }
    catalog.sync();
    if (!unsyncedFiles.isEmpty()) {
      disk.syncDirectory();
    }
    unsyncedFiles.clear();
  }

  private void deleteFiles(long[] heights) {
    catalog.removeHeights(heights);
    for (long height : heights) {
      EventFile file = new EventFile(disk, height);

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
        deleteFiles(catalog.listHeights(lastHeight, height));
        lastHeight = height;
        if (leaves.isEmpty()) {
          return;
        }
        if (file == null
            || groupCount == EventFile.MAX_GROUPS
            || byteCount >= TARGET_FILE_BYTES
            || !catalog.containsHeight(file.height())) {
          file = new EventFile(disk, height);
          groupCount = 0;
          byteCount = EventFile.FIRST_GROUP_OFFSET;
        }
        byteCount = file.writeGroup(groupCount++, byteCount, leaves, memberCount, feedSizes);
        catalog.addHeight(file.height());
        unsyncedFiles.add(file);
      }
    }
  }
}
