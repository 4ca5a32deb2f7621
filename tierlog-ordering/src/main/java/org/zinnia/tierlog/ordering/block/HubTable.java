package org.zinnia.tierlog.ordering.block;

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
 * to bypass its hub is served directly from then on, and a hub that most of its group bypasses is
 * replaced. Only a change of routes can delay a block, so changes are made together and seldom.
 */
final class HubTable {
  static final int NO_HUB = -1;

  /**
   * Hubs are replaced too seldom for validators to take the resulting retries for a slow leader.
   */
  private static final int REVIEW_INTERVAL_TIMEOUTS = 4;

  /** One review in this many returns all members to their hubs. */
  private static final int REVIEWS_PER_RESET = 16;

  private final StepClock clock;
  private final RandomGenerator random;
  private final Timing timing;
  private final IntPredicate isLaneLeader;
  private final List<Group> groups = new ArrayList<>();
  private final Map<Integer, Group> groupsByMember = new HashMap<>();
  private final Deadline nextReview;

  /** Pending while answers on the routes before the last review may still arrive. */
  private final Deadline oldRoutesEnd;

  private int reviewCount;

  /** The leader sends to {@code hub}, or with {@link #NO_HUB} to each of {@code members}. */
  record Route(int hub, List<Integer> members) {}

  private static final class Group {
    final List<Integer> members;
    final Set<Integer> bypassingMembers = new TreeSet<>();

    /** The members whose votes for the last proposal the hub may deliver. */
    final Set<Integer> routedMembers = new TreeSet<>();

    int hub = NO_HUB;

    /** When the first proposal since the hub's last report was sent. */
    long unansweredSinceMs = Long.MAX_VALUE;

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
    this.nextReview = new Deadline(clock);
    this.oldRoutesEnd = new Deadline(clock);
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
    for (Group group : groups) {
      if (nowMs - group.unansweredSinceMs > timing.hubTimeoutMs()) {
        group.hub = NO_HUB;
      }
    }
    if (nextReview.restartIfExpired((long) REVIEW_INTERVAL_TIMEOUTS * timing.blockTimeoutMs())) {
      reviewCount++;
      groups.forEach(this::reviewGroup);
    }
    for (Group group : groups) {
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

  /** Reports that {@code member} has sent directly what no hub has delivered. */
  void onBypass(int member) {
    Group group = groupsByMember.get(member);
    if (group != null && member != group.hub && oldRoutesEnd.hasExpired()) {
      group.bypassingMembers.add(member);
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
      group.hub = NO_HUB;
      group.routedMembers.clear();
    } else {
      group.bypassingMembers.add(member);
    }
  }

  private void reviewGroup(Group group) {
    if (group.bypassingMembers.isEmpty() || group.members.size() == 1) {
      return;
    }
    boolean needsHub =
        group.hub == NO_HUB || 2 * group.bypassingMembers.size() > group.members.size();
    if (needsHub) {
      // Those that have answered directly are alive. Answering first must not help a liar.
      List<Integer> candidates = new ArrayList<>(group.bypassingMembers);
      Collections.shuffle(candidates, random);
      group.hub = Collections.min(candidates, Comparator.comparing(isLaneLeader::test));
      group.unansweredSinceMs = Long.MAX_VALUE;
    }
    if (needsHub || reviewCount % REVIEWS_PER_RESET == 0) {
      group.bypassingMembers.clear();
      oldRoutesEnd.restart(timing.hubTimeoutMs());
    }
  }

  private Group getGroup(int member) {
    return Objects.requireNonNull(groupsByMember.get(member));
  }
}
