package org.zinnia.tierlog.consensus;

import java.util.List;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * What distinguishes one engine instance from another.
 *
 * @param self this replica's member id
 * @param mayIdle true for a lane, whose leader sends heartbeats when it has no work; false for tier
 *     2, whose leader always commits and announces each commit at once
 * @param witnesses the other validators, in the order in which a restarted one asks them how far
 *     they are
 * @param witnessQuorum how many answers, counting its own, let it resume a stalled engine from its
 *     disk
 */
public record EngineConfig(
    ValidatorSet validators,
    int self,
    Signer signer,
    int proposalIntervalMs,
    int baseTimeoutMs,
    int roundTripMs,
    boolean mayIdle,
    List<Integer> witnesses,
    int witnessQuorum) {
  /** How far a proposal may be above its {@code justify}. */
  public static final int PIPELINE_DEPTH = 6;

  int getFanOutMs() {
    return Parameters.computeFanOutMs(validators.getSize());
  }
}
