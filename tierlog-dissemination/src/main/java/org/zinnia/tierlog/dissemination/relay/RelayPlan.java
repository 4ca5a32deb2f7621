package org.zinnia.tierlog.dissemination.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The shallow, balanced tree in which a lane's batches travel while nothing fails. The leader
 * supplies a few validators of each region, its <em>hubs</em>. They supply the region's other
 * validators, and all of those supply its other replicas. A replica's parent in this tree is its
 * <em>planned parent</em>.
 */
public final class RelayPlan {
  /** The relay parent of a replica that has none. */
  public static final int NONE = -1;

  /** Up to this size, the leader supplies its whole committee. */
  private static final int MAX_FLAT_SIZE = 8;

  /**
   * A batch whose copies for the whole committee are smaller than this is not worth a hub. The
   * leader uploads up to this much in each interval, so it must fit a slow link.
   */
  private static final int MAX_DIRECT_BYTES = 256 << 10;

  /** Replicas outside the committee relay too, where validators would have more receivers. */
  private static final int MAX_RECEIVER_COUNT = 14;

  /** How many receivers such a replica takes, beside those of its own lane. */
  private static final int OUTSIDE_RECEIVER_COUNT = 3;

  /** The target load fills this many lanes, and the others are spare. */
  static final int MAX_BUSY_LANES = 12;

  private final Map<Integer, Integer> parents = new LinkedHashMap<>();
  private final Map<Integer, Integer> receiverCounts = new HashMap<>();

  private RelayPlan() {}

  /** Returns the plan for an epoch's first leaders, which every replica computes alone. */
  public static RelayPlan createFirst(Epoch epoch, ValidatorSet committee) {
    int leader = committee.getLeader(committee.getFirstView());
    int topLayerLeader = epoch.getValidators().getLeader(epoch.getValidators().getFirstView());
    List<Integer> hubs =
        selectHubs(
            epoch, committee, committee.getFirstView(), _ -> true, hub -> hub == topLayerLeader);
    List<Integer> validators =
        committee.getMembers().stream().filter(member -> member != leader).toList();
    RelayPlan plan = new RelayPlan();
    validators.forEach(
        member -> plan.assignParent(member, findHub(epoch, committee, leader, hubs, member)));

    List<Integer> relays = validators.stream().filter(member -> member != topLayerLeader).toList();
    List<Integer> outsiders = listOutsiders(epoch, committee);
    Map<String, List<Integer>> relaysByRegion = groupByRegion(epoch, relays);
    int meanCount =
        Math.ceilDiv(
            outsiders.size() + validators.size() - hubs.size(), Math.max(1, relays.size()));
    List<Integer> allRelays = relays.isEmpty() ? validators : relays;
    List<Integer> remote = new ArrayList<>();
    groupByRegion(epoch, outsiders)
        .forEach(
            (region, members) -> {
              List<Integer> near = relaysByRegion.getOrDefault(region, List.of());
              int nearCount =
                  plan.assignUpTo(
                      members, near, Math.min(meanCount + meanCount / 10, MAX_RECEIVER_COUNT));
              if (meanCount <= MAX_RECEIVER_COUNT) {
                remote.addAll(members.subList(nearCount, members.size()));
              } else {
                remote.addAll(members.subList(0, nearCount == 0 ? 1 : 0));
                plan.assignSecondLevel(members, Math.max(1, nearCount));
              }
            });
    var _ = plan.assignUpTo(remote, allRelays, Integer.MAX_VALUE);
    return plan;
  }

  /** Returns whether the leader supplies all validators itself. */
  static boolean isFlat(ValidatorSet committee) {
    return committee.getSize() <= MAX_FLAT_SIZE;
  }

  /** Returns whether the batch goes through hubs. The leader sends a smaller one to all members. */
  public static boolean isLarge(ValidatorSet committee, Proposal batch) {
    return (long) batch.getBatch().byteCount() * (committee.getSize() - 1) > MAX_DIRECT_BYTES;
  }

  /**
   * Returns one hub for each group of up to the square root of the committee, among a region's
   * members that are present. A new leader keeps most hubs. Every second one shifts them, in case
   * all of them withhold.
   *
   * @param isBusy whether a member should be a hub only for lack of others
   */
  static List<Integer> selectHubs(
      Epoch epoch, ValidatorSet committee, View view, IntPredicate isPresent, IntPredicate isBusy) {
    List<Integer> validators = new ArrayList<>(committee.getMembers());
    validators.remove(Integer.valueOf(committee.getLeader(view)));
    if (isFlat(committee)) {
      return validators;
    }
    Collections.rotate(
        validators,
        (int) ((view.round() - committee.getFirstView().round()) / 2 % validators.size()));
    int groupSize = (int) Math.ceil(Math.sqrt(committee.getSize()));
    return groupByRegion(epoch, validators.stream().filter(isPresent::test).toList())
        .values()
        .stream()
        .flatMap(
            members ->
                members.stream()
                    .sorted(Comparator.comparing(isBusy::test))
                    .limit(Math.ceilDiv(members.size(), groupSize)))
        .toList();
  }

  /** Returns the planned parent of a validator other than the leader. */
  static int findHub(
      Epoch epoch, ValidatorSet committee, int leader, List<Integer> hubs, int validator) {
    if (hubs.isEmpty() || hubs.contains(validator)) {
      return leader;
    }
    String region = epoch.getMember(validator).region();
    List<Integer> nearHubs = groupByRegion(epoch, hubs).getOrDefault(region, hubs);
    long index =
        committee.getMembers().stream()
            .takeWhile(member -> member != validator)
            .filter(member -> member != leader && !hubs.contains(member))
            .filter(member -> epoch.getMember(member).region().equals(region))
            .count();
    return nearHubs.get((int) (index % nearHubs.size()));
  }

  /** Returns {@link #NONE} for the leader, and for a replica of other epochs. */
  public int getRelayParent(int member) {
    return parents.getOrDefault(member, NONE);
  }

  public List<Integer> listReceivers(int relayParent) {
    return parents.keySet().stream()
        .filter(member -> getRelayParent(member) == relayParent)
        .toList();
  }

  /**
   * The first of each region may have to relay. They are members of spare lanes if there are any,
   * and others for each lane.
   */
  private static List<Integer> listOutsiders(Epoch epoch, ValidatorSet committee) {
    List<Integer> outsiders = new ArrayList<>();
    for (boolean isSpare : List.of(true, false)) {
      List<Integer> members = new ArrayList<>(epoch.getValidators().getMembers());
      members.removeIf(
          member ->
              committee.contains(member) || isSpare != (epoch.getLane(member) >= MAX_BUSY_LANES));
      int laneCount = Math.min(epoch.getLaneCount(), MAX_BUSY_LANES);
      Collections.rotate(members, members.size() * committee.getEngine().lane() / laneCount);
      outsiders.addAll(members);
    }
    return outsiders;
  }

  /**
   * Returns how many of {@code members} it has given to relays with fewer than {@code maxCount}
   * receivers.
   */
  private int assignUpTo(List<Integer> members, List<Integer> relays, int maxCount) {
    for (int index = 0; index < members.size(); index++) {
      int relay = findLeastLoaded(relays);
      if (relay == NONE || receiverCounts.getOrDefault(relay, 0) >= maxCount) {
        return index;
      }
      assignParent(members.get(index), relay);
    }
    return members.size();
  }

  private void assignSecondLevel(List<Integer> members, int firstIndex) {
    for (int index = firstIndex; index < members.size(); index++) {
      assignParent(members.get(index), members.get((index - firstIndex) / OUTSIDE_RECEIVER_COUNT));
    }
  }

  private int findLeastLoaded(List<Integer> relays) {
    return relays.stream()
        .min(Comparator.comparingInt(relay -> receiverCounts.getOrDefault(relay, 0)))
        .orElse(NONE);
  }

  private void assignParent(int member, int parent) {
    parents.put(member, parent);
    receiverCounts.merge(parent, 1, Integer::sum);
  }

  private static Map<String, List<Integer>> groupByRegion(Epoch epoch, List<Integer> members) {
    return members.stream()
        .collect(
            Collectors.groupingBy(
                member -> epoch.getMember(member).region(),
                LinkedHashMap::new,
                Collectors.toList()));
  }
}
