package org.zinnia.tierlog.consensus;

import java.util.List;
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

  /** Up to this many validators, a round trip also covers the leader's work for each of them. */
  private static final int FREE_FAN_OUT = 50;

  /**
   * Returns a bound on the time that a leader needs to send to every validator and read its answer,
   * besides the round trip. See journal/large-fan-out.md.
   */
  public static int computeFanOutMs(ValidatorSet validators) {
    return Math.max(0, validators.getSize() - FREE_FAN_OUT);
  }

  int getFanOutMs() {
    return computeFanOutMs(validators);
  }
}
