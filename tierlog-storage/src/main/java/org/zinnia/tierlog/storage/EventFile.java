package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/**
 * A file of event groups. A group has the events between two certified states, by member.
 *
 * <pre>
 * file:    {@value #MAX_GROUPS} times the offset of a group (8), or 0 | groups
 * group:   directory frame | for each member with events: hash frame | batch frames
 * directory, for each member: number of its first batch (8) | offset of its hash frame (8), or 0
 * hashes:  accumulator before the first batch | list of leaf hash (32) and encoded size (4)
 * </pre>
 *
 * @param part for a file of execution, numbered by the last height that its first group covers
 */
record EventFile(Disk disk, FilePart part) {
  /** The files are {@link FilePart}s, numbered by their heights. */
  static final String FILE_NAME = "events";

  static final String NAME_PREFIX = FILE_NAME + "-";
  static final int MAX_GROUPS = 256;

  /** A file gets no further group once it has this size. */
  static final long TARGET_BYTES = 64 << 20;

  static final int FIRST_GROUP_OFFSET = MAX_GROUPS * Long.BYTES;
  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  /**
   * Bounds a damaged offset. The file's own size is not read, since on S3 that costs a request and
   * evicts the cached pages.
   */
  private static final long MAX_FILE_BYTES = 1L << 40;

  /** One member's entry in a group's directory. */
  record Entry(long firstBatch, long offset) {}

  /** One member's batches in a group: their hashes, and the offsets of their frames. */
  record Section(
      EventFile file, MerkleAccumulator previous, List<Hash> hashes, List<Long> offsets) {
    boolean containsBatch(long number) {
      return number >= previous.leafCount() && number < previous.leafCount() + hashes.size();
    }

    /** Returns null if the batch is damaged. */
    @Nullable FeedBatch findBatch(long number) {
      Bytes payload = file.findFrame(offsets.get((int) (number - previous.leafCount())));
      return payload == null ? null : Decoder.decodeAll(payload, FeedBatch::decode);
    }
  }

  EventFile(Disk disk, long height) {
    this(disk, new FilePart(FILE_NAME, height));
  }

  String getName() {
    return part.getName();
  }

  /** A write would create a deleted file again, which hides its loss from the checks. */
  boolean isShorterThan(long byteCount) {
    return disk.getSize(getName()) < byteCount;
  }

  /** Writes a group at {@code offset}, and returns the offset that follows it. */
  long writeGroup(
      int groupIndex,
      long offset,
      List<FeedLeaf> leaves,
      int memberCount,
      IntToLongFunction feedSizes) {
    Map<Integer, List<FeedLeaf>> leavesByMember =
        leaves.stream().collect(Collectors.groupingBy(leaf -> leaf.batch().member()));
    Encoder directory = new Encoder(memberCount * ENTRY_BYTES);
    List<Bytes> parts = new ArrayList<>();
    long endOffset = offset + Frame.getHeaderBytes(0) + (long) memberCount * ENTRY_BYTES;
    for (int member = 0; member < memberCount; member++) {
      List<FeedLeaf> own = leavesByMember.get(member);
      if (own == null) {
        directory.writeLong(feedSizes.applyAsLong(member)).writeLong(0);
        continue;
      }
      directory.writeLong(own.getFirst().previous().leafCount()).writeLong(endOffset);
      Encoder hashes =
          new Encoder()
              .write(own.getFirst().previous())
              .writeList(
                  own,
                  (out, leaf) ->
                      out.write(leaf.hash())
                          .writeInt(
                              FeedBatch.HEADER_BYTES + leaf.batch().encodedEvents().getLength()));
      endOffset = addFrame(parts, endOffset, List.of(hashes.toBytes()));
      for (FeedLeaf leaf : own) {

        endOffset = addFrame(parts, endOffset, List.of(leaf.batch().toBytes()));
      }
    }
    parts.addAll(0, Frame.encode(offset, _ -> {}, List.of(directory.toBytes())));
    try (DiskFile file = disk.openFile(getName())) {
      if (groupIndex == 0) {
        file.write(0, List.of(Bytes.wrap(new byte[FIRST_GROUP_OFFSET])));
      }
      file.write(offset, parts);
      file.write(
          (long) groupIndex * Long.BYTES,
          List.of(new Encoder(Long.BYTES).writeLong(offset).toBytes()));
    }
    return endOffset;
  }

  void sync() {
    try (DiskFile file = disk.openFile(getName())) {
      file.sync();
    }
  }

  private static long addFrame(List<Bytes> parts, long offset, List<Bytes> payload) {
    List<Bytes> frame = Frame.encode(offset, _ -> {}, payload);
    parts.addAll(frame);
    return offset + Frame.countBytes(frame);
  }

  /** Returns null if the group is missing or damaged. */
  @Nullable Entry findEntry(int groupIndex, int member) {
    Bytes directory = findDirectory(groupIndex);
    return directory == null ? null : parseEntry(directory, member);
  }

  /** Returns each member's entry, or none if the group is missing or damaged. */
  List<Entry> listEntries(int groupIndex) {
    Bytes directory = findDirectory(groupIndex);
    return directory == null
        ? List.of()
        : IntStream.range(0, directory.getLength() / ENTRY_BYTES)
            .mapToObj(member -> parseEntry(directory, member))
            .toList();
  }

  private @Nullable Bytes findDirectory(int groupIndex) {
    Bytes slot = disk.read(getName(), (long) groupIndex * Long.BYTES, Long.BYTES);
    return slot.getLength() == Long.BYTES ? findFrame(new Decoder(slot).readLong()) : null;
  }

  private static Entry parseEntry(Bytes directory, int member) {

    if (member >= directory.getLength() / ENTRY_BYTES) {
      return new Entry(0, 0);
    }
    Decoder entry = new Decoder(directory.slice(member * ENTRY_BYTES, ENTRY_BYTES));
    return new Entry(entry.readLong(), entry.readLong());
  }

  /** Returns null if the entry has no batches, or their hashes are damaged. */
  @Nullable Section findSection(Entry entry) {
    Bytes payload = findFrame(entry.offset());
    if (payload == null) {
      return null;
    }
    Decoder in = new Decoder(payload);
    Section section =
        new Section(this, MerkleAccumulator.decode(in), new ArrayList<>(), new ArrayList<>());
    long offset = entry.offset() + Frame.getHeaderBytes(0) + payload.getLength();
    for (int count = in.readInt(); count > 0; count--) {
      section.hashes().add(Hash.decode(in));
      section.offsets().add(offset);
      offset += Frame.getHeaderBytes(0) + (long) in.readInt();
    }
    return section;
  }

  private @Nullable Bytes findFrame(long offset) {
    Frame frame =
        offset < FIRST_GROUP_OFFSET || offset >= MAX_FILE_BYTES
            ? null
            : Frame.readHeader(disk, getName(), offset, offset, 0);
    return frame == null ? null : frame.readPayload(disk, getName(), offset);
  }
}
