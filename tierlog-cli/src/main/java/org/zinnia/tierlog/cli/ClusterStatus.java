package org.zinnia.tierlog.cli;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Checkpoint;
import org.zinnia.tierlog.server.monitoring.HealthChecks;

/**
 * A summary of what the replicas say about themselves. Nothing in it is proven, so each
 * cluster-wide value comes from an answer that f liars cannot have put ahead of the correct ones.
 *
 * @param spareCount how many more active replicas may stop before the log does
 */
record ClusterStatus(
    long epoch,
    long height,
    long logSize,
    int topLayerLeader,
    long topLayerRound,
    int activeCount,
    int quorum,
    int spareCount,
    List<Lane> lanes,
    List<Replica> replicas) {
  /** The same limit as that of a replica's readiness check. */
  private static final long MAX_LAG_MS = HealthChecks.MAX_COMMIT_AGE_MS;

  static final String ACTIVE = "active";

  /** One replica's answer, and the local Unix time of its arrival. */
  record Answer(GetStatusResponse response, Checkpoint checkpoint, long receivedAtMs) {}

  /** {@code state} is ok, suspended, no_quorum or stalled. */
  record Lane(
      int lane, String state, @Nullable Integer leader, int activeCount, int size, int quorum) {}

  /**
   * {@code state} is active, recovering, behind or unreachable.
   *
   * @param lagMs the age of its last committed block, or null before its first
   * @param executionLagBlocks committed blocks that it has not executed
   */
  record Replica(
      int member,
      String name,
      int lane,
      String state,
      @Nullable Long height,
      @Nullable Long lagMs,
      @Nullable Long executionLagBlocks) {}

  /** Summarises {@code answers}, which are keyed by member and not empty. */
  static ClusterStatus create(Epoch epoch, Map<Integer, Answer> answers) {
    ValidatorSet validators = epoch.getValidators();
    List<Answer> newestFirst =
        answers.values().stream()
            .sorted(
                Comparator.comparingLong((Answer answer) -> answer.checkpoint().height())
                    .reversed())
            .toList();
    Answer reference =
        newestFirst.get(
            Math.min(Quorums.getFaultTolerance(validators.getSize()), newestFirst.size() - 1));
    List<Replica> replicas =
        validators.getMembers().stream()
            .map(member -> describeReplica(epoch, member, answers.get(member)))
            .toList();
    List<Lane> lanes =
        IntStream.range(0, epoch.getLaneCount())
            .mapToObj(lane -> describeLane(epoch, lane, reference, answers, replicas))
            .toList();
    int activeCount =
        (int) replicas.stream().filter(replica -> replica.state().equals(ACTIVE)).count();
    return new ClusterStatus(
        epoch.getNumber(),
        reference.checkpoint().height(),
        reference.checkpoint().logSize(),
        reference.response().getTopLayerLeader(),
        reference.response().getTopLayerRound(),
        activeCount,
        validators.getQuorum(),
        activeCount - validators.getQuorum(),
        lanes,
        replicas);
  }

  private static Replica describeReplica(Epoch epoch, int member, @Nullable Answer answer) {
    String name = epoch.getMember(member).name();
    int lane = epoch.getLane(member);
    if (answer == null) {
      return new Replica(member, name, lane, "unreachable", null, null, null);
    }
    long height = answer.checkpoint().height();
    long lagMs = Math.max(0, answer.receivedAtMs() - answer.checkpoint().timestampMs());
    boolean hasRecovered = answer.response().getActive() && answer.response().getLaneActive();
    String state = !hasRecovered ? "recovering" : lagMs > MAX_LAG_MS ? "behind" : ACTIVE;
    return new Replica(
        member,
        name,
        lane,
        state,
        height,
        height == 0 ? null : lagMs,
        Math.max(0, height - answer.response().getExecutedHeight()));
  }

  private static Lane describeLane(
      Epoch epoch,
      int lane,
      Answer reference,
      Map<Integer, Answer> answers,
      List<Replica> replicas) {
    ValidatorSet committee = epoch.getCommittees().get(lane);
    int activeCount =
        (int)
            replicas.stream()
                .filter(replica -> replica.lane() == lane && replica.state().equals(ACTIVE))
                .count();
    String state = "ok";
    if (reference.response().getSuspendedLanesList().contains(lane)) {
      state = "suspended";
    } else if (activeCount < committee.getQuorum()) {
      state = "no_quorum";
    } else if (answers.values().stream()
        .anyMatch(answer -> answer.response().getStalledLanesList().contains(lane))) {
      state = "stalled";
    }
    return new Lane(
        lane,
        state,
        findLeader(committee, lane, answers),
        activeCount,
        committee.getSize(),
        committee.getQuorum());
  }

  /** Returns the leader that most of the committee names. Other replicas learn it only later. */
  private static @Nullable Integer findLeader(
      ValidatorSet committee, int lane, Map<Integer, Answer> answers) {
    List<Integer> leaders =
        committee.getMembers().stream()
            .map(answers::get)
            .filter(answer -> answer != null && lane < answer.response().getLaneLeadersCount())
            .map(answer -> answer.response().getLaneLeaders(lane))
            .toList();
    return leaders.stream()
        .max(Comparator.comparingInt(leader -> Collections.frequency(leaders, leader)))
        .orElse(null);
  }
}
