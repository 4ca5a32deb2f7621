package org.zinnia.tierlog.core.port;

import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * What the store held when it was opened, besides committed blocks. The <em>current epoch</em> is
 * the one after the last committed boundary.
 *
 * @param engineStates the last state appended for each engine of the current epoch
 * @param batches the current epoch's batches above their lane's committed tip, in append order
 * @param blocks the current epoch's blocks above the committed height, in append order
 * @param tip the end of the committed log
 */
public record RecoveredState(
    RecoveryMarker marker,
    List<EngineState> engineStates,
    List<StoredBatch> batches,
    List<Proposal> blocks,
    LogTip tip) {
  /** The state of an empty disk. */
  public static final RecoveredState EMPTY =
      new RecoveredState(
          RecoveryMarker.BOTH,
          List.of(),
          List.of(),
          List.of(),
          new LogTip(null, Map.of(), MerkleAccumulator.EMPTY));
}
