package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/**
 * Routes each read and write of execution to the {@link SpanOutcomes} of the span that it names.
 */
final class OutcomeStore implements ExecutionStore {
  private final DamageReporter reporter;
  private final LogIndex index;
  private final CommittedLog log;
  private final int indexBufferBytes;
  private final Map<SpanIndex, SpanOutcomes> outcomesBySpan = new ConcurrentHashMap<>();

  /** Opens the outcomes of every span, and reports to {@code findings} what it has to discard. */
  OutcomeStore(
      DamageReporter reporter,
      LogIndex index,
      CommittedLog log,
      int indexBufferBytes,
      Consumer<String> findings) {
    this.reporter = reporter;
    this.index = index;
    this.log = log;
    this.indexBufferBytes = indexBufferBytes;
    for (SpanIndex span : index.getSpans()) {
      outcomesBySpan.put(span, SpanOutcomes.open(reporter, span, indexBufferBytes, findings));
    }
  }

  @Override
  public void writeOutcomes(long height, Bytes outcomes, Hash leaf) {
    getOutcomesAt(height).writeOutcomes(height, outcomes, leaf);
  }

  @Override
  public void recordExecutedHeight(long height) {
    getOutcomesAt(height).setExecutedHeight(height);
  }

  /** Returns whether execution in this process no longer needs the block at {@code height}. */
  boolean hasExecutedBeyond(long height) {
    return !index.getSpanAt(height).getBase().hasState()
        || getOutcomesAt(height).getExecutedHeight() > height;
  }

  void checkFileSizes() {
    index.getSpans().forEach(span -> getOutcomes(span).checkFileSizes());
  }

  @Override
  public Bytes readOutcomes(long height) {
    return getReadableOutcomes(height).readOutcomes(height);
  }

  @Override
  public MerkleProof proveOutcomes(long height, long executedHeight) {
    Checks.checkRange("height", height, 1, executedHeight);
    long leafCount = index.readLeafCount(executedHeight);
    getOutcomes(index.getSpans().getLast()).checkRecorded(executedHeight, leafCount);
    return AccumulatorFile.joinFiles(
            index.getSpans().stream().map(span -> getOutcomes(span).getNodes()).toList())
        .proveLeaf(index.getSpanAt(height).getLeafIndex(height), leafCount);
  }

  @Override
  public void writeSnapshot(long height, List<Bytes> chunks) {
    getOutcomesAt(height).writeSnapshot(height, chunks);
  }

  @Override
  public List<Bytes> readSnapshot(long baseHeight) {
    return getOutcomes(index.getSpanFrom(baseHeight)).readSnapshot();
  }

  @Override
  public long getSnapshotHeight(long baseHeight) {
    return getOutcomes(index.getSpanFrom(baseHeight)).getSnapshotHeight();
  }

  @Override
  public boolean hasBaseState(long baseHeight) {
    return index.getSpanFrom(baseHeight).getBase().hasState();
  }

  @Override
  public List<Bytes> readBaseState(long baseHeight) {
    return log.readBaseSnapshot(index.getSpanFrom(baseHeight)).chunks();
  }

  List<Scrub.Part> createScrubParts() {
    return index.getSpans().stream()
        .flatMap(span -> getOutcomes(span).createScrubParts().stream())
        .toList();
  }

  /** A certified state covers the outcomes below its span, which backfill may not have reached. */
  private SpanOutcomes getReadableOutcomes(long height) {
    SpanOutcomes outcomes = getOutcomesAt(height);
    if (height <= index.getSpans().getLast().getBase().height() && !outcomes.hasOutcomes(height)) {
      throw new HistoryUnavailableException("the outcome of block " + height);
    }
    return outcomes;
  }

  private SpanOutcomes getOutcomesAt(long height) {
    Checks.checkRange("height", height, 0, index.getHeight());
    return getOutcomes(index.getSpanAt(height));
  }

  private SpanOutcomes getOutcomes(SpanIndex span) {
    return outcomesBySpan.computeIfAbsent(
        span, _ -> SpanOutcomes.createEmpty(reporter, span, indexBufferBytes));
  }
}
