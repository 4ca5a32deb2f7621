package org.zinnia.tierlog.dissemination.relay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.zinnia.tierlog.core.message.RelayRoles;
import org.zinnia.tierlog.core.service.RegionGroups;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Who sends a lane's batch to whom: a tree over all replicas, which each computes alone from the
 * leader's relay topology. The leader supplies a few relays of each region, its hubs. They supply
 * the rest of the committee, and all relays share the other replicas in proportion to their
 * weights.
 */
public final class RelayPlan {
  /** Up to this size, the leader supplies its whole committee. */
  private static final int MAX_FLAT_SIZE = Limits.MAX_MEMBERS;

  /** A relay exceeds its share by this fraction of it, before a copy leaves the region. */
  private static final int REGIONAL_SLACK_DIVISOR = 10;

  /** In an idle committee, one member of this many takes a lane's batches for all of them. */
  private static final int IDLE_GROUP_SIZE = 4;

  private static final int HASH_MULTIPLIER = 0x9e37_79b9;
  private static final int NONE = -1;

  private final Epoch epoch;
  private final ValidatorSet committee;
  private final int leader;
  private final List<Integer> relays;
  private final List<Integer> weights;
  private final Map<String, List<Integer>> relaysByRegion;

  // Indexed by member id.
  private final int[] relayParents;
  private final int[] copyCounts;
  private final int[] shares;

  /** Computes the plan of a relay topology that has at least one relay, and not the leader. */
  RelayPlan(Epoch epoch, ValidatorSet committee, int leader, RelayRoles roles) {
    this.epoch = epoch;
    this.committee = committee;
    this.leader = leader;
    this.relays = roles.relaySlots().stream().mapToObj(committee.getMembers()::get).toList();
    this.weights = roles.weights();
    this.relaysByRegion = groupByRegion(relays);
    this.relayParents = new int[epoch.getConfiguration().memberships().size()];
    this.copyCounts = new int[relayParents.length];
    this.shares = new int[relayParents.length];
    Arrays.fill(relayParents, NONE);
    List<Integer> outsiders = new ArrayList<>();
    for (ValidatorSet other : epoch.getCommitteesFrom(leader).subList(1, epoch.getLaneCount())) {
      boolean isIdle = roles.idleLanes().get(other.getEngine().lane());
      outsiders.addAll(isIdle ? assignIdleGroups(other) : other.getMembers());
    }
    // Both kinds are spread evenly, so the tree is balanced whether or not the absent are down.
    for (boolean isAbsent : List.of(false, true)) {
      Predicate<Integer> isOfKind = member -> roles.absentMembers().get(member) == isAbsent;
      Arrays.fill(copyCounts, 0);
      Arrays.fill(shares, 0);
      groupByRegion(committee.getMembers())
          .forEach(
              (region, members) -> assignHubs(region, members, roles.absentMembers(), isOfKind));
      assignOutsiders(outsiders.stream().filter(isOfKind).toList());
    }
  }

  /** Returns the plan that holds in an epoch until its first relay topology. */
  public static RelayPlan createFirst(Epoch epoch, ValidatorSet committee) {
    int leader = committee.getLeader(View.FIRST);
    BitSet relaySlots = new BitSet();
    relaySlots.set(0, committee.getSize());
    relaySlots.clear(committee.getIndex(leader));
    List<Integer> weights = Collections.nCopies(committee.getSize(), RelayRoles.MAX_WEIGHT);
    return new RelayPlan(
        epoch, committee, leader, new RelayRoles(relaySlots, weights, new BitSet(), new BitSet()));
  }

  /**
   * Returns how many relays a relay topology needs. A quorum always has that many besides the
   * leader.
   */
  static int getMinRelayCount(ValidatorSet committee) {
    return committee.getSize() / 2;
  }

  /**
   * Returns who supplies {@code member}, or -1 for the leader and for a replica of other epochs.
   */
  public int getRelayParent(int member) {
    return member < relayParents.length ? relayParents[member] : NONE;
  }

  List<Integer> getRelays() {
    return relays;
  }

  List<Integer> getWeights() {
    return weights;
  }

  List<Integer> listReceivers(int relayParent) {
    return IntStream.range(0, relayParents.length)
        .filter(member -> relayParents[member] == relayParent)
        .boxed()
        .toList();
  }

  /**
   * Splits a region's members into even groups of at most the square root of the committee. The
   * relays with the highest weights are the hubs.
   */
  private void assignHubs(
      String region, List<Integer> members, BitSet absentMembers, Predicate<Integer> isIncluded) {
    int size = committee.getSize();
    int maxGroupSize = size <= MAX_FLAT_SIZE ? 1 : (int) Math.ceil(Math.sqrt(size));
    long presentCount =
        members.stream().filter(member -> member != leader && !absentMembers.get(member)).count();
    List<Integer> hubs =
        relaysByRegion.getOrDefault(region, List.of()).stream()
            .sorted(Comparator.comparingInt(relay -> -getWeight(relay)))
            .limit(Math.ceilDiv(presentCount, maxGroupSize))
            .toList();
    for (int member : members) {
      if (member != leader && isIncluded.test(member)) {
        boolean isDirect = maxGroupSize == 1 || hubs.isEmpty() || hubs.contains(member);
        assignRelayParent(member, isDirect ? leader : findLeastLoaded(hubs));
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
      group.stream()
          .filter(member -> member != head)
          .forEach(member -> relayParents[member] = head);
    }
    return heads;
  }

  /**
   * Slot j supplies slot j of each other committee while it has room, so that a new relay topology
   * moves few receivers.
   */
  private void assignOutsiders(List<Integer> outsiders) {
    int copyCount = outsiders.size() + relays.stream().mapToInt(relay -> copyCounts[relay]).sum();
    divideCopies(copyCount);
    List<Integer> unassigned = new ArrayList<>();
    for (int member : outsiders) {
      int slot = epoch.getCommittees().get(epoch.getLane(member)).getIndex(member);
      int home = committee.getMembers().get(slot % committee.getSize());
      if (getRoom(home) > 0 && listNearRelays(member).contains(home)) {
        assignRelayParent(member, home);
      } else {
        unassigned.add(member);
      }
    }
    List<Integer> remote = new ArrayList<>();
    for (int member : unassigned) {
      int near = findNearRelay(member);
      if (near != NONE && getRoom(near) + shares[near] / REGIONAL_SLACK_DIVISOR > 0) {
        assignRelayParent(member, near);
      } else {
        remote.add(member);
      }
    }
    remote.forEach(member -> assignRelayParent(member, findLeastLoaded(relays)));
  }

  /** No weights give a relay more copies than the smallest relay topology would. */
  private void divideCopies(int copyCount) {
    int maxShare = Math.ceilDiv(copyCount, getMinRelayCount(committee));
    for (int fullShare = 1, total = 0; total < copyCount; fullShare++) {
      total = 0;
      for (int relay : relays) {
        shares[relay] = Math.min(maxShare, fullShare * getWeight(relay) / RelayRoles.MAX_WEIGHT);
        total += shares[relay];
      }
    }
  }

  /**
   * Each member ranks the relays by a fixed hash, so it keeps its relay parent while that has room.
   */
  private int findNearRelay(int member) {
    List<Integer> near = listNearRelays(member);
    return near.stream()
        .filter(relay -> getRoom(relay) > 0)
        .min(Comparator.comparingInt(relay -> (member + 1) * (relay + 1) * HASH_MULTIPLIER))
        .orElseGet(() -> findLeastLoaded(near));
  }

  private int getWeight(int relay) {
    return weights.get(committee.getIndex(relay));
  }

  private int getRoom(int relay) {
    return shares[relay] - copyCounts[relay];
  }

  private List<Integer> listNearRelays(int member) {
    return relaysByRegion.getOrDefault(getRegion(member), List.of());
  }

  private void assignRelayParent(int member, int relayParent) {
    relayParents[member] = relayParent;
    copyCounts[relayParent]++;
  }

  private int findLeastLoaded(List<Integer> candidates) {
    int best = NONE;
    for (int candidate : candidates) {
      if (best == NONE || getRoom(candidate) > getRoom(best)) {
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
