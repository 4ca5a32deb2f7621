package org.zinnia.tierlog.lab.simulation;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.cluster.ClusterRoles;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.fault.FaultSelector;
import org.zinnia.tierlog.lab.fault.SelectorResolver;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * The fault of a {@link LoadScenario}. Its name is an action or a lie, then a colon and a target if
 * it needs one: {@code pause:even}, {@code censor:packed}, {@code end_epoch}.
 *
 * @param lie null unless {@code action} is {@link Action#LIE}
 */
public record LoadFault(Action action, Target target, @Nullable Lie lie) {
  public enum Action {
    NONE,
    CRASH,
    /** The processes freeze, and their connections stay open. */
    PAUSE,
    /** Upload is capped at a tenth of its recent mean. */
    THROTTLE_UPLOAD,
    /** Each sync takes 250 ms longer. */
    SLOW_DISK,
    THROTTLE_CPU,
    STALL,
    /** Of all links. */
    TRIPLE_ROUND_TRIPS,
    LIE,
    /** The epoch ends, so that all committees are reshuffled. */
    END_EPOCH,
    /** The membership is partitioned into halves for 10 s. The target crashes and stays down. */
    SPLIT,
    /** Every machine is without power for 3 s. */
    CUT_POWER,
    /** The offered load is twice the sustainable one. */
    OVERLOAD_2X,
    /** The offered load is five times the sustainable one. */
    OVERLOAD_5X;

    /** Returns for how long the action leaves the cluster without a quorum. */
    int getOutageS() {
      return switch (this) {
        case SPLIT -> 10;
        case CUT_POWER -> 3;
        default -> 0;
      };
    }

    private boolean needsTarget() {
      return EnumSet.of(CRASH, PAUSE, THROTTLE_UPLOAD, SLOW_DISK, THROTTLE_CPU, STALL, LIE)
          .contains(this);
    }
  }

  public enum Target {
    NONE,
    TOP_LEADER,
    LANE_LEADERS,
    /** The leaders of both tiers. */
    LEADERS,
    /** The committee of the busiest member. */
    COMMITTEE,
    /** The replica of the busiest member. */
    BUSIEST,
    /** As many of each committee as it tolerates, with every leader and the busiest member. */
    EVEN,
    /** Whole committees, up to f members. */
    PACKED,
    /** Any f members, so that some lanes lose their quorum. */
    RANDOM
  }

  /** Lists the faults for which docs/reference/fault-results.md states a bound. */
  public static List<LoadFault> listStandardFaults() {
    Stream<String> failures =
        Stream.of(
            "none",
            "crash:top_leader",
            "pause:top_leader",
            "crash:lane_leaders",
            "end_epoch",
            "pause:committee",
            "crash:even",
            "pause:even",
            "pause:random",
            "throttle_cpu:even",
            "throttle_cpu:leaders",
            "stall:even",
            "triple_round_trips",
            "throttle_upload:leaders",
            "slow_disk:leaders",
            "split",
            "cut_power",
            "overload_2x",
            "overload_5x");
    Stream<String> lies =
        Arrays.stream(FaultAction.values())
            .filter(FaultAction::isLying)
            .flatMap(action -> Stream.of(action + ":even", action + ":packed"));
    return Stream.concat(failures, lies).map(LoadFault::parse).toList();
  }

  public static LoadFault parse(String name) {
    String[] parts = name.strip().toUpperCase(Locale.ROOT).split(":", 2);
    Lie lie = findConstant(Lie.values(), parts[0]);
    Action action = lie != null ? Action.LIE : findConstant(Action.values(), parts[0]);
    Target target = parts.length == 1 ? Target.NONE : findConstant(Target.values(), parts[1]);
    if (action == null
        || target == null
        || (action == Action.LIE && lie == null)
        || (action != Action.SPLIT && action.needsTarget() == (target == Target.NONE))) {
      throw new IllegalArgumentException(
          "fault is \"%s\", expected ACTION[:TARGET] as in %s"
              .formatted(name, listStandardFaults()));
    }
    return new LoadFault(action, target, lie);
  }

  private static <E extends Enum<E>> @Nullable E findConstant(E[] constants, String name) {
    return Arrays.stream(constants)
        .filter(constant -> constant.name().equals(name))
        .findAny()
        .orElse(null);
  }

  /** Resolves the target for the first views of {@code epoch}. Member 0 is the busiest. */
  List<Integer> selectMembers(Epoch epoch, RandomGenerator random) {
    ClusterRoles roles = LiarPlan.createRoles(epoch);
    int memberCount = epoch.getMembers().size();
    return switch (target) {
      case NONE -> List.of();
      case TOP_LEADER -> List.of(roles.topLayerLeader());
      case LANE_LEADERS -> roles.laneLeaders();
      case LEADERS ->
          SelectorResolver.resolveRole(FaultSelector.Role.EVERY_LEADER, roles, memberCount);
      case COMMITTEE -> roles.committees().get(epoch.getLane(SelectorResolver.BUSIEST_MEMBER));
      case BUSIEST -> List.of(SelectorResolver.BUSIEST_MEMBER);
      case EVEN ->
          SelectorResolver.resolveRole(FaultSelector.Role.BUSIEST_THIRD, roles, memberCount);
      case PACKED ->
          SelectorResolver.resolveRole(FaultSelector.Role.PACKED_THIRD, roles, memberCount);
      case RANDOM -> SelectorResolver.drawRandomThird(memberCount, random.nextLong());
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return ((lie != null ? lie.name() : action.name())
            + (target == Target.NONE ? "" : ":" + target))
        .toLowerCase(Locale.ROOT);
  }
}
