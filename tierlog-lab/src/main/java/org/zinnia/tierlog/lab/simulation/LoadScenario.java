package org.zinnia.tierlog.lab.simulation;

import org.zinnia.tierlog.lab.network.NetworkProfile;

/**
 * A cluster whose machines have limited CPU, its load, and one fault.
 *
 * @param loadMegabytesPerS the offered rate of instruction bytes, of all members together
 * @param capacityMegabytesPerS what the mean machine can send and receive together
 * @param capacitySpreadPercent how far a machine's capacity differs from the mean at most
 * @param durationS for how long the run is measured, from the fault on
 */
public record LoadScenario(
    int memberCount,
    int committeeCount,
    NetworkProfile network,
    double loadMegabytesPerS,
    double capacityMegabytesPerS,
    int capacitySpreadPercent,
    Fault fault,
    int durationS) {
  public enum Fault {
    NONE,
    /** Tier 2's leader is killed. */
    KILL_TOP_LEADER,
    /** The leader of every lane is killed. */
    KILL_LANE_LEADERS,
    /** As many members of each committee as it tolerates are killed, leaders first. */
    KILL_THIRD,
    /** The same members stop, but their connections stay open. */
    SILENCE_THIRD,
    /** The same members withhold data. */
    WITHHOLD_THIRD,
    /** The members of whole committees equivocate, so that their lanes are suspended. */
    EQUIVOCATE_PACKED,
    /** The epoch ends, so that all committees are reshuffled. */
    END_EPOCH,
    /** {@link #KILL_THIRD} and an even split of 10 s, from whose end the run is measured. */
    HEAL_SPLIT
  }
}
