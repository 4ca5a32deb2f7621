package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The outcomes from the base of one span on, by leaf index, and the snapshot of that execution.
 * Opening cuts the outcomes back to their {@link OutcomeCheckpoint}, since execution repeats the
 * blocks above. Damage costs only the leaves that it hits, which are <em>lost</em> until they are
 * written again.
 */
final class SpanOutcomes {
  private static final String SNAPSHOT_FILE = "snapshot";
  private static final String DATA_FILE = "outcomes.data";
  private static final String OFFSETS_FILE = "outcomes.index";
  private static final String NODES_FILE = "outcome-nodes.index";
  private static final long NO_OFFSET = -1;
  private static final long UNKNOWN_INDEX = -1;

  private final Disk disk;
  private final DamageReporter reporter;
  private final long baseHeight;
  private final long baseLogSize;
  private final int indexBufferBytes;

  /** For each leaf, the offset of its frame in the data file. */
  private final EntryFile offsets;

  private final AccumulatorFile nodes;
  private final PartitionedFile data;
  private final MerkleAccumulator originAccumulator;
  private final ChunkFile snapshotFile;

  /** See {@link OutcomeCheckpoint#lostLeaves}. It is its own lock, under which no I/O is done. */
  private final HeightRanges lostLeaves;

  private long dataBytes;
  private boolean isSyncDue;
  private volatile long mergedHeight;
  private volatile @Nullable SnapshotHeader snapshot;

  /** The state at the horizon, if that has replaced the base. */
  private volatile @Nullable SpanBase prunedBase;

  private SpanOutcomes(
      DamageReporter reporter,
      long baseHeight,
      int indexBufferBytes,
      OutcomeCheckpoint checkpoint) {
    long leafCount =
        checkpoint.accumulator().leafCount() - checkpoint.baseAccumulator().leafCount();
    this.disk = reporter.disk();
    this.reporter = reporter;
    this.baseHeight = baseHeight;
    this.baseLogSize = checkpoint.baseLogSize();
    this.indexBufferBytes = indexBufferBytes;
    this.offsets =
        new EntryFile(
            reporter, SpanBase.getFileName(baseHeight, OFFSETS_FILE), Long.BYTES, leafCount);
    this.nodes =
        new AccumulatorFile(
            reporter,
            SpanBase.getFileName(baseHeight, NODES_FILE),
            checkpoint.baseAccumulator(),
            checkpoint.accumulator());
    this.data = new PartitionedFile(reporter, SpanBase.getFileName(baseHeight, DATA_FILE));
    this.originAccumulator = checkpoint.baseAccumulator();
    this.snapshotFile = getFile(disk, baseHeight, SNAPSHOT_FILE);
    this.lostLeaves = checkpoint.lostLeaves();
    this.dataBytes = checkpoint.dataBytes();
    this.mergedHeight = checkpoint.mergedHeight();
  }

  /** Starts from the span's base, without reading or writing anything. */
  static SpanOutcomes createEmpty(DamageReporter reporter, SpanBase base, int indexBufferBytes) {
    return new SpanOutcomes(
        reporter,
        base.height(),
        indexBufferBytes,
        OutcomeCheckpoint.create(base, base.outcomeAccumulator(), 0));
  }

  /**
   * Opens the files of the span at {@code baseHeight}. Returns null if nothing describes them, or
   * all are pruned.
   *
   * @param base null if the log has lost the record that started the span
   * @param isVerificationDue whether to read every leaf and repair what is damaged
   */
  static @Nullable SpanOutcomes open(
      DamageReporter reporter,
      long baseHeight,
      @Nullable SpanBase base,
      @Nullable StoredHorizon horizon,
      int indexBufferBytes,
      boolean isVerificationDue) {
    SnapshotHeader header =
        readFirstChunk(getFile(reporter.disk(), baseHeight, SNAPSHOT_FILE), SnapshotHeader::decode);
    List<OutcomeCheckpoint> copies =
        OutcomeCheckpoint.FILE_NAMES.stream()
            .flatMap(
                kind ->
                    Stream.ofNullable(
                        readFirstChunk(
                            getFile(reporter.disk(), baseHeight, kind), OutcomeCheckpoint::decode)))
            // An operator's copy may have a date where a span's file has its base height.
            .filter(copy -> copy.baseHeight() == baseHeight)
            .toList();
    OutcomeCheckpoint checkpoint = copies.isEmpty() ? null : copies.getFirst();
    // A snapshot's header does not list the lost leaves, of which earlier releases had none.
    boolean areLossesUnknown = copies.isEmpty() && header != null && header.resumePoint() != null;
    if (checkpoint == null && base != null) {
      checkpoint =
          header == null
              ? OutcomeCheckpoint.create(base, base.outcomeAccumulator(), 0)
              : OutcomeCheckpoint.create(base, header.accumulator(), header.dataBytes());
    }
    if (checkpoint == null) {
      return null;
    }
    if (header != null && header.accumulator().leafCount() > checkpoint.accumulator().leafCount()) {
      // A backup has copied the snapshot later than the outcomes.
      checkpoint =
          new OutcomeCheckpoint(
              baseHeight,
              checkpoint.baseLogSize(),
              checkpoint.baseAccumulator(),
              header.accumulator(),
              header.dataBytes(),
              checkpoint.lostLeaves(),
              checkpoint.mergedHeight());
      areLossesUnknown = true;
    }
    SpanOutcomes outcomes = new SpanOutcomes(reporter, baseHeight, indexBufferBytes, checkpoint);
    outcomes.snapshot = header;
    if (horizon != null && !outcomes.applyHorizon(horizon)) {
      return null;
    }
    if (isVerificationDue || areLossesUnknown || !outcomes.isComplete()) {
      outcomes.repairLeaves();
    }
    outcomes.truncateFiles();
    outcomes.isSyncDue |=
        copies.size() < OutcomeCheckpoint.FILE_NAMES.size() && outcomes.offsets.getEntryCount() > 0;
    outcomes.sync();
    return outcomes;
  }

  /**
   * Returns these outcomes without the leaves from {@code leafCount} on, or unchanged if damage has
   * destroyed a peak of that accumulator.
   */
  SpanOutcomes truncateLeaves(long leafCount) {
    MerkleAccumulator accumulator;
    try {
      accumulator = AccumulatorFile.joinFiles(List.of(nodes)).getAccumulator(leafCount);
    } catch (HistoryUnavailableException e) {
      e.rethrowIfOutage();
      return this;
    }
    lostLeaves.removeRange(new Span(leafCount, nodes.getLeafCount()));
    SpanOutcomes truncated =
        new SpanOutcomes(
            reporter,
            baseHeight,
            indexBufferBytes,
            new OutcomeCheckpoint(
                baseHeight,
                baseLogSize,
                originAccumulator,
                accumulator,
                dataBytes,
                lostLeaves,
                mergedHeight));
    truncated.snapshot = snapshot;
    SpanBase base = prunedBase;
    if (base != null) {
      truncated.pruneTo(base, data.getFirstOffset());
    }
    truncated.isSyncDue = true;
    truncated.sync();
    truncated.truncateFiles();
    return truncated;
  }

  /** Returns whether {@code horizon} leaves any use for these files. */
  boolean outlives(StoredHorizon horizon) {
    return baseHeight > horizon.getHeight()
        || baseHeight == horizon.origin().height()
        || nodes.getLeafCount() > horizon.base().outcomeAccumulator().leafCount();
  }

  /** Gives up the leaves and the snapshot up to {@code horizon}, and returns {@link #outlives}. */
  synchronized boolean applyHorizon(StoredHorizon horizon) {
    boolean isKept = outlives(horizon);
    if (baseHeight == horizon.origin().height()) {
      pruneTo(horizon.createSpanBase(), horizon.base().firstOutcomeOffset());
    } else if (baseHeight <= horizon.getHeight()) {
      pruneTo(horizon.createSpanBase(), isKept ? data.getFirstOffset() : dataBytes);
    }
    isSyncDue &= isKept;
    return isKept;
  }

  private void pruneTo(SpanBase base, long firstOffset) {
    prunedBase = base;
    long leafCount = base.outcomeAccumulator().leafCount();
    nodes.pruneTo(base.outcomeAccumulator());
    offsets.pruneBelow(getEntryIndex(leafCount));
    data.pruneBelow(firstOffset);
    dataBytes = Math.max(dataBytes, firstOffset);
    synchronized (lostLeaves) {
      lostLeaves.removeRange(new Span(0, leafCount));
    }
  }

  /**
   * Returns the lowest offset of a frame of up to {@code maxCount} leaves from {@code firstIndex}
   * on, or of any later frame.
   */
  synchronized long findFirstOffset(long firstIndex, long maxCount) {
    return LongStream.range(firstIndex, nodes.getLeafCount())
        .limit(maxCount)
        .map(
            leafIndex ->
                hasOutcomes(leafIndex)
                    ? offsets.readEntry(getEntryIndex(leafIndex)).readLong()
                    : data.getFirstOffset())
        .reduce(dataBytes, Math::min);
  }

  long getMergedHeight() {
    return mergedHeight;
  }

  /** Appends the next leaf of {@code upper}, and returns false if it has none. */
  boolean tryCopyLeaf(SpanOutcomes upper) {
    long leafIndex = nodes.getLeafCount();
    if (!upper.hasOutcomes(leafIndex)) {
      return false;
    }
    writeLeaf(
        leafIndex,
        Objects.requireNonNull(upper.nodes.findNode(0, leafIndex)),
        upper.readOutcomes(leafIndex));
    return true;
  }

  /** Durably replaces {@code upper}, whose leaves it has copied. */
  void replaceSpan(SpanOutcomes upper) {
    List<Bytes> chunks = upper.readSnapshot();
    if (!chunks.isEmpty()) {
      SnapshotHeader header = prepareSnapshot(upper.getSnapshotHeight(), upper.getResumePoint());
      writeSnapshotDraft(header, chunks);
      publishSnapshot(header);
    }
    synchronized (this) {
      mergedHeight = Math.max(upper.baseHeight, upper.mergedHeight);
      isSyncDue = true;
      sync();
    }
  }

  /** Lets a read or a scrub that is in progress survive the deletion of the files. */
  synchronized void releaseFiles() {
    nodes.pruneTo(nodes.getLatestAccumulator());
    offsets.pruneBelow(offsets.getEntryCount());
    data.pruneBelow(dataBytes);
    isSyncDue = false;
  }

  long getFirstOffset() {
    return data.getFirstOffset();
  }

  List<PartitionedFile> getFiles() {
    return List.of(data, offsets.getStorage(), nodes.getFile().getStorage());
  }

  private long getEntryIndex(long leafIndex) {
    return leafIndex - originAccumulator.leafCount();
  }

  /** Returns the height from which execution starts without the snapshot. */
  private long getStartHeight() {
    SpanBase base = prunedBase;
    return base == null ? baseHeight : base.height();
  }

  private static ChunkFile getFile(Disk disk, long baseHeight, String kind) {
    return new ChunkFile(disk, SpanBase.getFileName(baseHeight, kind));
  }

  private static <T> @Nullable T readFirstChunk(ChunkFile file, Function<Decoder, T> decoder) {
    List<Bytes> chunks = file.openChunks();
    return chunks.isEmpty() ? null : Decoder.decodeAll(chunks.getFirst(), decoder);
  }

  AccumulatorFile getNodes() {
    return nodes;
  }

  long getBaseHeight() {
    return baseHeight;
  }

  long getFirstLeafIndex() {
    return nodes.getBase().leafCount();
  }

  long getSnapshotHeight() {
    SnapshotHeader header = snapshot;
    return Math.max(getStartHeight(), header == null ? 0 : header.height());
  }

  SnapshotHeader.@Nullable ResumePoint getResumePoint() {
    SnapshotHeader header = snapshot;
    return header == null ? null : header.resumePoint();
  }

  boolean hasDamagedSnapshot() {
    return snapshot == null && disk.hasFile(snapshotFile.name());
  }

  void discardSnapshot() {
    snapshot = null;
    snapshotFile.deleteDurably();
  }

  /** Returns the leaves that have their outcomes. A range's base height is its first leaf index. */
  List<Span> listHeldLeaves() {
    HeightRanges held = new HeightRanges();
    if (nodes.getLeafCount() > getFirstLeafIndex()) {
      held.addRange(new Span(getFirstLeafIndex(), nodes.getLeafCount()));
    }
    synchronized (lostLeaves) {
      lostLeaves.listRanges().forEach(held::removeRange);
    }
    return held.listRanges();
  }

  boolean hasOutcomes(long leafIndex) {
    synchronized (lostLeaves) {
      return getFirstLeafIndex() <= leafIndex
          && leafIndex < nodes.getLeafCount()
          && !lostLeaves.containsHeight(leafIndex + 1);
    }
  }

  synchronized void checkFileSizes() {
    data.checkSize(dataBytes);
    getIndexFiles().forEach(EntryFile::checkSize);
  }

  /**
   * Appends the next leaf, or restores a lost one.
   *
   * @param codes null if only the hash is known
   */
  synchronized void writeLeaf(long leafIndex, Hash leaf, @Nullable Bytes codes) {
    if (leafIndex < getFirstLeafIndex()) {
      throw new BelowHorizonException("the outcome of leaf " + leafIndex);
    }
    if (leafIndex == nodes.getLeafCount()) {
      long offset = codes == null ? NO_OFFSET : appendFrame(codes);
      if (codes == null) {
        markLost(leafIndex);
      }
      offsets.appendEntry(out -> out.writeLong(offset));
      nodes.appendLeaf(leaf);
      getIndexFiles().forEach(file -> file.writeBuffer(indexBufferBytes));
      isSyncDue = true;
      return;
    }
    Hash recorded = nodes.findNode(0, leafIndex);
    Checks.checkState(
        recorded == null || recorded.equals(leaf),
        "the outcomes of leaf %d differ from those recorded",
        leafIndex);
    if (!hasOutcomes(leafIndex) && (recorded == null || codes != null)) {
      nodes.restoreLeaf(leafIndex, leaf);
      if (codes != null) {
        replaceOffset(leafIndex, appendFrame(codes));
        synchronized (lostLeaves) {
          lostLeaves.removeHeight(leafIndex + 1);
        }
      }
      isSyncDue = true;
    }
  }

  /** Keeps the hashes left of a copied leaf, without which it could not be proven. */
  synchronized void restorePeaks(MerkleAccumulator previous) {
    nodes.restorePeaks(previous);
    isSyncDue = true;
  }

  private long appendFrame(Bytes codes) {
    long offset = dataBytes;
    data.checkSize(offset);
    List<Bytes> parts = Frame.encode(offset, _ -> {}, List.of(codes));
    data.write(offset, parts);
    dataBytes += Frame.countBytes(parts);
    return offset;
  }

  /** Reads a leaf for which {@link #hasOutcomes} holds. */
  Bytes readOutcomes(long leafIndex) {
    long offset = offsets.readEntry(getEntryIndex(leafIndex)).readLong();
    Bytes codes = findFrame(offset);
    if (codes == null) {
      throw data.reportDamage(Math.max(0, offset), 0);
    }
    return codes;
  }

  synchronized List<Scrub.Part> createScrubParts() {
    long endOffset = dataBytes;
    PrimitiveIterator.OfLong leafIndexes =
        LongStream.range(getFirstLeafIndex(), nodes.getLeafCount())
            .filter(this::hasOutcomes)
            .iterator();
    return List.of(
        offsets.createScrubPart(),
        nodes.getFile().createScrubPart(),
        new Scrub.Part(
            endOffset,
            byteCount ->
                leafIndexes.hasNext()
                    ? byteCount + countFrameBytes(readOutcomes(leafIndexes.nextLong()))
                    : endOffset));
  }

  private @Nullable Bytes findFrame(long offset) {
    Frame frame =
        offset == NO_OFFSET || offset >= dataBytes
            ? null
            : Frame.parseHeader(data.read(offset, Frame.getHeaderBytes(0)), offset, 0);
    return frame == null
        ? null
        : frame.verifyPayload(data.read(offset + Frame.getHeaderBytes(0), frame.payloadLength()));
  }

  private static long countFrameBytes(Bytes codes) {
    return (long) Frame.getHeaderBytes(0) + codes.getLength();
  }

  /** Makes the outcomes durable. */
  synchronized void sync() {
    if (!isSyncDue) {
      return;
    }
    data.sync();
    getIndexFiles().forEach(EntryFile::sync);
    for (String kind : OutcomeCheckpoint.FILE_NAMES) {
      ChunkFile checkpointFile = getFile(disk, baseHeight, kind);
      checkpointFile.writeDraft(List.of(createCheckpoint().toBytes()));
      checkpointFile.publishDraft();
    }
    isSyncDue = false;
  }

  private OutcomeCheckpoint createCheckpoint() {
    return new OutcomeCheckpoint(
        baseHeight,
        baseLogSize,
        originAccumulator,
        nodes.getLatestAccumulator(),
        dataBytes,
        lostLeaves,
        mergedHeight);
  }

  synchronized SnapshotHeader prepareSnapshot(
      long height, SnapshotHeader.@Nullable ResumePoint resumePoint) {
    sync();
    return new SnapshotHeader(height, dataBytes, nodes.getLatestAccumulator(), resumePoint);
  }

  /** Takes no lock, so that outcomes are written and read meanwhile. */
  void writeSnapshotDraft(SnapshotHeader header, List<Bytes> chunks) {
    snapshotFile.writeDraft(ChunkList.prependChunk(header.toBytes(), chunks));
  }

  synchronized void publishSnapshot(SnapshotHeader header) {
    snapshotFile.publishDraft();
    snapshot = header;
  }

  synchronized List<Bytes> readSnapshot() {
    SnapshotHeader header = snapshot;
    List<Bytes> chunks =
        header == null || (prunedBase != null && header.height() <= getStartHeight())
            ? List.of()
            : snapshotFile.openChunks();
    return chunks.isEmpty() ? chunks : chunks.subList(1, chunks.size());
  }

  /**
   * Recomputes a leaf's offset or hash if the other one and its frame are intact, and otherwise
   * marks it as lost.
   */
  private void repairLeaves() {
    long nextOffset = data.getFirstOffset();
    long intactBytes = nextOffset;
    SpanBase base = prunedBase;
    long logIndex = base == null ? baseLogSize : base.entry().logSize();
    for (long leafIndex = getFirstLeafIndex(); leafIndex < nodes.getLeafCount(); leafIndex++) {
      Decoder entry = offsets.findEntry(getEntryIndex(leafIndex));
      long offset = entry == null ? nextOffset : entry.readLong();
      Bytes codes = hasOutcomes(leafIndex) ? findFrame(offset) : null;
      Hash computed =
          codes == null || logIndex == UNKNOWN_INDEX
              ? null
              : new BlockCodes(logIndex, codes).computeLeafHash();
      Hash recorded = nodes.findIntactLeaf(leafIndex);
      Hash leaf = recorded == null && entry != null ? computed : recorded;
      nodes.repairNodes(leafIndex, leaf);
      if (codes != null
          && leaf != null
          && (computed == null ? entry != null : computed.equals(leaf))) {
        if (entry == null) {
          replaceOffset(leafIndex, offset);
        }
        nextOffset = offset + countFrameBytes(codes);
        intactBytes = Math.max(intactBytes, nextOffset);
        logIndex = computed == null ? UNKNOWN_INDEX : logIndex + codes.getLength();
      } else {
        markLost(leafIndex);
        replaceOffset(leafIndex, NO_OFFSET);
        logIndex = UNKNOWN_INDEX;
      }
      isSyncDue = true;
    }
    dataBytes = intactBytes;
  }

  private void markLost(long leafIndex) {
    synchronized (lostLeaves) {
      lostLeaves.addRange(new Span(leafIndex, leafIndex + 1));
    }
  }

  private void replaceOffset(long leafIndex, long offset) {
    offsets.replaceEntry(getEntryIndex(leafIndex), out -> out.writeLong(offset));
  }

  private List<EntryFile> getIndexFiles() {
    return List.of(offsets, nodes.getFile());
  }

  private boolean isComplete() {
    return data.isComplete(dataBytes) && getIndexFiles().stream().allMatch(EntryFile::isComplete);
  }

  private void truncateFiles() {
    data.truncate(dataBytes);
    getIndexFiles().forEach(EntryFile::truncateFile);
    disk.syncDirectory();
  }
}
