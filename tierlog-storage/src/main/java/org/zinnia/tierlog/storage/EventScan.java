package org.zinnia.tierlog.storage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.state.FeedBatch;

/** One pass over the event files, which finds the batches that a {@link FeedReader} can read. */
final class EventScan {
  private final Disk disk;
  private final EventCopies copies;
  private final List<EventCopies.Group> copyGroups;
  private final long[] heights;
  private final EventCoverage.BatchSet found = new EventCoverage.BatchSet();

  /**
   * By member: where the files that have been read start. They supersede the rest of earlier ones.
   */
  private final Map<Integer, Long> endBatches = new HashMap<>();

  private final Set<FilePart> absentParts = new HashSet<>();
  private int stepCount;

  EventScan(Disk disk, long[] heights, EventCopies copies) {
    this.disk = disk;
    this.heights = heights;
    this.copies = copies;
    this.copyGroups = copies.listGroups();
  }

  boolean isComplete() {
    return stepCount == heights.length + copyGroups.size();
  }

  Set<FilePart> getAbsentParts() {
    return absentParts;
  }

  EventCoverage.BatchSet getFoundBatches() {
    return found;
  }

  /**
   * Reads a file of execution, newest first, or a group of copies, and returns the size of its
   * batches. After an exception the next call repeats the step.
   */
  long runStep() {
    long byteCount;
    FilePart part;
    if (stepCount < heights.length) {
      part = new FilePart(EventFile.FILE_NAME, heights[heights.length - 1 - stepCount]);
      byteCount = scanFile(new EventFile(disk, part));
    } else {
      EventCopies.Group group = copyGroups.get(stepCount - heights.length);
      byteCount = scanSection(group.member(), copies.findSection(group), Long.MAX_VALUE);
      part = new FilePart(EventCopies.FILE_NAME, group.fileNumber());
    }
    if (byteCount == 0 && !disk.hasFile(part.getName())) {
      absentParts.add(part);
    }
    stepCount++;
    return byteCount;
  }

  private long scanFile(EventFile file) {
    List<EventFile.Entry> firstEntries = file.listEntries(0);
    long byteCount = 0;
    // A reader finds a file by its first group.
    for (int index = 0; index < EventFile.MAX_GROUPS && !firstEntries.isEmpty(); index++) {
      List<EventFile.Entry> entries = file.listEntries(index);
      for (int member = 0; member < entries.size(); member++) {
        byteCount +=
            scanSection(
                member,
                file.findSection(entries.get(member)),
                endBatches.getOrDefault(member, Long.MAX_VALUE));
      }
    }
    for (int member = 0; member < firstEntries.size(); member++) {
      endBatches.merge(member, firstEntries.get(member).firstBatch(), Math::min);
    }
    return byteCount;
  }

  private long scanSection(int member, EventFile.@Nullable Section section, long endBatch) {
    if (section == null) {
      return 0;
    }
    long byteCount = 0;
    for (long number = section.previous().leafCount();
        number < endBatch && section.containsBatch(number);
        number++) {
      FeedBatch batch = section.findBatch(number);
      if (batch != null) {
        found.addBatch(member, number);
        byteCount += FeedBatch.HEADER_BYTES + batch.encodedEvents().getLength();
      }
    }
    return byteCount;
  }
}
