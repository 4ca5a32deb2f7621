package org.zinnia.tierlog.lab.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.history.HistoryEvent.EpochStart;
import org.zinnia.tierlog.lab.history.HistoryEvent.Fault;
import org.zinnia.tierlog.protocol.cluster.Quorums;

/** What the fault lines imply: whose logs to trust, and when P4's time limit applies. */
final class FaultTimeline {
  static final long COMMIT_LIMIT_US = 5_000_000;

  /** The end of a fault that was never undone. It leaves room to add the limit. */
  private static final long NEVER_US = Long.MAX_VALUE - COMMIT_LIMIT_US;

  private static final Set<FaultAction> DISK_DAMAGING_ACTIONS =
      Set.of(FaultAction.CORRUPT_DISK, FaultAction.WIPE_DISK, FaultAction.ROLLBACK_DISK);

  private record Interval(long startUs, long endUs) {}

  private final List<Fault> faults;
  private final List<Interval> quorumLossIntervals = new ArrayList<>();
  private final Map<Integer, List<Interval>> exemptionsByMember = new HashMap<>();

  /** {@code epochs} are in ascending order, and the first starts at time 0. */
  FaultTimeline(List<Fault> faults, Collection<EpochStart> epochs) {
    this.faults = faults;
    TreeMap<Long, List<List<Integer>>> committeesByStart = new TreeMap<>();
    epochs.forEach(epoch -> committeesByStart.put(epoch.startUs(), epoch.committees()));
    TreeSet<Long> changeTimes = new TreeSet<>(committeesByStart.keySet());
    faults.forEach(fault -> changeTimes.addAll(List.of(fault.startUs(), getEndUs(fault))));
    for (long timeUs : changeTimes) {
      Set<Integer> faulty =
          findMembers(fault -> fault.startUs() <= timeUs && timeUs < getEndUs(fault));
      List<List<Integer>> committees = committeesByStart.floorEntry(timeUs).getValue();
      if (committees.stream().anyMatch(committee -> lacksQuorum(committee, faulty))) {
        quorumLossIntervals.add(
            new Interval(timeUs, Objects.requireNonNull(changeTimes.higher(timeUs))));
      }
    }
  }

  Set<Integer> findLiars() {
    return findMembers(fault -> fault.action().isLying());
  }

  Set<Integer> findMembersWithDamagedDisks() {
    return findMembers(fault -> DISK_DAMAGING_ACTIONS.contains(fault.action()));
  }

  /**
   * Returns the end of the first 5 s after {@code scheduledUs} in which, without interruption,
   * every committee has a fault-free quorum and the member's clients are not isolated.
   */
  long computeDeadlineUs(int member, long scheduledUs) {
    long clockStartUs = scheduledUs;
    for (Interval exemption : exemptionsByMember.computeIfAbsent(member, this::findExemptions)) {
      if (exemption.startUs() > clockStartUs + COMMIT_LIMIT_US) {
        break;
      }
      clockStartUs = Math.max(clockStartUs, exemption.endUs());
    }
    return clockStartUs + COMMIT_LIMIT_US;
  }

  private List<Interval> findExemptions(int member) {
    Stream<Interval> isolations =
        faults.stream()
            .filter(
                fault -> fault.action() == FaultAction.ISOLATE && fault.members().contains(member))
            .map(fault -> new Interval(fault.startUs(), getEndUs(fault)));
    return Stream.concat(quorumLossIntervals.stream(), isolations)
        .sorted(Comparator.comparingLong(Interval::startUs))
        .toList();
  }

  private Set<Integer> findMembers(Predicate<Fault> filter) {
    return faults.stream()
        .filter(filter)
        .flatMap(fault -> fault.members().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean lacksQuorum(List<Integer> committee, Set<Integer> faulty) {
    long faultyCount = committee.stream().filter(faulty::contains).count();
    return committee.size() - faultyCount < Quorums.getQuorum(committee.size());
  }

  private static long getEndUs(Fault fault) {
    return fault.endUs() == null ? NEVER_US : fault.endUs();
  }
}
