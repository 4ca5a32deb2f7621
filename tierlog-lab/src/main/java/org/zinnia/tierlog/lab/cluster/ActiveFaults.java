package org.zinnia.tierlog.lab.cluster;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.network.LinkFaults;

/** The faults in force in a lab: the content of its {@link FaultStateFile}. */
public record ActiveFaults(List<Entry> entries) {
  public static final ActiveFaults NONE = new ActiveFaults(List.of());

  private static final long CLOCK_SKEW_MS = 30_000;

  /**
   * One fault.
   *
   * @param owner the command that will undo it
   * @param index distinguishes the faults of one owner
   * @param members in ascending order, including those on other hosts
   * @param lie present if the effect is {@link FaultEffect#LYING}
   */
  public record Entry(
      ProcessId owner, int index, FaultEffect effect, List<Integer> members, @Nullable Lie lie) {}

  public Set<Lie> collectLies(int member) {
    return entries.stream()
        .filter(entry -> entry.members().contains(member))
        .flatMap(entry -> Stream.ofNullable(entry.lie()))
        .collect(Collectors.toUnmodifiableSet());
  }

  public boolean hasEffect(FaultEffect effect, int member) {
    return entries.stream()
        .anyMatch(entry -> entry.effect() == effect && entry.members().contains(member));
  }

  /**
   * Returns the step of the member's wall clock. A fault's members are ahead and behind in turn.
   */
  public long computeClockOffsetMs(int member) {
    return entries.stream()
        .filter(
            entry -> entry.effect() == FaultEffect.SKEWED_CLOCK && entry.members().contains(member))
        .mapToLong(
            entry -> entry.members().indexOf(member) % 2 == 0 ? CLOCK_SKEW_MS : -CLOCK_SKEW_MS)
        .sum();
  }

  public LinkFaults toLinkFaults() {
    return new LinkFaults(
        listGroups(FaultEffect.ISOLATED),
        listGroups(FaultEffect.OUTBOUND_BLOCKED),
        collectMembers(FaultEffect.LOSSY),
        collectMembers(FaultEffect.THROTTLED),
        collectMembers(FaultEffect.DELAYED));
  }

  private List<Set<Integer>> listGroups(FaultEffect effect) {
    return entries.stream()
        .filter(entry -> entry.effect() == effect)
        .map(entry -> Set.copyOf(entry.members()))
        .toList();
  }

  public Set<Integer> collectMembers(FaultEffect effect) {
    return listGroups(effect).stream().flatMap(Set::stream).collect(Collectors.toUnmodifiableSet());
  }
}
