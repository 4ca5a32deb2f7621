package org.zinnia.tierlog.core.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.zinnia.tierlog.core.context.RegionGroups;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * The hubs through which one leader of tier 2 reaches the other replicas.
 *
 * <p>A member that had to bypass its hub becomes the next hub. The leader cannot tell which of the
 * two is lying, so it blames neither, and prefers the one that it has replaced less often. Liars
 * can therefore take the role only as often as the correct members of their group lose it.
 */
final class HubTable {
  static final int NO_HUB = -1;

  private final ReplicaContext context;
  private final int hubTimeoutMs;
  private final IntPredicate isLaneLeader;
  private final List<Group> groups = new ArrayList<>();
  private final Map<Integer, Group> groupsByMember = new HashMap<>();
  private final int[] replacementCounts;

  /** Random, so that answering first does not make a member the hub. */
  private final int[] tieBreakers;

  /** The leader sends to {@code hub}, or with {@link #NO_HUB} to each of {@code members}. */
  record Route(int hub, List<Integer> members) {}

  private static final class Group {
    final List<Integer> members;

    /** The members for which the hub has passed on an invalid vote. */
    final Set<Integer> ignoredMembers = new HashSet<>();

    int hub = NO_HUB;
    int nextHub = NO_HUB;
    long appointedMs;

    /** When the first proposal since the hub's last report was sent. */
    long unansweredSinceMs = Long.MAX_VALUE;

    Group(List<Integer> members) {
      this.members = members;
    }

    Route getRoute() {
      return new Route(hub, members.stream().filter(member -> member != hub).toList());
    }
  }

  /** Creates a table without hubs. */
  HubTable(ReplicaContext context, Epoch epoch, IntPredicate isLaneLeader) {
    this.context = context;
    this.hubTimeoutMs = epoch.getTiming().hubTimeoutMs();
    this.isLaneLeader = isLaneLeader;
    this.replacementCounts = new int[epoch.getMembers().size()];
    this.tieBreakers = new int[replacementCounts.length];
    Arrays.setAll(tieBreakers, _ -> context.random().nextInt());
    for (List<Integer> members : listGroups(epoch, context.getSelf())) {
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

  /**
   * Updates the routes for a new proposal. A group whose hub has gone silent is addressed directly,
   * and its answers then yield the next hub.
   */
  void onProposal() {
    long nowMs = context.getNowMs();
    for (Group group : groups) {
      if (group.nextHub != NO_HUB || nowMs - group.unansweredSinceMs > hubTimeoutMs) {
        replaceHub(group);
      }
      group.unansweredSinceMs = Math.min(group.unansweredSinceMs, nowMs);
    }
  }

  List<Route> listRoutes() {
    return groups.stream().map(Group::getRoute).toList();
  }

  /** Reports that {@code member} has sent directly what no hub has delivered. */
  void onBypass(int member) {
    Group group = groupsByMember.get(member);
    if (group == null || group.members.size() == 1 || !mayReplaceHub(group, member)) {
      return;
    }
    Comparator<Integer> preference =
        Comparator.comparingInt(this::getPenalty).thenComparingInt(other -> tieBreakers[other]);
    if (group.nextHub == NO_HUB || preference.compare(member, group.nextHub) < 0) {
      group.nextHub = member;
    }
  }

  /** Returns the members that {@code sender} may report for: none unless it is a hub. */
  List<Integer> onReport(int sender) {
    Group group = groupsByMember.get(sender);
    if (group == null || group.hub != sender) {
      return List.of();
    }
    group.unansweredSinceMs = Long.MAX_VALUE;
    return group.members.stream().filter(member -> !group.ignoredMembers.contains(member)).toList();
  }

  /** Returns whether the next proposal will replace {@code hub}. */
  boolean isBypassed(int hub) {
    return getGroup(hub).nextHub != NO_HUB;
  }

  /**
   * Stops taking {@code member}'s votes from its hub, because each invalid one costs pairings. If
   * the member is correct and its vote is needed, it will bypass the hub.
   */
  void onInvalidVote(int member) {
    getGroup(member).ignoredMembers.add(member);
  }

  /** What was sent before a new hub's first proposal arrived is not held against that hub. */
  private boolean mayReplaceHub(Group group, int member) {
    return group.hub == NO_HUB
        || (member != group.hub
            && context.getNowMs() - group.appointedMs > hubTimeoutMs
            && getPenalty(member) <= getPenalty(group.hub));
  }

  private void replaceHub(Group group) {
    if (group.hub != NO_HUB) {
      replacementCounts[group.hub]++;
    }
    group.hub = group.nextHub;
    group.nextHub = NO_HUB;
    group.appointedMs = context.getNowMs();
    group.unansweredSinceMs = Long.MAX_VALUE;
    group.ignoredMembers.clear();
  }

  private int getPenalty(int member) {
    return replacementCounts[member] + (isLaneLeader.test(member) ? 1 : 0);
  }

  private Group getGroup(int member) {
    return Objects.requireNonNull(groupsByMember.get(member));
  }
}
