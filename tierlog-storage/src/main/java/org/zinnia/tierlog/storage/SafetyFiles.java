package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * A copy of the records that a vote needs and that are queued in the log behind batches. Two files
 * alternate, so a torn write leaves the previous copy. See docs/internals/storage.md.
 *
 * <p>One thread at a time calls it.
 */
final class SafetyFiles {
  private static final List<String> FILE_NAMES = List.of("safety-0", "safety-1");

  private final Disk disk;
  private int nextFileIndex;

  /**
   * The content of a file.
   *
   * @param logPosition how far the log was durable. The copy applies only to a log of that length
   * @param blocks the uncommitted blocks at or above {@code logPosition}
   */
  record Content(long logPosition, SafetyState safety, List<QueuedBlock> blocks)
      implements Encodable {
    static Content decode(Decoder in) {
      return new Content(
          in.readLong(),
          SafetyState.decode(in),
          in.readList(Integer.MAX_VALUE, _ -> new QueuedBlock(in.readLong(), Proposal.decode(in))));
    }

    @Override
    public void encode(Encoder out) {
      out.writeLong(logPosition)
          .write(safety)
          .writeList(blocks, (_, block) -> out.writeLong(block.position()).write(block.proposal()));
    }
  }

  record QueuedBlock(long position, Proposal proposal) {}

  SafetyFiles(Disk disk) {
    this.disk = disk;
  }

  /** Opens the file for each write, so that a deleted one is created again. */
  void writeContent(Content content) {
    String name = FILE_NAMES.get(nextFileIndex);
    boolean isNew = !disk.hasFile(name);
    try (DiskFile file = disk.openFile(name)) {
      file.write(0, Frame.encode(0, _ -> {}, List.of(content.toBytes())));
      file.sync();
    }
    if (isNew) {
      disk.syncDirectory();
    }
    nextFileIndex = 1 - nextFileIndex;
  }

  /**
   * Returns the records that are missing from a log that ends at {@code endPosition} with the state
   * {@code logged}.
   */
  List<LogRecord> readMissingRecords(long endPosition, SafetyState logged) {
    List<LogRecord> records = new ArrayList<>();
    FILE_NAMES.stream()
        .flatMap(name -> readContent(name).stream())
        .filter(content -> content.logPosition() <= endPosition)
        .filter(content -> content.safety().version() > logged.version())
        .filter(content -> content.safety().differsOnlyInVotes(logged))
        .max(Comparator.comparingLong(content -> content.safety().version()))
        .ifPresent(
            content -> {
              content.blocks().stream()
                  .filter(block -> block.position() >= endPosition)
                  .forEach(block -> records.add(new LogRecord.BlockEntry(block.proposal())));
              records.add(new LogRecord.SafetyEntry(content.safety()));
            });
    return records;
  }

  void deleteFiles() {
    if (FILE_NAMES.stream().anyMatch(disk::hasFile)) {
      FILE_NAMES.forEach(disk::deleteFile);
      disk.syncDirectory();
    }
  }

  private Optional<Content> readContent(String name) {
    return Optional.ofNullable(Frame.readHeader(disk, name, 0, 0, 0))
        .map(frame -> frame.readPayload(disk, name, 0))
        .map(payload -> Decoder.decodeAll(payload, Content::decode));
  }
}
