package org.zinnia.tierlog.lab.fault;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.tierlog.lab.cluster.ClusterRoles;
import org.zinnia.tierlog.lab.fault.FaultSelector.Role;
import org.zinnia.tierlog.protocol.cluster.Quorums;

/**
 * Turns selectors into members, for one run. {@code third:even} and {@code third:packed} are
 * resolved only once, and {@code third:random} depends only on the seed.
 */
public final class SelectorResolver {
  /** The load generators rank members by id, so this one offers the most. */
  public static final int BUSIEST_MEMBER = 0;

  /** Hosts sample the lanes' loads at slightly different times, and so compare them coarsely. */
  private static final int COARSE_LOAD_LEVELS = 5;

  /** Supplies the present roles. */
  @FunctionalInterface
  interface RoleSource {
    ClusterRoles readRoles() throws IOException;
  }

  private final int memberCount;
  private final boolean hasSeveralHosts;
  private final long seed;
  private final RoleSource source;
  private final Map<Role, List<Integer>> resolvedThirds = new EnumMap<>(Role.class);

  SelectorResolver(int memberCount, boolean hasSeveralHosts, long seed, RoleSource source) {
    this.memberCount = memberCount;
    this.hasSeveralHosts = hasSeveralHosts;
    this.seed = seed;
    this.source = source;
  }

  /** Resolves {@code role} for a cluster outside a lab. */
  public static List<Integer> resolveRole(Role role, ClusterRoles roles, int memberCount) {
    return new SelectorResolver(memberCount, false, 0, () -> roles).selectMembers(role, roles);
  }

  /** Draws f of the members, and returns them in ascending order. */
  public static List<Integer> drawRandomThird(int memberCount, long seed) {
    return new SplittableRandom(seed)
        .ints(0, memberCount)
        .distinct()
        .limit(Quorums.getFaultTolerance(memberCount))
        .sorted()
        .boxed()
        .toList();
  }

  /** Returns the members in ascending order. */
  List<Integer> resolveSelector(FaultSelector selector) throws IOException {
    return switch (selector) {
      case FaultSelector.Members listed -> listed.members();
      case Role role ->
          resolvedThirds.containsKey(role) ? resolvedThirds.get(role) : resolveCurrentRole(role);
    };
  }

  private List<Integer> resolveCurrentRole(Role role) throws IOException {
    if (role == Role.ALL) {
      return IntStream.range(0, memberCount).boxed().toList();
    }
    if (role == Role.RANDOM_THIRD) {
      return drawRandomThird(memberCount, seed);
    }
    List<Integer> members = selectMembers(role, source.readRoles());
    if (role == Role.EVEN_THIRD || role == Role.PACKED_THIRD) {
      resolvedThirds.put(role, members);
    }
    return members;
  }

  private List<Integer> selectMembers(Role role, ClusterRoles roles) {
    return listCandidates(role, roles)
        .limit(Quorums.getFaultTolerance(memberCount))
        .sorted()
        .toList();
  }

  /** Lists the members of a role, with those first that matter most if it has to be cut to f. */
  private Stream<Integer> listCandidates(Role role, ClusterRoles roles) {
    List<Integer> lanes = sortLanesByLoad(roles.laneOrderedBytes());
    return switch (role) {
      case TOP_LAYER_LEADER -> Stream.of(roles.topLayerLeader());
      case BUSIEST_LANE_LEADER -> Stream.of(roles.laneLeaders().get(lanes.getFirst()));
      case EVERY_LANE_LEADER ->
          lanes.stream()
              .map(roles.laneLeaders()::get)
              .filter(leader -> leader != roles.topLayerLeader());
      case EVERY_LEADER ->
          Stream.concat(
                  Stream.of(roles.topLayerLeader()), lanes.stream().map(roles.laneLeaders()::get))
              .distinct();
      case BUSIEST_COMMITTEE -> listLeadersFirst(role, roles, lanes.getFirst());
      case EVEN_THIRD, BUSIEST_THIRD ->
          lanes.stream()
              .flatMap(
                  lane ->
                      listLeadersFirst(role, roles, lane)
                          .limit(Quorums.getFaultTolerance(roles.committees().get(lane).size())));
      case PACKED_THIRD -> lanes.stream().flatMap(lane -> listLeadersFirst(role, roles, lane));
      case ALL, RANDOM_THIRD -> throw new AssertionError(role + " is resolved without roles");
    };
  }

  private static Stream<Integer> listLeadersFirst(Role role, ClusterRoles roles, int lane) {
    List<Integer> committee = roles.committees().get(lane);
    return Stream.of(
            List.of(roles.topLayerLeader(), roles.laneLeaders().get(lane)),
            role == Role.BUSIEST_THIRD ? List.of(BUSIEST_MEMBER) : List.<Integer>of(),
            committee)
        .flatMap(List::stream)
        .filter(committee::contains)
        .distinct();
  }

  /** Returns the lanes with the busiest first, and lanes of equal load in ascending order. */
  private List<Integer> sortLanesByLoad(List<Long> orderedBytes) {
    long levelBytes = hasSeveralHosts ? Collections.max(orderedBytes) / COARSE_LOAD_LEVELS + 1 : 1;
    return IntStream.range(0, orderedBytes.size())
        .boxed()
        .sorted(Comparator.comparingLong(lane -> -(orderedBytes.get(lane) / levelBytes)))
        .toList();
  }
}
