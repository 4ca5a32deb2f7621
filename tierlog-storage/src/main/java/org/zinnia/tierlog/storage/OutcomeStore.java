package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.OutcomeTransfer.MissingOutcomes;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/**
 * Routes each read and write of outcomes to the {@link SpanOutcomes} that has the leaf. That
 * includes those of spans whose first record the log has lost: their outcomes may be the last copy.
 */
final class OutcomeStore implements OutcomeTransfer {
  private final DamageReporter reporter;
  private final LogIndex index;
  private final int indexBufferBytes;
  private final NavigableMap<Long, SpanOutcomes> outcomesByBaseHeight =
      new ConcurrentSkipListMap<>();

  /** Covers every leaf that the last span had lost at the opening. */
  private final MerkleAccumulator openingAccumulator;

  private volatile long executedHeight;

  /** The leaves below the last applied horizon, which {@code index} may not have reached yet. */
  private volatile long prunedLeafCount;

  /**
   * Opens all outcomes on the disk, and checks every leaf if {@code isVerificationDue}.
   *
   * @param isLogEndIntact whether the log shows no block above the index's height
   */
  OutcomeStore(
      DamageReporter reporter,
      LogIndex index,
      int indexBufferBytes,
      boolean isVerificationDue,
      boolean isLogEndIntact) {
    this.reporter = reporter;
    this.index = index;
    this.indexBufferBytes = indexBufferBytes;
    Map<Long, SpanBase> bases = new TreeMap<>();
    streamBasesWithState().forEach(base -> bases.put(base.height(), base));
    Set<Long> baseHeights = new TreeSet<>(bases.keySet());
    OutcomeCheckpoint.FILE_NAMES.forEach(
        kind -> baseHeights.addAll(SpanBase.listBaseHeights(reporter.disk(), kind)));
    for (long height : baseHeights) {
      if (isMerged(height)) {
        continue;
      }
      SpanOutcomes outcomes =
          SpanOutcomes.open(
              reporter,
              height,
              bases.get(height),
              index.getHorizon(),
              indexBufferBytes,
              isVerificationDue);
      if (outcomes != null) {
        outcomesByBaseHeight.put(height, outcomes);
      }
    }
    if (isLogEndIntact) {
      dropOutcomesAboveLog();
    }
    openingAccumulator = getLastOutcomes().getNodes().getLatestAccumulator();
  }

  /**
   * A backup may have copied them later than the log, and a recovery plan may order other blocks
   * there.
   */
  private void dropOutcomesAboveLog() {
    SpanOutcomes last = outcomesByBaseHeight.lastEntry().getValue();
    long leafCount = index.readLeafCount(index.getHeight());
    if (last.getSnapshotHeight() <= index.getHeight()
        && last.getNodes().getLeafCount() > leafCount) {
      outcomesByBaseHeight.put(last.getBaseHeight(), last.truncateLeaves(leafCount));
    }
  }

  /** See {@link ExecutionStore#writeOutcomes}. */
  void writeOutcomes(long height, Bytes codes, Hash leaf) {
    Checks.checkRange("height", height, 0, index.getHeight());
    long leafIndex = index.getLeafIndex(height);
    SpanOutcomes outcomes = getOutcomesAt(height);
    if (leafIndex > outcomes.getNodes().getLeafCount()) {
      throw describeUnrecorded(height, leafIndex);
    }
    outcomes.writeLeaf(leafIndex, leaf, codes);
  }

  @Override
  public void writeLeaves(MerkleAccumulator previous, List<OutcomeLeaf> leaves) {
    SpanOutcomes first = findWritableOutcomes(previous.leafCount());
    if (first != null) {
      first.restorePeaks(previous);
    }
    MerkleAccumulator accumulator = previous;
    for (OutcomeLeaf leaf : leaves) {
      BlockCodes block = leaf.outcomes();
      SpanOutcomes outcomes = findWritableOutcomes(accumulator.leafCount());
      if (outcomes == null && block != null) {
        outcomes = startOutcomesAt(block.firstIndex(), accumulator);
      }
      if (outcomes != null) {
        outcomes.writeLeaf(
            accumulator.leafCount(), leaf.hash(), block == null ? null : block.codes());
      }
      accumulator = accumulator.appendLeaf(leaf.hash());
    }
    sync();
  }

  /**
   * Starts new files above leaves whose hashes are lost. Returns null if {@code logIndex} is in a
   * gap.
   */
  private @Nullable SpanOutcomes startOutcomesAt(long logIndex, MerkleAccumulator previous) {
    return index.getSpans().stream()
        .flatMapToLong(span -> span.findHeightByIndex(logIndex).stream())
        .mapToObj(
            height ->
                new SpanBase(
                    height - 1,
                    new HeightEntry(0, logIndex, previous.leafCount()),
                    MerkleAccumulator.EMPTY,
                    previous,
                    Map.of()))
        .findFirst()
        .map(this::getOutcomes)
        .orElse(null);
  }

  private @Nullable SpanOutcomes findWritableOutcomes(long leafIndex) {
    return findOutcomes(
        outcomes ->
            outcomes.getFirstLeafIndex() <= leafIndex
                && leafIndex <= outcomes.getNodes().getLeafCount());
  }

  void applyHorizon(StoredHorizon horizon) {
    prunedLeafCount = horizon.createSpanBase().entry().leafCount();
    outcomesByBaseHeight.values().removeIf(outcomes -> !outcomes.applyHorizon(horizon));
  }

  void sync() {
    listOutcomes().forEach(SpanOutcomes::sync);
  }

  /** See {@link ExecutionStore#recordExecutedHeight}. */
  void recordExecutedHeight(long height) {
    if (height > executedHeight) {
      executedHeight = height;
    }
  }

  /** Returns whether execution of the last span no longer needs the block at {@code height}. */
  boolean hasExecutedBeyond(long height) {
    return height <= getLastBase().height()
        || height < Math.max(executedHeight, getLastOutcomes().getSnapshotHeight());
  }

  void checkFileSizes() {
    listOutcomes().forEach(SpanOutcomes::checkFileSizes);
  }

  /** See {@link ExecutionStore#readOutcomes}. */
  Bytes readOutcomes(long height, long leafIndex) {
    Bytes codes = findCodes(leafIndex);
    if (codes == null) {
      checkRecorded(height, leafIndex + 1);
      throw new HistoryUnavailableException("the outcome of block " + height);
    }
    return codes;
  }

  @Override
  public @Nullable Bytes findCodes(long leafIndex) {
    SpanOutcomes holder = findOutcomes(outcomes -> outcomes.hasOutcomes(leafIndex));
    return holder == null ? null : holder.readOutcomes(leafIndex);
  }

  /** See {@link ExecutionStore#proveOutcomes}. */
  MerkleProof proveOutcomes(long height, long certifiedHeight) {

    long leafCount = index.readLeafCount(certifiedHeight);
    checkRecorded(certifiedHeight, leafCount);
    return getNodes().proveLeaf(index.getLeafIndex(height, certifiedHeight), leafCount);
  }

  /** Refuses a height that execution of the last span has not reached. */
  void checkRecorded(long height, long requiredCount) {
    if (requiredCount > getLastOutcomes().getNodes().getLeafCount()
        && findWritableOutcomes(requiredCount) == null) {
      throw describeUnrecorded(height, requiredCount);
    }
  }

  private IllegalArgumentException describeUnrecorded(long height, long requiredCount) {
    return new IllegalArgumentException(
        "height %d needs the outcomes of %d non-empty blocks, but %d are recorded"
            .formatted(height, requiredCount, getOutcomesAt(height).getNodes().getLeafCount()));
  }

  @Override
  public MerkleNodes getNodes() {
    return AccumulatorFile.joinFiles(listOutcomes().stream().map(SpanOutcomes::getNodes).toList());
  }

  @Override
  public List<MissingOutcomes> listMissingOutcomes() {
    return findMissingLeaves().listRanges().stream()
        .map(
            range ->
                new MissingOutcomes(
                    range.baseHeight(),
                    range.endHeight(),
                    streamBasesWithState()
                        .map(SpanBase::outcomeAccumulator)
                        .filter(accumulator -> accumulator.leafCount() >= range.endHeight())
                        .findFirst()
                        .orElse(openingAccumulator)))
        .toList();
  }

  @Override
  public long countBlocksWithoutOutcomes() {
    HeightRanges missing = findMissingLeaves();
    long previousCount = 0;
    for (SpanIndex span : index.getSpans()) {
      missing.removeRange(new Span(previousCount, span.getBase().entry().leafCount()));
      previousCount = span.getLastEntry().leafCount();
    }
    return Span.countBlocks(missing.listRanges());
  }

  private HeightRanges findMissingLeaves() {
    HeightRanges missing = new HeightRanges();
    long leafCount = Math.max(getLastBase().entry().leafCount(), openingAccumulator.leafCount());
    long prunedCount = index.getSpans().getFirst().getBase().entry().leafCount();
    if (leafCount > prunedCount) {
      missing.addRange(new Span(prunedCount, leafCount));
    }
    streamHeldLeaves().forEach(missing::removeRange);
    // This is read last, because the horizon may move during this call.
    missing.removeRange(new Span(0, prunedLeafCount));
    return missing;
  }

  private Stream<Span> streamHeldLeaves() {
    return listOutcomes().stream().flatMap(outcomes -> outcomes.listHeldLeaves().stream());
  }

  @Override
  public long findNextOutcomes(long leafIndex) {
    return streamHeldLeaves()
        .filter(range -> range.endHeight() > leafIndex)
        .mapToLong(range -> Math.max(leafIndex, range.baseHeight()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public List<OutcomeLeaf> readLeaves(long firstIndex, long endIndex, int maxBytes) {
    List<OutcomeLeaf> leaves = new ArrayList<>();
    MerkleNodes nodes = getNodes();
    BlockCodes previous = null;
    long byteCount = 0;
    try {
      for (long leafIndex = firstIndex; leafIndex < endIndex; leafIndex++) {
        Bytes codes = findCodes(leafIndex);
        byteCount += codes == null ? 0 : codes.getLength();
        if (byteCount > maxBytes) {
          break;
        }
        previous =
            codes == null
                ? null
                : new BlockCodes(
                    previous == null ? readLogSize(leafIndex) : previous.getEndIndex(), codes);
        leaves.add(new OutcomeLeaf(nodes.getNode(0, leafIndex), previous));
      }
    } catch (HistoryUnavailableException e) {
      e.rethrowIfOutage();
      // The result ends before an unknown hash or log index.
    }
    return leaves;
  }

  /**
   * Returns the log size after {@code leafCount} leaves. In a gap it counts outcomes from either
   * end.
   */
  private long readLogSize(long leafCount) {
    for (int step : new int[] {-1, 1}) {
      long outcomeCount = 0;
      for (long count = leafCount; ; count += step) {
        OptionalLong logSize = index.findLogSize(count);
        if (logSize.isPresent()) {
          return logSize.getAsLong() - step * outcomeCount;
        }
        Bytes codes = findCodes(Math.min(count, count + step));
        if (codes == null) {
          break;
        }
        outcomeCount += codes.getLength();
      }
    }
    throw new HistoryUnavailableException("the log index of leaf " + leafCount);
  }

  List<Scrub.Part> createScrubParts() {
    return listOutcomes().stream()
        .flatMap(outcomes -> outcomes.createScrubParts().stream())
        .toList();
  }

  /** Returns the outcomes of the last span with a base state below {@code height}. */
  SpanOutcomes getOutcomesAt(long height) {
    return getOutcomes(
        streamBasesWithState()
            .filter(base -> base.height() < height)
            .reduce(index.getSpans().getFirst().getOrigin(), (_, later) -> later));
  }

  /** Returns all outcomes by ascending base height. */
  List<SpanOutcomes> listOutcomes() {
    streamBasesWithState().forEach(this::getOutcomes);
    return List.copyOf(outcomesByBaseHeight.values());
  }

  private @Nullable SpanOutcomes findOutcomes(Predicate<SpanOutcomes> condition) {
    return listOutcomes().reversed().stream().filter(condition).findFirst().orElse(null);
  }

  private Stream<SpanBase> streamBasesWithState() {
    return index.getSpans().stream()
        .map(SpanIndex::getOrigin)
        .filter(base -> base.hasState() && !isMerged(base.height()));
  }

  private boolean isMerged(long baseHeight) {
    return outcomesByBaseHeight.headMap(baseHeight).values().stream()
        .anyMatch(lower -> lower.getMergedHeight() >= baseHeight);
  }

  /**
   * Makes {@code lower} take over from {@code upper}, whose leaves it has copied. Only the
   * execution thread calls it.
   */
  void mergeSpans(SpanOutcomes lower, SpanOutcomes upper) {
    lower.replaceSpan(upper);
    removeMergedSpans();
  }

  void removeMergedSpans() {
    outcomesByBaseHeight.keySet().removeIf(this::isMerged);
  }

  private SpanBase getLastBase() {
    return index.getSpans().getLast().getOrigin();
  }

  private SpanOutcomes getLastOutcomes() {
    return getOutcomesAt(Long.MAX_VALUE);
  }

  private SpanOutcomes getOutcomes(SpanBase base) {
    return outcomesByBaseHeight.computeIfAbsent(
        base.height(), _ -> SpanOutcomes.createEmpty(reporter, base, indexBufferBytes));
  }
}
