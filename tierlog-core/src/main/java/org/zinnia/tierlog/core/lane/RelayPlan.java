package org.zinnia.tierlog.core.lane;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.zinnia.tierlog.core.context.RegionGroups;
import org.zinnia.tierlog.core.message.RelayRoles;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Who sends a lane's batch to whom: a tree over all replicas, which each computes alone from the
 * leader's roster. The leader supplies a few relays of each region, its hubs. They supply the rest
 * of the committee, and all relays share the other replicas so that each sends equally many copies.
 */
public final class RelayPlan {
  /** Up to this size, the leader supplies its whole committee. */
  private static final int MAX_FLAT_SIZE = 8;

  /** A relay exceeds its equal share by this fraction of it, before a copy leaves the region. */
  private static final int REGIONAL_SLACK_DIVISOR = 10;

  /** In an idle committee, one member of this many takes a lane's batches for all of them. */
  private static final int IDLE_GROUP_SIZE = 4;

  private static final int NONE = -1;

  private final Epoch epoch;
  private final ValidatorSet committee;
  private final int leader;
  private final List<Integer> relays;
  private final Map<String, List<Integer>> relaysByRegion;

  // Indexed by member id.
  private final int[] suppliers;
  private final int[] copyCounts;

  /** Computes the plan of a roster that has at least one relay, and not the leader. */
  RelayPlan(Epoch epoch, ValidatorSet committee, int leader, RelayRoles roles) {
    this.epoch = epoch;
    this.committee = committee;
    this.leader = leader;
    this.relays = roles.relaySlots().stream().mapToObj(committee.getMembers()::get).toList();
    this.relaysByRegion = groupByRegion(relays);
    this.suppliers = new int[epoch.getMembers().size()];
    this.copyCounts = new int[suppliers.length];
    Arrays.fill(suppliers, NONE);
    List<Integer> outsiders = new ArrayList<>();
    for (ValidatorSet other : epoch.getCommitteesFrom(leader).subList(1, epoch.getLaneCount())) {
      boolean isIdle = roles.idleLanes().get(other.getEngine().lane());
      outsiders.addAll(isIdle ? assignIdleGroups(other) : other.getMembers());
    }
    // Both kinds are spread evenly, so the tree is balanced whether or not the absent are down.
    for (boolean isAbsent : List.of(false, true)) {
      Predicate<Integer> isOfKind = member -> roles.absentMembers().get(member) == isAbsent;
      Arrays.fill(copyCounts, 0);
      groupByRegion(committee.getMembers())
          .forEach((region, members) -> assignHubs(region, members, isOfKind));
      assignOutsiders(outsiders.stream().filter(isOfKind).toList());
    }
  }

  /** Returns the plan that holds in an epoch until its first roster. */
  public static RelayPlan createFirst(Epoch epoch, ValidatorSet committee) {
    int leader = committee.getLeader(View.FIRST);
    BitSet relaySlots = new BitSet();
    relaySlots.set(0, committee.getSize());
    relaySlots.clear(committee.getIndex(leader));
    return new RelayPlan(
        epoch, committee, leader, new RelayRoles(relaySlots, new BitSet(), new BitSet()));
  }

  /** Returns how many relays a roster needs. A quorum always has that many besides the leader. */
  static int getMinRelayCount(ValidatorSet committee) {
    return committee.getSize() / 2;
  }

  /**
   * Returns who supplies {@code member}, or -1 for the leader and for a replica of other epochs.
   */
  public int getSupplier(int member) {
    return member < suppliers.length ? suppliers[member] : NONE;
  }

  List<Integer> getRelays() {
    return relays;
  }

  List<Integer> listReceivers(int supplier) {
    return IntStream.range(0, suppliers.length)
        .filter(member -> suppliers[member] == supplier)
        .boxed()
        .toList();
  }

  /** Splits a region's members into even groups of at most the square root of the committee. */
  private void assignHubs(String region, List<Integer> members, Predicate<Integer> isIncluded) {
    int size = committee.getSize();
    int maxGroupSize = size <= MAX_FLAT_SIZE ? 1 : (int) Math.ceil(Math.sqrt(size));
    List<Integer> hubs =
        relaysByRegion.getOrDefault(region, List.of()).stream()
            .limit(Math.ceilDiv(members.size(), maxGroupSize))
            .toList();
    for (int member : members) {
      if (member != leader && isIncluded.test(member)) {
        boolean isDirect = maxGroupSize == 1 || hubs.isEmpty() || hubs.contains(member);
        assignSupplier(member, isDirect ? leader : findLeastLoaded(hubs));
      }
    }
  }

  /** Lets an idle committee supply itself, and returns the members that a relay must supply. */
  private List<Integer> assignIdleGroups(ValidatorSet idle) {
    List<Integer> heads = new ArrayList<>();
    for (List<Integer> group :
        RegionGroups.splitMembers(epoch, idle.getMembers(), IDLE_GROUP_SIZE)) {
      int head = group.get(committee.getEngine().lane() % group.size());
      heads.add(head);
      group.stream().filter(member -> member != head).forEach(member -> suppliers[member] = head);
    }
    return heads;
  }

  /**
   * Slot j supplies slot j of each other committee while it has room, so that a new roster moves
   * few receivers.
   */
  private void assignOutsiders(List<Integer> outsiders) {
    int copyCount = outsiders.size() + relays.stream().mapToInt(relay -> copyCounts[relay]).sum();
    int share = Math.ceilDiv(copyCount, relays.size());
    List<Integer> unassigned = new ArrayList<>();
    for (int member : outsiders) {
      int slot = epoch.getCommittees().get(epoch.getLane(member)).getIndex(member);
      int home = committee.getMembers().get(slot % committee.getSize());
      if (copyCounts[home] < share && listNearRelays(member).contains(home)) {
        assignSupplier(member, home);
      } else {
        unassigned.add(member);
      }
    }
    List<Integer> remote = new ArrayList<>();
    for (int member : unassigned) {
      int near = findLeastLoaded(listNearRelays(member));
      if (near != NONE && copyCounts[near] < share + share / REGIONAL_SLACK_DIVISOR) {
        assignSupplier(member, near);
      } else {
        remote.add(member);
      }
    }
    remote.forEach(member -> assignSupplier(member, findLeastLoaded(relays)));
  }

  private List<Integer> listNearRelays(int member) {
    return relaysByRegion.getOrDefault(getRegion(member), List.of());
  }

  private void assignSupplier(int member, int supplier) {
    suppliers[member] = supplier;
    copyCounts[supplier]++;
  }

  private int findLeastLoaded(List<Integer> candidates) {
    int best = NONE;
    for (int candidate : candidates) {
      if (best == NONE || copyCounts[candidate] < copyCounts[best]) {
        best = candidate;
      }
    }
    return best;
  }

  private Map<String, List<Integer>> groupByRegion(List<Integer> members) {
    return members.stream()
        .collect(Collectors.groupingBy(this::getRegion, LinkedHashMap::new, Collectors.toList()));
  }

  private String getRegion(int member) {
    return epoch.getMember(member).region();
  }
}
