package org.zinnia.tierlog.lab.simulation;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.simulation.cluster.Usage;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.View;

/**
 * What one {@link LoadSimulation} measured. An instruction belongs to the second of its creation.
 * Its latency counts from then or, if it waits for a split or a power cut, from the end of that.
 *
 * @param worstP99Ms the p99 of the worst second
 * @param worstSmallP99Ms the same without the three busiest members
 * @param fairP99Ms of the members that offer at most an equal share of what is saved
 * @param worstMemberP99Ms of the worst member outside the fault, in its worst 10 s window
 * @param recoveredS from when on each second's p99 is within 2 s, counted from the start of the
 *     fault or the end of an outage; null if the last second's is not
 * @param caughtUpS from when on no running replica is catching up, counted from the end of the
 *     fault; null if one still is in the last second
 * @param unsavedCount each of these instructions has its age at the end as its latency
 * @param goodputMegabytesPerS what was saved in the second half of the fault
 * @param duplicatePercent the batch bytes that were received and not stored, of those stored
 * @param pulledPercent the batch bytes that were pulled, of those stored
 */
public record LoadResult(
    LoadFault fault,
    long seed,
    long p50Ms,
    long worstP99Ms,
    long worstSmallP99Ms,
    long fairP99Ms,
    long worstMemberP99Ms,
    @Nullable Integer recoveredS,
    @Nullable Integer caughtUpS,
    long unsavedCount,
    long deposedHonestLaneLeaderCount,
    long deposedHonestTopLeaderCount,
    double goodputMegabytesPerS,
    double duplicatePercent,
    double pulledPercent,
    List<Integer> faultyMembers,
    List<Second> seconds,
    List<LeaderChange> leaderChanges,
    Map<StageTimer.Stage, StageTimer.Latency> stages) {

  /**
   * One second, numbered from the start of the fault.
   *
   * @param busiestEntryReplica what the busiest member sends through at its end
   */
  public record Second(int number, Latencies latencies, Traffic traffic, int busiestEntryReplica) {}

  /**
   * Of the instructions that were created in one second.
   *
   * @param busiestP99Ms of the busiest member
   * @param smallP99Ms of all but the three busiest members
   * @param savedMegabytes what was saved in that second, whenever it was created
   */
  public record Latencies(
      long p50Ms, long p99Ms, long busiestP99Ms, long smallP99Ms, double savedMegabytes) {}

  /**
   * The work of one second.
   *
   * @param total of all replicas
   * @param mean of the replicas that the fault does not select
   * @param maxBusyMs the CPU time of the busiest of those
   * @param maxLagBlocks how far the slowest running replica is behind at the end of the second
   */
  public record Traffic(
      long blockCount, Usage total, Usage mean, long maxBusyMs, long maxLagBlocks) {}

  /**
   * The first entry of an honest replica into a round.
   *
   * @param timeMs from the start of the fault
   * @param leader of the highest view of the round
   * @param firstProposalMs when an honest replica first stored a proposal of the round, if one did
   * @param isTransfer whether a better-placed leader took over from one of long standing
   */
  public record LeaderChange(
      long timeMs,
      EngineId engine,
      View view,
      int previousLeader,
      int leader,
      @Nullable Long firstProposalMs,
      boolean isTransfer) {}
}
