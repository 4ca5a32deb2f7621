package org.zinnia.tierlog.ordering.block;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Turns a cut into log indexes. A stream's instructions are accepted strictly in sequence:
 * duplicates are trimmed, and a bundle after a gap is dropped, as is one of an earlier term or of
 * another writer generation. It works on bundle headers, and never touches a payload.
 */
public final class Sequencer {
  private final ToLongFunction<StreamId> parentSequences;
  private final Map<StreamId, Long> nextSequences = new HashMap<>();
  private final List<StoredBatch> batches = new ArrayList<>();
  private final List<StoredRun> runs = new ArrayList<>();
  private long logSize;

  private Sequencer(long logSize, ToLongFunction<StreamId> parentSequences) {
    this.logSize = logSize;
    this.parentSequences = parentSequences;
  }

  /**
   * Sequences the batches between the parent's tips and {@code cut}, lane by lane. The first lane
   * rotates with the height, so that no lane is always ahead.
   */
  static LogState sequence(
      long height,
      LogState parent,
      ToLongFunction<StreamId> parentSequences,
      List<LaneTip> cut,
      List<Lane> lanes) {
    return sequenceBatches(
        height,
        parent,
        parentSequences,
        cut,
        lane ->
            lanes
                .get(lane)
                .getChain()
                .getPath(parent.cut().get(lane).batch().height(), cut.get(lane).batch()));
  }

  /** Sequences {@code cut}, given each lane's batches above the parent's tip in ascending order. */
  public static LogState sequenceBatches(
      long height,
      LogState parent,
      ToLongFunction<StreamId> parentSequences,
      List<LaneTip> cut,
      IntFunction<List<HeldBatch>> batchesByLane) {
    Sequencer sequencer = new Sequencer(parent.logSize(), parentSequences);
    for (int step = 0; step < cut.size(); step++) {
      batchesByLane.apply(Math.floorMod(height + step, cut.size())).forEach(sequencer::addBatch);
    }
    List<Run> runs = sequencer.runs.stream().map(StoredRun::run).toList();
    MerkleAccumulator accumulator =
        runs.isEmpty()
            ? parent.accumulator()
            : parent.accumulator().appendLeaf(Run.computeBlockRoot(runs));
    return new LogState(
        cut,
        sequencer.logSize,
        accumulator,
        sequencer.nextSequences,
        sequencer.batches,
        sequencer.runs);
  }

  private void addBatch(HeldBatch batch) {
    long term = batch.proposal().getView().getTerm();
    for (HeldBatch.Slot slot : batch.bundles()) {
      BundleHeader bundle = slot.header();
      long nextSequence = getNextSequence(bundle.stream());
      if (bundle.firstSequence() <= nextSequence
          && nextSequence < bundle.getEndSequence()
          && !bundle.isRevokedIn(term)
          && bundle.matchesGeneration(this::getNextSequence)) {
        Run run = new Run(bundle, (int) (nextSequence - bundle.firstSequence()), logSize);
        runs.add(new StoredRun(run, batches.size(), slot.offset(), slot.length()));
        nextSequences.put(bundle.stream(), bundle.getEndSequence());
        logSize = run.getEndIndex();
      }
    }
    batches.add(batch.stored());
  }

  private long getNextSequence(StreamId stream) {
    Long changed = nextSequences.get(stream);
    return changed == null ? parentSequences.applyAsLong(stream) : changed;
  }
}
