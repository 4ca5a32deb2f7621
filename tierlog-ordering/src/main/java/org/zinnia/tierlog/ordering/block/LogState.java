package org.zinnia.tierlog.ordering.block;

import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The log after a block, committed or not.
 *
 * @param cut the ordered tip of each lane
 * @param nextSequences the stream counters that this block changed
 * @param batches the batches that this block ordered
 * @param runs the runs that this block added
 */
public record LogState(
    List<LaneTip> cut,
    long logSize,
    MerkleAccumulator accumulator,
    Map<StreamId, Long> nextSequences,
    List<StoredBatch> batches,
    List<StoredRun> runs) {
  /** Returns the committed log, as the parent of the next block to be sequenced. */
  public static LogState createAt(EpochStart start) {
    return new LogState(
        start.getCut(),
        start.getCheckpoint().logSize(),
        start.logAccumulator(),
        Map.of(),
        List.of(),
        List.of());
  }
}
