package org.zinnia.tierlog.core.ordering;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.zinnia.tierlog.core.context.RegionGroups;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * The hubs through which one leader of tier 2 reaches the other replicas. It cannot tell a lying
 * hub from a lying member, so it blames nobody: when anything goes wrong in a group, it addresses
 * that group directly for a while, and then tries its next member as the hub.
 */
final class HubTable {
  static final int NO_HUB = -1;

  private static final int STALL_TIMEOUTS = 4;

  /** Each invalid vote costs the leader pairings. */
  private static final int INVALID_VOTE_TIMEOUTS = 16;

  private final ReplicaContext context;
  private final Parameters parameters;
  private final IntPredicate isBusy;
  private final List<Group> groups = new ArrayList<>();
  private final Map<Integer, Group> groupsByMember = new HashMap<>();
  private final Map<Integer, Long> lastHeardMs = new HashMap<>();

  private long certifiedHeight = -1;
  private long certifiedMs;

  /** The leader sends to {@code hub}, or with {@link #NO_HUB} to each of {@code members}. */
  record Route(int hub, List<Integer> members) {}

  private static final class Group {
    final List<Integer> members;
    int hub = NO_HUB;
    int nextHubIndex;
    long directUntilMs = Long.MIN_VALUE;

    /** When the hub's next report is overdue. */
    long reportDueMs = Long.MAX_VALUE;

    Group(List<Integer> members, int firstHubIndex) {
      this.members = members;
      this.nextHubIndex = firstHubIndex;
    }

    Route getRoute() {
      return new Route(hub, members.stream().filter(member -> member != hub).toList());
    }
  }

  /** Creates a table without hubs. A member for which {@code isBusy} holds does not become one. */
  HubTable(ReplicaContext context, Epoch epoch, IntPredicate isBusy) {
    this.context = context;
    this.parameters = epoch.getParameters();
    this.isBusy = isBusy;
    for (List<Integer> members : listGroups(epoch, context.getSelf())) {
      Group group = new Group(members, context.random().nextInt(members.size()));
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

  /** Updates the routes for a new proposal whose {@code justify} is at {@code justifyHeight}. */
  void onProposal(long justifyHeight) {
    long nowMs = context.getNowMs();
    if (justifyHeight != certifiedHeight) {
      certifiedHeight = justifyHeight;
      certifiedMs = nowMs;
    }
    // Hubs that report and still withhold a quorum cannot be identified.
    boolean isStalled = nowMs - certifiedMs > parameters.blockTimeoutMs() / 2;
    for (Group group : groups) {
      if (group.hub == NO_HUB) {
        selectHub(group);
      } else if (isStalled || nowMs >= group.reportDueMs) {
        bypassHub(group, isStalled ? STALL_TIMEOUTS : 1);
      }
      if (group.hub != NO_HUB) {
        group.reportDueMs = Math.min(group.reportDueMs, nowMs + 2L * parameters.roundTripMs());
      }
    }
  }

  List<Route> listRoutes() {
    return groups.stream().map(Group::getRoute).toList();
  }

  /** Returns how many peers the leader must read answers from in each round. */
  int countSenders() {
    return groups.stream()
        .mapToInt(
            group ->
                group.hub == NO_HUB
                    ? (int) group.members.stream().filter(this::isAlive).count()
                    : 1)
        .sum();
  }

  void onDirectVote(int member) {
    lastHeardMs.put(member, context.getNowMs());
  }

  /** Returns the members that {@code sender} may report for: none unless it is a hub. */
  List<Integer> onReport(int sender) {
    Group group = groupsByMember.get(sender);
    if (group == null || group.hub != sender) {
      return List.of();
    }
    group.reportDueMs = Long.MAX_VALUE;
    return group.members;
  }

  void onConnectionLost(int member) {
    Group group = groupsByMember.get(member);
    if (group != null && group.hub == member) {
      bypassHub(group, 1);
    }
  }

  void onDirectRequest(int member) {
    Group group = groupsByMember.get(member);
    if (group != null) {
      bypassHub(group, 1);
    }
  }

  void onInvalidVote(int member) {
    bypassHub(Objects.requireNonNull(groupsByMember.get(member)), INVALID_VOTE_TIMEOUTS);
  }

  private void bypassHub(Group group, int timeoutCount) {
    group.hub = NO_HUB;
    group.reportDueMs = Long.MAX_VALUE;
    group.directUntilMs =
        Math.max(
            group.directUntilMs,
            context.getNowMs() + (long) timeoutCount * parameters.blockTimeoutMs());
  }

  private void selectHub(Group group) {
    int size = group.members.size();
    if (size == 1 || context.getNowMs() < group.directUntilMs) {
      return;
    }
    for (int count = 0; count < size && group.hub == NO_HUB; count++) {
      int member = group.members.get(group.nextHubIndex);
      group.nextHubIndex = (group.nextHubIndex + 1) % size;
      if (isAlive(member) && !isBusy.test(member)) {
        group.hub = member;
      }
    }
  }

  /** Even an idle leader proposes every half timeout. */
  private boolean isAlive(int member) {
    return lastHeardMs.getOrDefault(member, Long.MIN_VALUE)
        > context.getNowMs() - parameters.blockTimeoutMs() * 3L / 4;
  }
}
