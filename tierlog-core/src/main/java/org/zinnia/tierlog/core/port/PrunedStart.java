package org.zinnia.tierlog.core.port;

import java.util.List;
import java.util.function.Supplier;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * What an audit or an import of a pruned log starts from. Nothing in it is trusted.
 *
 * @param boundaries those that lead from the genesis to the epoch of the horizon's expiry, or
 *     further
 * @param stateReader returns the chunks of the state at the horizon, or none if they are damaged
 */
public record PrunedStart(
    Horizon horizon, List<OrderCertificate> boundaries, Supplier<List<Bytes>> stateReader) {
  /**
   * Verifies all but the state, and returns the epochs that the boundaries lead to.
   *
   * @throws InvalidProofException if a boundary or the horizon is invalid
   */
  public EpochChain verifyHorizon(Epoch firstEpoch) {
    EpochChain epochs = new EpochChain(firstEpoch);
    boundaries.forEach(epochs::addBoundary);
    horizon.verify(epochs);
    return epochs;
  }
}
