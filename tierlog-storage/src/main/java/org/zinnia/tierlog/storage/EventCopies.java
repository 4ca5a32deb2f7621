package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.protocol.state.FeedProof;

/**
 * The event batches that have been restored from peers or by repeated execution. They fill holes in
 * single feeds, in any order, so a catalog locates them. Each group of their {@link EventFile}s has
 * consecutive batches of one member. Any thread reads; the owner serialises changes.
 */
final class EventCopies {
  static final String FILE_NAME = "event-copies";
  private static final String CATALOG_NAME = "event-copy-catalog";
  private static final int CONTENT_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;
  private static final int ENTRY_BYTES = CONTENT_BYTES + Checksums.BYTES;
  private static final int MAX_GROUP_BATCHES = FeedProof.MAX_BATCHES;

  /** An entry of the catalog. {@code endIndex} is that of the group's last batch. */
  record Group(
      int member, long firstBatch, int batchCount, long endIndex, long fileNumber, int groupIndex) {
    static Group decode(Decoder in) {
      return new Group(
          in.readInt(), in.readLong(), in.readInt(), in.readLong(), in.readLong(), in.readInt());
    }

    Bytes toBytes() {
      return Checksums.appendChecksum(
          0,
          new Encoder(ENTRY_BYTES)
              .writeInt(member)
              .writeLong(firstBatch)
              .writeInt(batchCount)
              .writeLong(endIndex)
              .writeLong(fileNumber)
              .writeInt(groupIndex));
    }
  }

  private final Disk disk;
  private final NavigableSet<Group> groups =
      new ConcurrentSkipListSet<>(
          Comparator.comparingInt(Group::member)
              .thenComparingLong(Group::firstBatch)
              .thenComparingLong(Group::fileNumber)
              .thenComparingInt(Group::groupIndex));
  private final NavigableSet<Long> fileNumbers = new ConcurrentSkipListSet<>();
  private long lastFileNumber;

  /** Each opening starts a new file, so none is repaired after a crash. */
  private int groupCount = EventFile.MAX_GROUPS;

  private long byteCount;

  EventCopies(Disk disk) {
    this.disk = disk;
    Bytes entries = disk.read(CATALOG_NAME, 0, (int) disk.getSize(CATALOG_NAME));
    for (int offset = 0; offset + ENTRY_BYTES <= entries.getLength(); offset += ENTRY_BYTES) {
      Decoder in = Checksums.verifyChecksum(0, entries.slice(offset, ENTRY_BYTES), CONTENT_BYTES);
      if (in != null) {
        addGroup(Group.decode(in));
      }
    }
    lastFileNumber =
        Stream.concat(
                fileNumbers.stream(),
                FilePart.listParts(disk).stream()
                    .filter(part -> part.fileName().equals(FILE_NAME))
                    .map(FilePart::number))
            .reduce(0L, Math::max);
  }

  private void addGroup(Group group) {
    groups.add(group);
    fileNumbers.add(group.fileNumber());
  }

  List<Group> listGroups() {
    return List.copyOf(groups);
  }

  Stream<FilePart> streamParts() {
    return fileNumbers.stream().map(number -> new FilePart(FILE_NAME, number));
  }

  /** Returns the first file that is in use, or the next one. */
  FilePart getFirstPart() {
    return streamParts().findFirst().orElse(new FilePart(FILE_NAME, lastFileNumber + 1));
  }

  /** Returns the groups that contain a batch. */
  Stream<Group> streamGroups(int member, long number) {
    return groups
        .subSet(
            new Group(member, number - MAX_GROUP_BATCHES, 0, 0, 0, 0),
            new Group(member, number + 1, 0, 0, 0, 0))
        .stream()
        .filter(group -> number < group.firstBatch() + group.batchCount());
  }

  /** Returns null if the group is missing or damaged, or if its file is of another catalog. */
  EventFile.@Nullable Section findSection(Group group) {
    EventFile file = getFile(group.fileNumber());
    EventFile.Entry entry = file.findEntry(group.groupIndex(), group.member());
    EventFile.Section section = entry == null ? null : file.findSection(entry);
    return section != null
            && section.previous().leafCount() == group.firstBatch()
            && section.hashes().size() == group.batchCount()
        ? section
        : null;
  }

  /**
   * Stores {@code leaves}, which are ordered by member and number. The caller syncs the directory.
   */
  void writeLeaves(List<FeedLeaf> leaves) {
    List<Group> written = new ArrayList<>();
    for (int start = 0, end = 1; start < leaves.size(); end++) {
      if (end == leaves.size()
          || end - start == MAX_GROUP_BATCHES
          || !isSuccessor(leaves.get(end), leaves.get(end - 1))) {
        written.add(writeGroup(leaves.subList(start, end)));
        start = end;
      }
    }
    written.stream().map(Group::fileNumber).distinct().forEach(number -> getFile(number).sync());
    appendEntries(CATALOG_NAME, written);
    written.forEach(this::addGroup);
  }

  private static boolean isSuccessor(FeedLeaf leaf, FeedLeaf previous) {
    return leaf.batch().member() == previous.batch().member()
        && leaf.previous().leafCount() == previous.previous().leafCount() + 1;
  }

  /** Returns whether the file that takes further groups has lost bytes, or has been deleted. */
  boolean isOpenFileTruncated() {
    return groupCount < EventFile.MAX_GROUPS && getFile(lastFileNumber).isShorterThan(byteCount);
  }

  private Group writeGroup(List<FeedLeaf> leaves) {
    if (groupCount == EventFile.MAX_GROUPS
        || byteCount >= EventFile.TARGET_BYTES
        || isOpenFileTruncated()) {
      lastFileNumber++;
      groupCount = 0;
      byteCount = EventFile.FIRST_GROUP_OFFSET;
    }
    int member = leaves.getFirst().batch().member();
    byteCount =
        getFile(lastFileNumber).writeGroup(groupCount, byteCount, leaves, member + 1, _ -> 0);
    return new Group(
        member,
        leaves.getFirst().previous().leafCount(),
        leaves.size(),
        leaves.getLast().batch().endIndex(),
        lastFileNumber,
        groupCount++);
  }

  /** Deletes the files whose groups all pass {@code isUnused}. The caller syncs the directory. */
  void deleteFiles(Predicate<Group> isUnused) {
    Set<Long> unused = new TreeSet<>(fileNumbers);
    groups.stream().filter(isUnused.negate()).map(Group::fileNumber).forEach(unused::remove);
    if (unused.isEmpty()) {
      return;
    }
    groups.removeIf(group -> unused.contains(group.fileNumber()));
    fileNumbers.removeAll(unused);
    String draftName = CATALOG_NAME + ".draft";
    disk.deleteFile(draftName);
    appendEntries(draftName, listGroups());
    disk.renameFile(draftName, CATALOG_NAME);
    unused.forEach(number -> disk.deleteFile(getFile(number).getName()));
    groupCount = EventFile.MAX_GROUPS;
  }

  private void appendEntries(String name, List<Group> entries) {
    long offset = disk.getSize(name) / ENTRY_BYTES * ENTRY_BYTES;
    try (DiskFile file = disk.openFile(name)) {
      file.write(offset, entries.stream().map(Group::toBytes).toList());
      file.sync();
    }
  }

  private EventFile getFile(long number) {
    return new EventFile(disk, new FilePart(FILE_NAME, number));
  }
}
