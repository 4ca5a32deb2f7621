package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The outcomes of executing one span, and the snapshot of that execution. Outcomes are synced only
 * with a snapshot, and opening cuts them back to it, since execution repeats the blocks above.
 */
final class SpanOutcomes {
  private static final String DATA_FILE = "outcomes.data";
  private static final String OFFSETS_FILE = "outcomes.index";
  private static final String NODES_FILE = "outcome-nodes.index";
  private static final String SNAPSHOT_FILE = "snapshot";

  /** The first chunk of a snapshot: the outcomes that were synced before it was written. */
  private record SnapshotHeader(long height, long dataBytes, MerkleAccumulator accumulator)
      implements Encodable {
    static SnapshotHeader createEmpty(SpanBase base) {
      return new SnapshotHeader(base.height(), 0, base.outcomeAccumulator());
    }

    static SnapshotHeader decode(Decoder in) {
      return new SnapshotHeader(in.readLong(), in.readLong(), MerkleAccumulator.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.writeLong(height).writeLong(dataBytes).write(accumulator);
    }
  }

  private final Disk disk;
  private final DamageReporter reporter;
  private final SpanIndex index;
  private final int indexBufferBytes;

  /** For each non-empty block, the offset of its frame in the data file. */
  private final EntryFile offsets;

  private final AccumulatorFile nodes;
  private final String dataFileName;
  private final ChunkFile snapshotFile;
  private long dataBytes;
  private volatile long snapshotHeight;
  private volatile long executedHeight;

  private SpanOutcomes(
      DamageReporter reporter, SpanIndex index, int indexBufferBytes, SnapshotHeader header) {
    SpanBase base = index.getBase();
    long blockCount = header.accumulator().leafCount() - base.outcomeAccumulator().leafCount();
    this.disk = reporter.disk();
    this.reporter = reporter;
    this.index = index;
    this.indexBufferBytes = indexBufferBytes;
    this.offsets = new EntryFile(reporter, base.getFileName(OFFSETS_FILE), Long.BYTES, blockCount);
    this.nodes =
        new AccumulatorFile(
            reporter,
            base.getFileName(NODES_FILE),
            base.outcomeAccumulator(),
            header.accumulator());
    this.dataFileName = base.getFileName(DATA_FILE);
    this.snapshotFile = new ChunkFile(disk, base.getFileName(SNAPSHOT_FILE));
    this.dataBytes = header.dataBytes();
    this.snapshotHeight = header.height();
    this.executedHeight = header.height();
  }

  /** Starts from the span's base, without reading or writing anything. */
  static SpanOutcomes createEmpty(DamageReporter reporter, SpanIndex index, int indexBufferBytes) {
    return new SpanOutcomes(
        reporter, index, indexBufferBytes, SnapshotHeader.createEmpty(index.getBase()));
  }

  /** Starts from the base if the snapshot is damaged, is above the span, or lacks its outcomes. */
  static SpanOutcomes open(
      DamageReporter reporter, SpanIndex index, int indexBufferBytes, Consumer<String> findings) {
    SpanOutcomes empty = createEmpty(reporter, index, indexBufferBytes);
    List<Bytes> chunks = empty.snapshotFile.readChunks();
    if (!chunks.isEmpty()) {
      SnapshotHeader header = Decoder.decodeAll(chunks.getFirst(), SnapshotHeader::decode);
      SpanOutcomes restored = new SpanOutcomes(reporter, index, indexBufferBytes, header);
      if (header.height() <= index.getEndHeight() && restored.isComplete()) {
        restored.truncateFiles();
        return restored;
      }
    }
    if (reporter.disk().hasFile(empty.snapshotFile.name())) {
      findings.accept(
          "discarded an unusable snapshot: execution restarts from height " + empty.snapshotHeight);
      empty.snapshotFile.deleteDurably();
    }
    empty.truncateFiles();
    return empty;
  }

  /** Durably deletes the snapshot of every span. */
  static void deleteSnapshots(Disk disk) {
    disk.listFiles().stream()
        .filter(name -> name.endsWith(SNAPSHOT_FILE))
        .forEach(disk::deleteFile);
    disk.syncDirectory();
  }

  AccumulatorFile getNodes() {
    return nodes;
  }

  long getSnapshotHeight() {
    return snapshotHeight;
  }

  long getExecutedHeight() {
    return Math.max(executedHeight, snapshotHeight);
  }

  void setExecutedHeight(long height) {
    executedHeight = height;
  }

  synchronized void checkFileSizes() {
    reporter.checkSize(dataFileName, dataBytes);
    getIndexFiles().forEach(EntryFile::checkSize);
  }

  synchronized void writeOutcomes(long height, Bytes outcomes, Hash leaf) {
    long leafIndex = index.getLeafIndex(height);
    if (leafIndex < nodes.getLeafCount()) {
      Checks.checkState(
          leaf.equals(nodes.findNode(0, leafIndex)),
          "the outcomes at height %d differ from those recorded",
          height);
      return;
    }
    checkRecorded(height, leafIndex);
    long offset = dataBytes;
    reporter.checkSize(dataFileName, offset);
    List<Bytes> parts = Frame.encode(offset, _ -> {}, List.of(outcomes));
    try (DiskFile file = disk.openFile(dataFileName)) {
      file.write(offset, parts);
    }
    dataBytes += Frame.countBytes(parts);
    offsets.appendEntry(out -> out.writeLong(offset));
    nodes.appendLeaf(leaf);
    getIndexFiles().forEach(file -> file.writeBuffer(indexBufferBytes));
  }

  Bytes readOutcomes(long height) {
    OptionalLong leafIndex = index.findLeafIndex(height);
    if (leafIndex.isEmpty()) {
      return Bytes.EMPTY;
    }
    checkRecorded(height, leafIndex.getAsLong() + 1);
    long offset =
        offsets.readEntry(leafIndex.getAsLong() - index.getBase().entry().leafCount()).readLong();
    return readFrame(offset);
  }

  synchronized List<Scrub.Part> createScrubParts() {
    return List.of(
        offsets.createScrubPart(),
        nodes.getFile().createScrubPart(),
        new Scrub.Part(
            dataBytes, offset -> offset + Frame.getHeaderBytes(0) + readFrame(offset).getLength()));
  }

  private Bytes readFrame(long offset) {
    Frame frame = Frame.readHeader(disk, dataFileName, offset, offset, 0);
    Bytes outcomes = frame == null ? null : frame.readPayload(disk, dataFileName, offset);
    if (outcomes == null) {
      throw reporter.reportDamage(dataFileName, offset);
    }
    return outcomes;
  }

  /** Returns whether execution has recorded the outcomes of the blocks up to {@code height}. */
  boolean hasOutcomes(long height) {
    return index.readEntry(height).leafCount() <= nodes.getLeafCount();
  }

  /** The log must be durable up to {@code height}, or a crash would cost the only snapshot. */
  synchronized void writeSnapshot(long height, List<Bytes> chunks) {
    checkRecorded(height, index.readEntry(height).leafCount());
    try (DiskFile file = disk.openFile(dataFileName)) {
      file.sync();
    }
    getIndexFiles().forEach(EntryFile::sync);
    List<Bytes> fileChunks = new ArrayList<>(chunks);
    fileChunks.addFirst(
        new SnapshotHeader(height, dataBytes, nodes.getLatestAccumulator()).toBytes());
    snapshotFile.writeDraft(fileChunks);
    snapshotFile.publishDraft();
    snapshotHeight = height;
  }

  synchronized List<Bytes> readSnapshot() {
    return snapshotFile.readChunks().stream().skip(1).toList();
  }

  void checkRecorded(long height, long requiredCount) {
    long recordedCount = nodes.getLeafCount();
    Checks.checkArgument(
        requiredCount <= recordedCount,
        "height %d needs the outcomes of %d non-empty blocks, but %d are recorded",
        height,
        requiredCount,
        recordedCount);
  }

  private List<EntryFile> getIndexFiles() {
    return List.of(offsets, nodes.getFile());
  }

  private boolean isComplete() {
    return disk.getSize(dataFileName) >= dataBytes
        && getIndexFiles().stream().allMatch(EntryFile::isComplete);
  }

  private void truncateFiles() {
    try (DiskFile file = disk.openFile(dataFileName)) {
      file.truncate(dataBytes);
    }
    getIndexFiles().forEach(EntryFile::truncateFile);
    disk.syncDirectory();
  }
}
