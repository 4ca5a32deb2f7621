package org.zinnia.tierlog.client;

import java.util.List;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.LaneEvidence;

/**
 * What verified evidence proves: more than a third of this committee was faulty.
 *
 * @param cause {@code fork} or {@code invalid_batch}
 * @param doubleSigners the members that voted twice at one height of one view; empty if the
 *     evidence does not show who did
 */
public record CorruptedLane(
    long epoch, int lane, String cause, List<Integer> committee, List<Integer> doubleSigners) {
  static CorruptedLane create(LaneEvidence evidence, Epoch epoch) {
    int lane = evidence.getEngine().lane();
    List<Integer> committee =
        epoch.getCommittees().get(lane).getMembers().stream().sorted().toList();
    String cause = evidence instanceof LaneEvidence.Fork ? "fork" : "invalid_batch";
    return new CorruptedLane(
        epoch.getNumber(), lane, cause, committee, evidence.findDoubleSigners(epoch));
  }
}
