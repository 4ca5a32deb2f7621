package org.zinnia.tierlog.lab.bench;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.fault.Fault;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.fault.FaultSelector;

/**
 * What a fault cost, from 2 s before its start until 2 s before the next fault or the run's end.
 *
 * @param worstSecondP99Ms null if infinite
 * @param worstMemberWindowP99Ms of the members that no fault had selected; null if infinite
 * @param backlogS from the end of the fault to the last receipt that took over 2 s; null if an
 *     instruction got none
 * @param recoveredS from the start of the fault to the end of the last second with a p99 above 2 s
 * @param deposedHonestLaneLeaderCount deposed leaders that no fault of that period had selected
 */
public record FaultImpact(
    double atS,
    FaultAction action,
    FaultSelector selector,
    @Nullable Double worstSecondP99Ms,
    @Nullable Double worstMemberWindowP99Ms,
    @Nullable Double backlogS,
    long recoveredS,
    long deposedHonestLaneLeaderCount,
    long deposedHonestTopLeaderCount) {
  /** A fault also delays the instructions that are in flight at its start. */
  private static final int LEAD_S = 2;

  public static final int LATENCY_BOUND_MS = 2000;

  /**
   * Returns one impact for each entry of the schedule. {@code faults} is sorted by start, and may
   * repeat an entry.
   */
  static List<FaultImpact> computeImpacts(
      List<BenchResult.ResolvedFault> faults,
      List<BenchResult.Window> timeline,
      List<BenchResult.Deposition> depositions,
      MemberLatencies members,
      Map<Integer, Long> lastLateReceiptsUs) {
    Set<Fault> entries = new HashSet<>();
    List<FaultImpact> impacts = new ArrayList<>();
    for (BenchResult.ResolvedFault fault : faults) {
      if (entries.add(
          new Fault(fault.atS(), fault.action(), fault.selector(), fault.durationS()))) {
        impacts.add(
            computeImpact(fault, faults, timeline, depositions, members, lastLateReceiptsUs));
      }
    }
    return impacts;
  }

  private static FaultImpact computeImpact(
      BenchResult.ResolvedFault fault,
      List<BenchResult.ResolvedFault> faults,
      List<BenchResult.Window> timeline,
      List<BenchResult.Deposition> depositions,
      MemberLatencies members,
      Map<Integer, Long> lastLateReceiptsUs) {
    long startS = getStartS(fault) - LEAD_S;
    long endS =
        faults.stream()
                .filter(next -> next.atS() > fault.atS())
                .mapToLong(FaultImpact::getStartS)
                .min()
                .orElse(Long.MAX_VALUE)
            - LEAD_S;
    List<BenchResult.Window> seconds =
        timeline.stream()
            .filter(second -> second.startS() >= startS && second.startS() < endS)
            .toList();
    Set<Integer> faultyMembers =
        faults.stream()
            .filter(other -> getStartS(other) - LEAD_S < endS && other.endUs() >= fault.startUs())
            .flatMap(other -> other.members().stream())
            .collect(Collectors.toSet());
    List<BenchResult.Deposition> honest =
        depositions.stream()
            .filter(
                deposition ->
                    deposition.timeUs() / 1_000_000 >= startS
                        && deposition.timeUs() / 1_000_000 < endS
                        && !faultyMembers.contains(deposition.leader()))
            .toList();
    double worstMs = seconds.stream().mapToDouble(FaultImpact::getP99Ms).max().orElse(0);
    long backlogEndUs =
        lastLateReceiptsUs.entrySet().stream()
            .filter(second -> second.getKey() >= startS && second.getKey() < endS)
            .mapToLong(Map.Entry::getValue)
            .reduce(fault.endUs(), Math::max);
    return new FaultImpact(
        fault.atS(),
        fault.action(),
        fault.selector(),
        Double.isInfinite(worstMs) ? null : worstMs,
        members.computeWorstWindowP99Ms(startS, endS, faultyMembers),
        seconds.stream().anyMatch(second -> second.savedCount() < second.offeredCount())
            ? null
            : (backlogEndUs - fault.endUs()) / 1e6,
        seconds.stream()
            .filter(second -> getP99Ms(second) > LATENCY_BOUND_MS)
            .mapToLong(second -> second.startS() + 1 - getStartS(fault))
            .reduce(0, Math::max),
        honest.stream().filter(deposition -> deposition.lane() != null).count(),
        honest.stream().filter(deposition -> deposition.lane() == null).count());
  }

  private static long getStartS(BenchResult.ResolvedFault fault) {
    return Math.round(fault.startUs() / 1e6);
  }

  private static double getP99Ms(BenchResult.Window second) {
    return Objects.requireNonNullElse(second.p99Ms(), Double.POSITIVE_INFINITY);
  }
}
