package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.zinnia.tierlog.lab.cluster.ClusterRoles;
import org.zinnia.tierlog.lab.fault.FaultSelector;
import org.zinnia.tierlog.lab.fault.SelectorResolver;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/** What the liars of a simulated cluster do, and where in the first epoch they are. */
public record LiarPlan(List<Lie> lies, Placement placement) {
  public static final LiarPlan NONE = new LiarPlan(List.of(), Placement.EVEN);

  /** One seed in this many has liars. */
  private static final int LYING_RUN_PERIOD = 3;

  /** No placement has more than f liars. */
  public enum Placement {
    /** As many of each committee as it tolerates, leaders first. */
    EVEN,
    /** Whole committees. */
    PACKED,
    /** One more than it tolerates in as many committees as possible, leaders first. */
    SPREAD,
    /** The first leader of tier 2, and others at random. */
    RANDOM
  }

  static LiarPlan draw(RandomGenerator random) {
    if (random.nextInt(LYING_RUN_PERIOD) != 0) {
      return NONE;
    }
    List<Lie> lies = new ArrayList<>(List.of(Lie.values()));
    // A flood takes far longer to simulate than a scenario does, and has its own runs.
    lies.remove(Lie.FLOOD);
    // These only cost time, and are measured at full load.
    lies.removeAll(
        List.of(
            Lie.DELAY_WORK,
            Lie.DELAY_TO_DEADLINES,
            Lie.CLAIM_HUBS,
            Lie.FALSIFY_OVERLOAD,
            Lie.THROTTLE_LANE,
            Lie.CLAIM_OVERLOAD));
    // These move many megabytes, or need a cluster of one lane, and have their own runs.
    lies.removeAll(
        List.of(Lie.OVERFILL_LANE, Lie.CLEAR_SIGNERS, Lie.FORGE_BATCHES, Lie.FORGE_BACKLOG));
    Collections.shuffle(lies, random);
    return new LiarPlan(
        lies.stream().limit(1 + random.nextInt(1 + random.nextInt(3))).sorted().toList(),
        Placement.values()[random.nextInt(Placement.values().length)]);
  }

  List<Integer> chooseMembers(Epoch epoch) {
    return lies.isEmpty() ? List.of() : placeMembers(placement, epoch);
  }

  /** Returns up to f members. */
  static List<Integer> placeMembers(Placement placement, Epoch epoch) {
    List<ValidatorSet> committees = epoch.getCommittees();
    int memberCount = epoch.getMembers().size();
    if (placement == Placement.RANDOM) {
      return epoch.getValidators().getCandidates(0).stream()
          .limit(Quorums.getFaultTolerance(memberCount))
          .sorted()
          .toList();
    }
    if (placement == Placement.SPREAD) {
      return committees.reversed().stream()
          .flatMap(
              committee ->
                  committee.getCandidates(0).stream()
                      .limit(committee.getSize() - committee.getQuorum() + 1))
          .limit(Quorums.getFaultTolerance(memberCount))
          .sorted()
          .toList();
    }
    return SelectorResolver.resolveRole(
        placement == Placement.PACKED
            ? FaultSelector.Role.PACKED_THIRD
            : FaultSelector.Role.EVEN_THIRD,
        createRoles(epoch),
        memberCount);
  }

  /**
   * Returns the roles in the first views. A light load uses only the first lanes, so they are the
   * busiest.
   */
  static ClusterRoles createRoles(Epoch epoch) {
    List<ValidatorSet> committees = epoch.getCommittees();
    return new ClusterRoles(
        0,
        epoch.getValidators().getLeader(View.FIRST),
        committees.stream().map(committee -> committee.getLeader(View.FIRST)).toList(),
        committees.stream().map(ValidatorSet::getMembers).toList(),
        LongStream.rangeClosed(1, committees.size()).boxed().toList().reversed());
  }
}
