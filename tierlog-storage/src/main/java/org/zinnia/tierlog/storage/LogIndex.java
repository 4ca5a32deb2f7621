package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/**
 * The indexes of the committed log: one {@link SpanIndex} for each span, and the boundaries. One
 * thread at a time adds records; any thread reads.
 */
final class LogIndex implements Encodable {
  private final DamageReporter reporter;

  /** Immutable, like {@link #boundaries}: a change replaces the list. */
  private volatile List<SpanIndex> spans;

  private volatile List<OrderCertificate> boundaries;
  private Relocations relocations;
  private volatile @Nullable StoredHorizon horizon;

  /** The heights within merged spans after which the positions of commit records decrease. */
  private volatile List<Long> edgeHeights = List.of();

  private volatile List<Long> mergedHeights = List.of();

  /** The nodes of each {@link LogLeaves}. Immutable. */
  private volatile List<AccumulatorFile> gapNodes = List.of();

  /** Creates the indexes of an empty log. */
  LogIndex(DamageReporter reporter) {
    this.reporter = reporter;
    relocations = new Relocations(reporter);
    spans = List.of(new SpanIndex(reporter, SpanBase.GENESIS));
    boundaries = List.of();
  }

  /** Restores what {@link #encode} wrote. */
  LogIndex(DamageReporter reporter, Decoder in) {
    this.reporter = reporter;
    relocations = new Relocations(reporter);
    spans = in.readList(Integer.MAX_VALUE, span -> new SpanIndex(reporter, span));
    boundaries = in.readList(Integer.MAX_VALUE, OrderCertificate::decode);
  }

  @Override
  public void encode(Encoder out) {
    out.writeList(spans).writeList(boundaries);
  }

  @Nullable StoredHorizon getHorizon() {
    return horizon;
  }

  long getHorizonHeight() {
    StoredHorizon current = horizon;
    return current == null ? 0 : current.getHeight();
  }

  /** Returns the position below which segments may have been deleted. */
  long getFirstPosition() {
    return StoredHorizon.getFirstPosition(horizon);
  }

  /** Takes a horizon that differs from the current one only in its proof. */
  void replaceHorizon(StoredHorizon next) {
    horizon = next;
  }

  /** Makes the log start at {@code next}, whether or not the indexes have reached it. */
  void applyHorizon(StoredHorizon next) {
    horizon = next;
    edgeHeights = edgeHeights.stream().filter(height -> height > next.getHeight()).toList();
    SpanIndex first =
        spans.stream()
            .filter(span -> span.getOrigin().equals(next.origin()))
            .findAny()
            .orElseGet(() -> new SpanIndex(reporter, next.origin()));
    first.pruneTo(next.createSpanBase(), next.firstStreamEntry());
    List<SpanIndex> previous = spans;
    spans =
        concatenate(
            List.of(first),
            previous.stream().filter(span -> span.getBase().height() > next.getHeight()).toList());
    // A scrub or a read may still hold the files of the other spans.
    previous.stream()
        .filter(span -> !spans.contains(span))
        .flatMap(span -> span.getFiles().stream())
        .forEach(file -> file.pruneBelow(file.getEntryCount()));
    boundaries =
        concatenate(
            boundaries,
            next.boundaries().stream()
                .skip(boundaries.size())
                .filter(boundary -> boundary.checkpoint().height() <= next.getHeight())
                .toList());
  }

  /** Throws {@link BelowHorizonException} if the block at {@code height} is pruned. */
  void checkRetained(long height) {
    if (0 < height && height <= getHorizonHeight()) {
      throw new BelowHorizonException("block " + height);
    }
  }

  /** Restores the encoding of {@link #getRelocations}, before the indexes are used. */
  void decodeRelocations(Decoder in) {
    relocations = new Relocations(reporter, in);
  }

  void encodeGapNodes(Encoder out) {
    out.writeList(
        gapNodes,
        (encoder, nodes) -> encoder.write(nodes.getBase()).write(nodes.getLatestAccumulator()));
  }

  /** Restores what {@link #encodeGapNodes} wrote, before the indexes are used. */
  void decodeGapNodes(Decoder in) {
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      gapNodes =
          concatenate(
              gapNodes,
              List.of(createGapNodes(MerkleAccumulator.decode(in), MerkleAccumulator.decode(in))));
    }
  }

  List<AccumulatorFile> getGapNodes() {
    return gapNodes;
  }

  void addLeaves(LogLeaves added) {
    AccumulatorFile nodes =
        createGapNodes(added.previousAccumulator(), added.previousAccumulator());
    added.leaves().forEach(nodes::appendLeaf);
    gapNodes = concatenate(gapNodes, List.of(nodes));
  }

  private AccumulatorFile createGapNodes(MerkleAccumulator base, MerkleAccumulator accumulator) {
    return new AccumulatorFile(
        reporter, "gap-nodes-" + gapNodes.size() + ".index", base, accumulator);
  }

  /** See {@link Salvage#findMissingLeaf}. */
  long findMissingLeaf(long leafIndex) {
    long missingIndex = leafIndex;
    for (AccumulatorFile nodes :
        gapNodes.stream()
            .sorted(Comparator.comparingLong(file -> file.getBase().leafCount()))
            .toList()) {
      if (nodes.getBase().leafCount() <= missingIndex) {
        missingIndex = Math.max(missingIndex, nodes.getLeafCount());
      }
    }
    return missingIndex;
  }

  /**
   * Returns the heights of each span. A restored segment can extend a span beyond the base of the
   * next, to which those heights belong.
   */
  List<Span> listRanges() {
    List<Span> ranges = new ArrayList<>();
    long nextBaseHeight = Long.MAX_VALUE;
    for (SpanIndex span : spans.reversed()) {
      ranges.add(new Span(span.getBase().height(), Math.min(span.getEndHeight(), nextBaseHeight)));
      nextBaseHeight = span.getBase().height();
    }
    return List.copyOf(ranges.reversed());
  }

  /** Returns whether {@code height} is the last one of a gap, and so the base of a span. */
  boolean isGapEnd(long height) {
    return getSpanAt(height + 1).getBase().height() == height
        && getSpanAt(height).getEndHeight() < height;
  }

  /** Returns the leaf index of the non-empty block at {@code height}. */
  long getLeafIndex(long height) {
    if (BlockRuns.isAliasHeight(height)) {
      return BlockRuns.toLeafIndex(height);
    }
    checkRetained(height);
    return isGapEnd(height) ? readLeafCount(height) - 1 : getSpanAt(height).getLeafIndex(height);
  }

  /** Like {@link #getLeafIndex(long)}, for a block that must not be above {@code maxHeight}. */
  long getLeafIndex(long height, long maxHeight) {
    if (!BlockRuns.isAliasHeight(height)) {
      Checks.checkRange("height", height, 1, maxHeight);
    }
    return getLeafIndex(height);
  }

  /**
   * Returns the first height in a span, or at its base, whose accumulator has the leaf {@code
   * leafIndex}.
   */
  OptionalLong findHeightByLeaf(long leafIndex) {
    return spans.stream()
        .filter(span -> span.getLastEntry().leafCount() > leafIndex)
        .mapToLong(
            span ->
                new Span(span.getBase().height() - 1, span.getEndHeight())
                    .findFirstHeight(height -> span.readEntry(height).leafCount() > leafIndex))
        .findFirst();
  }

  /** Returns the log size after {@code leafCount} non-empty blocks, unless that is inside a gap. */
  OptionalLong findLogSize(long leafCount) {
    SpanIndex span = findLastSpan(spans, base -> base.entry().leafCount() <= leafCount);
    if (leafCount < span.getBase().entry().leafCount()
        || leafCount > span.getLastEntry().leafCount()) {
      return OptionalLong.empty();
    }
    long height =
        new Span(span.getBase().height() - 1, span.getEndHeight())
            .findFirstHeight(candidate -> span.readEntry(candidate).leafCount() >= leafCount);
    return OptionalLong.of(span.readEntry(height).logSize());
  }

  Relocations getRelocations() {
    return relocations;
  }

  /** Returns the position of the current commit record of the block at {@code height}. */
  long readPosition(long height) {
    checkRetained(height);
    return relocations
        .findPosition(height)
        .orElseGet(() -> getSpanAt(height).readEntry(height).position());
  }

  /** Partitions the indexed heights into ranges within which {@link #readPosition} increases. */
  List<Span> listAscendingRanges() {
    List<Span> ranges = new ArrayList<>();
    for (Span span : listRanges()) {
      long baseHeight = span.baseHeight();
      long endHeight = span.endHeight();
      List<Long> edges =
          Stream.concat(
                  Stream.of(baseHeight, endHeight),
                  Stream.concat(edgeHeights.stream(), relocations.streamEdgeHeights()))
              .filter(height -> baseHeight <= height && height <= endHeight)
              .distinct()
              .sorted()
              .toList();
      for (int index = 1; index < edges.size(); index++) {
        ranges.add(new Span(edges.get(index - 1), edges.get(index)));
      }
    }
    return ranges;
  }

  List<SpanIndex> getSpans() {
    return spans;
  }

  List<EntryFile> getFiles() {
    return Stream.of(
            spans.stream().flatMap(span -> span.getFiles().stream()),
            relocations.streamFiles(),
            gapNodes.stream().map(AccumulatorFile::getFile))
        .flatMap(Function.identity())
        .toList();
  }

  void writeBuffers(int thresholdBytes) {
    getFiles().forEach(file -> file.writeBuffer(thresholdBytes));
  }

  void addBlock(long position, CommittedBlock block) {
    Checkpoint checkpoint = block.getCheckpoint();
    // A backfilled boundary is known from the snapshot above it.
    if (checkpoint.isBoundary() && checkpoint.epoch() == boundaries.size()) {
      boundaries =
          concatenate(boundaries, List.of(Objects.requireNonNull(block.getOrderCertificate())));
    }
    getSpanAt(block.getHeight()).addBlock(IndexedBlock.create(position, block));
  }

  /**
   * Changes nothing unless the record continues a merge: damage or pruning may have removed a span
   * or its blocks. A span without a state lacks stream counters, so it must not become the last.
   */
  void applyMerge(LogRecord.MergeEntry merge) {
    SpanIndex lower = getSpanAt(merge.baseHeight());
    SpanIndex upper = getSpanAt(merge.baseHeight() + 1);
    if (lower.equals(upper)
        || !lower.getBase().hasState()
        || lower.getEndHeight() + 1 != merge.firstHeight()
        || lower.getEndHeight() + merge.blocks().size() > upper.getEndHeight()) {
      return;
    }
    for (IndexedBlock block : merge.blocks()) {
      if (block.position() < lower.getLastEntry().position()) {
        edgeHeights = concatenate(edgeHeights, List.of(lower.getEndHeight()));
      }
      lower.addBlock(block);
    }
    if (merge.isFinal() && lower.getEndHeight() == upper.getEndHeight()) {
      spans = spans.stream().filter(span -> !span.equals(upper)).toList();
      mergedHeights = concatenate(mergedHeights, List.of(merge.baseHeight()));
    }
  }

  /** Returns the base heights of the merged spans whose files may still exist. */
  List<Long> getMergedHeights() {
    return mergedHeights;
  }

  void clearMergedHeights() {
    mergedHeights = List.of();
  }

  void encodeMerges(Encoder out) {
    out.writeList(edgeHeights, Encoder::writeLong).writeList(mergedHeights, Encoder::writeLong);
  }

  /** Restores what {@link #encodeMerges} wrote, before the indexes are used. */
  void decodeMerges(Decoder in) {
    edgeHeights = in.readList(Integer.MAX_VALUE, Decoder::readLong);
    mergedHeights = in.readList(Integer.MAX_VALUE, Decoder::readLong);
  }

  /**
   * Returns false, and changes nothing, if damage has lost a boundary below the snapshot, or a
   * restored segment has a span that starts at or above it.
   */
  boolean addSnapshot(long position, CertifiedSnapshot snapshot) {
    Checkpoint checkpoint = snapshot.block().getBlock().checkpoint();
    // After a segment has been restored, the log may have some of these boundaries, or later ones.
    List<OrderCertificate> extended = new ArrayList<>(boundaries);
    for (OrderCertificate boundary : snapshot.boundaries()) {
      if (boundary.checkpoint().epoch() == extended.size()) {
        extended.add(boundary);
      }
    }
    int boundaryCount = Math.toIntExact(checkpoint.epoch() + (checkpoint.isBoundary() ? 1 : 0));
    if (extended.size() < boundaryCount
        || checkpoint.height() <= spans.getLast().getBase().height()) {
      return false;
    }
    boundaries = List.copyOf(extended.subList(0, boundaryCount));
    spans =
        concatenate(spans, List.of(new SpanIndex(reporter, SpanBase.create(position, snapshot))));
    return true;
  }

  /** Changes nothing unless {@code start} is inside a gap: damage may have lost the span above. */
  void insertSpan(long position, SpanStart start) {
    long height = start.block().getHeight();
    SpanIndex lower = getSpanAt(height + 1);
    if (height <= lower.getEndHeight() || lower.equals(spans.getLast())) {
      return;
    }
    SpanIndex span = new SpanIndex(reporter, SpanBase.create(position, start));
    start.missingLeaves().forEach(span.getNodes()::appendLeaf);
    List<SpanIndex> extended = new ArrayList<>(spans);
    extended.add(spans.indexOf(lower) + 1, span);
    spans = List.copyOf(extended);
  }

  boolean hasGap() {
    List<SpanIndex> current = spans;
    return IntStream.range(1, current.size())
        .anyMatch(
            index -> current.get(index - 1).getEndHeight() < current.get(index).getBase().height());
  }

  long getHeight() {
    return spans.getLast().getEndHeight();
  }

  List<OrderCertificate> getBoundaries() {
    return boundaries;
  }

  /** Returns the span that has the block at {@code height}, or that will get it. */
  SpanIndex getSpanAt(long height) {
    return findLastSpan(spans, base -> base.height() < height);
  }

  SpanIndex getSpanFrom(long baseHeight) {
    SpanIndex span = getSpanAt(baseHeight + 1);
    checkRetained(baseHeight + 1);
    Checks.checkArgument(
        span.getBase().height() == baseHeight, "no span has base height %d", baseHeight);
    return span;
  }

  /** Returns the number of non-empty blocks up to {@code height}. */
  long readLeafCount(long height) {
    Checks.checkRange("height", height, 0, getHeight());
    return getSpanAt(height + 1).readEntry(height).leafCount();
  }

  MerkleAccumulator readAccumulator(long height) {
    long leafCount = readLeafCount(height);
    return joinNodes().getAccumulator(leafCount);
  }

  MerkleProof proveBlock(long height, long checkpointHeight) {

    long leafCount = readLeafCount(checkpointHeight);
    return joinNodes().proveLeaf(getLeafIndex(height, checkpointHeight), leafCount);
  }

  OptionalLong findHeightByIndex(long index) {
    return findHeight(
        base -> base.entry().logSize() <= index,
        span -> span.findHeightByIndex(index),
        () -> "log index " + index);
  }

  OptionalLong findHeightBySequence(StreamId stream, long sequence) {
    return findHeight(
        base -> base.getNextSequence(stream) <= sequence,
        span -> span.findHeightBySequence(stream, sequence),
        () -> "sequence " + sequence + " of " + stream);
  }

  /**
   * Searches the spans whose base may be below an item: a {@link SpanStart} has only lower bounds
   * on the stream counters. The last span's base is exact, so an item below it is in the log even
   * if the search fails.
   */
  private OptionalLong findHeight(
      Predicate<SpanBase> isBelowItem,
      Function<SpanIndex, OptionalLong> search,
      Supplier<String> description) {
    List<SpanIndex> currentSpans = spans;
    boolean isInLastSpan = isBelowItem.test(currentSpans.getLast().getBase());
    OptionalLong height =
        (isInLastSpan ? Stream.of(currentSpans.getLast()) : currentSpans.reversed().stream())
            .filter(span -> isBelowItem.test(span.getBase()))
            .map(search)
            .flatMapToLong(OptionalLong::stream)
            .findFirst();
    if (!isBelowItem.test(SpanBase.GENESIS)) {
      return height;
    }
    // The horizon may have passed the item during the search.
    if (!isBelowItem.test(spans.getFirst().getBase())) {
      throw new BelowHorizonException(description.get());
    }
    if (height.isEmpty() && !isInLastSpan) {
      throw new HistoryUnavailableException(description.get());
    }
    return height;
  }

  MerkleNodes joinNodes() {
    return AccumulatorFile.joinFiles(
        concatenate(gapNodes, spans.stream().map(SpanIndex::getNodes).toList()));
  }

  /** Returns the first span if no base meets the condition. */
  private static SpanIndex findLastSpan(List<SpanIndex> spans, Predicate<SpanBase> condition) {
    int index = spans.size() - 1;
    while (index > 0 && !condition.test(spans.get(index).getBase())) {
      index--;
    }
    return spans.get(index);
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
