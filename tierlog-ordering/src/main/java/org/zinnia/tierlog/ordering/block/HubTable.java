package org.zinnia.tierlog.ordering.block;
import java.util.stream.Stream;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.service.RegionGroups;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * The hubs through which one leader of tier 2 reaches the other replicas.
 *
 * <p>The leader cannot tell a lying hub from a lying member, so it blames nobody. A member that had
 * to bypass its hub is served directly for a while, and for longer each time. A hub that is silent,
 * or that most of its group bypasses, is dropped. A new hub can delay a block, so each takes longer
 * to be appointed.
 */
final class HubTable {
  static final int NO_HUB = -1;

  /** After this many block timeouts, all members return to their hubs. */
  private static final int RESET_INTERVAL_TIMEOUTS = 64;

  /** A member's first bypass of a hub lasts this many block timeouts. */
  private static final int FIRST_BYPASS_TIMEOUTS = 4;

  private static final int BACKOFF_FACTOR = 4;

  private final StepClock clock;
  private final RandomGenerator random;
  private final Timing timing;
  private final IntPredicate isLaneLeader;
  private final List<Group> groups = new ArrayList<>();
  private final Map<Integer, Group> groupsByMember = new HashMap<>();
  private final Deadline nextReset;

  /** The leader sends to {@code hub}, or with {@link #NO_HUB} to each of {@code members}. */
  record Route(int hub, List<Integer> members) {}

  /** A member is served directly for {@code durationMs}, until {@code endMs}. */
  private record Bypass(long durationMs, long endMs) {}

  private static final class Group {
    final List<Integer> members;
    final Set<Integer> bypassingMembers = new TreeSet<>();

    /** By member: its latest bypass of the present hub, which may have ended. */
    final Map<Integer, Bypass> bypasses = new HashMap<>();

    /** The members whose votes for the last proposal the hub may deliver. */
    final Set<Integer> routedMembers = new TreeSet<>();

    int hub = NO_HUB;

    /** When the first proposal since the hub's last report was sent. */
    long unansweredSinceMs = Long.MAX_VALUE;

    long backoffMs;
    long nextAppointmentMs;

    /** Until then, answers on the routes before the last change may still arrive. */
    long oldRoutesEndMs;

    Group(List<Integer> members) {
      this.members = members;
    }
  }

  /** Creates a table without hubs. The answers to the leader's claim yield the first ones. */
  HubTable(
      int self, StepClock clock, RandomGenerator random, Epoch epoch, IntPredicate isLaneLeader) {
    this.clock = clock;
    this.random = random;
    this.timing = epoch.getTiming();
    this.isLaneLeader = isLaneLeader;
    this.nextReset = new Deadline(clock);
    for (List<Integer> members : listGroups(epoch, self)) {
      Group group = new Group(members);
      groups.add(group);
      members.forEach(member -> groupsByMember.put(member, group));
    }
  }

  /** Returns the groups of the members other than {@code leader}. */
  static List<List<Integer>> listGroups(Epoch epoch, int leader) {
    List<Integer> others =
        epoch.getValidators().getMembers().stream().filter(member -> member != leader).toList();
    return RegionGroups.splitMembers(epoch, others, (int) Math.ceil(Math.sqrt(others.size())));
  }

  /** Updates the routes for a new proposal. */
  void onProposal() {
    long nowMs = clock.getNowMs();
    boolean isResetDue =
        nextReset.restartIfExpired((long) RESET_INTERVAL_TIMEOUTS * timing.blockTimeoutMs());
    for (Group group : groups) {
      if (isResetDue) {
        group.backoffMs = timing.hubTimeoutMs();
        group.nextAppointmentMs = nowMs;
      }
      if (group.hub == NO_HUB) {
        tryAppointHub(group);
      } else if (nowMs - group.unansweredSinceMs > timing.hubTimeoutMs()
          || 2 * group.bypassingMembers.size() > group.members.size()) {
        dropHub(group);
      } else if (isResetDue) {
        clearBypasses(group);
      } else {
        endExpiredBypasses(group);
      }
      group.routedMembers.clear();
      if (group.hub != NO_HUB) {
        group.routedMembers.addAll(group.members);
        group.routedMembers.removeAll(group.bypassingMembers);
        group.unansweredSinceMs = Math.min(group.unansweredSinceMs, nowMs);
      }
    }
  }

  /** Lists the routes of the last proposal: one for each hub, and then the direct one. */
  List<Route> listRoutes() {
    List<Route> routes = new ArrayList<>();
    List<Integer> directMembers = new ArrayList<>();
    for (Group group : groups) {
      if (group.hub != NO_HUB) {
        routes.add(
            new Route(
                group.hub,
                group.routedMembers.stream().filter(member -> member != group.hub).toList()));
      }
      group.members.stream()
          .filter(member -> !group.routedMembers.contains(member))
          .forEach(directMembers::add);
    }
    routes.add(new Route(NO_HUB, directMembers));
    return routes;
  }

  /** Lists the hubs, and the members that are served directly. */
List<Integer> listFirstHops() {
  return listRoutes().stream().flatMap(route -> route.hub() == NO_HUB ? route.members().stream() : Stream.of(route.hub())).toList();
}

/** Reports that {@code member} has sent directly what no hub has delivered. */
  void onBypass(int member) {
    Group group = groupsByMember.get(member);
    long nowMs = clock.getNowMs();
    if (group == null || member == group.hub || nowMs < group.oldRoutesEndMs) {
      return;
    }
    Bypass previous = group.bypasses.get(member);
    // Answers to the last direct proposals may still arrive after a member's return.
    boolean isReturning =
        previous != null && group.hub != NO_HUB && nowMs - previous.endMs() < timing.hubTimeoutMs();
    if (!isReturning && group.bypassingMembers.add(member)) {
      long durationMs =
          previous == null
              ? (long) FIRST_BYPASS_TIMEOUTS * timing.blockTimeoutMs()
              : BACKOFF_FACTOR * previous.durationMs();
      group.bypasses.put(member, new Bypass(durationMs, nowMs + durationMs));
    }
  }

  /** Most bypasses follow a pause of the member or of its hub, and would otherwise accumulate. */
  private void endExpiredBypasses(Group group) {
    long nowMs = clock.getNowMs();
    for (Map.Entry<Integer, Bypass> entry : group.bypasses.entrySet()) {
      if (entry.getValue().endMs() <= nowMs && group.bypassingMembers.remove(entry.getKey())) {
        entry.setValue(new Bypass(entry.getValue().durationMs(), nowMs));
      }
    }
  }

  boolean isBypassing(int member) {
    return getGroup(member).bypassingMembers.contains(member);
  }

  /** Returns the members that {@code sender} may report for: none unless it is a hub. */
  List<Integer> onReport(int sender) {
    Group group = groupsByMember.get(sender);
    if (group == null || group.hub != sender) {
      return List.of();
    }
    group.unansweredSinceMs = Long.MAX_VALUE;
    return List.copyOf(group.routedMembers);
  }

  /** Has {@code member} vote directly, where an invalid signature is provably its own. */
  void onInvalidVote(int member) {
    Group group = getGroup(member);
    group.routedMembers.remove(member);
    if (member == group.hub) {
      dropHub(group);
      group.routedMembers.clear();
    } else {
      // Finding an invalid share is expensive, so this bypass lasts until the next reset.
      group.bypassingMembers.add(member);
      group.bypasses.remove(member);
    }
  }

  private void dropHub(Group group) {
    group.hub = NO_HUB;
    group.nextAppointmentMs = clock.getNowMs() + group.backoffMs;
    group.backoffMs *= BACKOFF_FACTOR;
  }

  /** Those that have answered directly are alive. Answering first must not help a liar. */
  private void tryAppointHub(Group group) {
    if (group.members.size() == 1 || clock.getNowMs() < group.nextAppointmentMs) {
      return;
    }
    group.nextAppointmentMs = clock.getNowMs() + timing.hubTimeoutMs();
    if (!group.bypassingMembers.isEmpty()) {
      List<Integer> candidates = new ArrayList<>(group.bypassingMembers);
      Collections.shuffle(candidates, random);
      group.hub = Collections.min(candidates, Comparator.comparing(isLaneLeader::test));
      group.unansweredSinceMs = Long.MAX_VALUE;
      clearBypasses(group);
    }
  }

  private void clearBypasses(Group group) {
    group.bypassingMembers.clear();
    group.bypasses.clear();
    group.oldRoutesEndMs = clock.getNowMs() + timing.hubTimeoutMs();
  }

  private Group getGroup(int member) {
    return Objects.requireNonNull(groupsByMember.get(member));
  }
}
