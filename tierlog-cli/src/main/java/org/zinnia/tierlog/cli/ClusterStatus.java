package org.zinnia.tierlog.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.server.monitoring.HealthChecks;

/**
 * A summary of what the replicas say. Their answers are not proven, so a cluster-wide value needs
 * the support of more than f answers, and is null without it. A liar decides only its own row.
 *
 * @param height like {@code logSize}, null without a proof of freshness, since any number of
 *     replicas below a quorum may hold a log that a recovery plan has discarded
 * @param spareCount how many more replicas may stop or lose their disks. It is negative only if the
 *     active ones are no quorum; backfilling ones and those with a slow disk are active, but never
 *     spare.
 */
record ClusterStatus(
    long epoch,
    @Nullable Long height,
    @Nullable Long logSize,
    @Nullable Integer topLayerLeader,
    @Nullable Long topLayerRound,
    int activeCount,
    int quorum,
    int spareCount,
    List<Lane> lanes,
    List<Replica> replicas,
    List<Learner> learners,
    List<Observer> observers) {
  /** The same limit as that of a replica's readiness check. */
  private static final long MAX_LAG_MS = HealthChecks.MAX_COMMIT_AGE_MS;

  static final String ACTIVE = "active";
  static final String RECOVERING = "recovering";
  private static final String BACKFILLING = "backfilling";
  private static final String SLOW_DISK = "slow_disk";
  private static final String LANE_RECOVERING = "lane_recovering";

  /** One replica's answer, and the local Unix time of its arrival. */
  record Answer(GetStatusResponse response, Checkpoint checkpoint, long receivedAtMs) {}

  /**
   * {@code state} is ok, suspended, no_quorum or stalled.
   *
   * @param stallReportCount how many replicas call it stalled; only those that send to it can tell
   */
  record Lane(
      int lane,
      String state,
      @Nullable Integer leader,
      int activeCount,
      int size,
      int quorum,
      int stallReportCount) {}

  private record Leadership(long round, int leader) {}

  /**
   * {@code state} is active, backfilling, slow_disk, lane_recovering, recovering, behind or
   * unreachable.
   *
   * @param lagMs how long it has not committed, or how far its last block trails the others; null
   *     before its first
   * @param executionLagBlocks committed blocks that it has not executed
   */
  record Replica(
      int member,
      String name,
      int lane,
      String state,
      @Nullable Long height,
      @Nullable Long lagMs,
      @Nullable Long executionLagBlocks,
      @Nullable Long missingBlockCount) {}

  /**
   * A member that counts toward no quorum yet. {@code state} is syncing, learner or unreachable.
   */
  record Learner(int member, String name, String state, @Nullable Long height) {}

  /**
   * A standby or an observer of the caller. {@code state} is following, backfilling, behind,
   * syncing or unreachable.
   *
   * @param source the id of the node that feeds it
   */
  record Observer(
      int id,
      String name,
      String state,
      @Nullable Long height,
      @Nullable Long lagMs,
      @Nullable Integer source) {}

  /** Summarises {@code answers}, which are keyed by member. */
  static ClusterStatus create(Epoch epoch, Map<Integer, Answer> answers) {
    return create(epoch, answers, List.of());
  }

  static ClusterStatus create(
      Epoch epoch, Map<Integer, Answer> answers, List<Integer> observerIds) {
    ValidatorSet validators = epoch.getValidators();
    Reports<Answer> reports = Reports.collect(validators, answers);
    // Relative to this, the offset between the leader's clock and the local one cancels out.
    Long clockOffsetMs = reports.findBoundedValue(ClusterStatus::getClockOffsetMs);
    List<Replica> replicas =
        validators.getMembers().stream()
            .map(member -> describeReplica(epoch, member, answers.get(member), clockOffsetMs))
            .toList();
    Optional<Leadership> leadership =
        selectEpoch(reports, epoch)
            .listConfirmedValues(
                answer ->
                    new Leadership(
                        answer.response().getTopLayerRound(),
                        answer.response().getTopLayerLeader()))
            .stream()
            .max(Comparator.comparingLong(Leadership::round));
    int activeCount =
        countStates(replicas.stream(), ACTIVE, BACKFILLING, SLOW_DISK, LANE_RECOVERING);
    int completeCount = countStates(replicas.stream(), ACTIVE);
    int quorum = validators.getQuorum();
    return new ClusterStatus(
        epoch.getNumber(),
        null,
        null,
        leadership.map(Leadership::leader).orElse(null),
        leadership.map(Leadership::round).orElse(null),
        activeCount,
        quorum,
        Math.min(activeCount - quorum, Math.max(0, completeCount - quorum)),
        IntStream.range(0, epoch.getLaneCount())
            .mapToObj(lane -> describeLane(epoch, lane, answers, replicas))
            .toList(),
        replicas,
        epoch.getConfiguration().listActiveMembers().stream()
            .filter(epoch.getConfiguration()::isLearner)
            .map(member -> describeLearner(epoch, member, answers.get(member)))
            .toList(),
        observerIds.stream()
            .map(id -> describeObserver(epoch, id, answers.get(id), clockOffsetMs))
            .toList());
  }

  private static Observer describeObserver(
      Epoch epoch, int id, @Nullable Answer answer, @Nullable Long clockOffsetMs) {
    String name = epoch.getMember(id).name();
    if (answer == null) {
      return new Observer(id, name, "unreachable", null, null, null);
    }

    GetStatusResponse response = answer.response();
    long height = answer.checkpoint().height();
    long lagMs = computeLagMs(answer, clockOffsetMs);
    String state = "following";
    if (!response.getLifecycle().equals("learner")) {
      state = "syncing";
    } else if (lagMs > MAX_LAG_MS) {
      state = "behind";
    } else if (response.getMissingBlockCount() > 0) {
      state = BACKFILLING;
    }
    return new Observer(
        id, name, state, height, height == 0 ? null : lagMs, response.getFeedSource());
  }

  private static long computeLagMs(Answer answer, @Nullable Long clockOffsetMs) {
    return Math.max(
        answer.response().getCommitAgeMs(),
        clockOffsetMs == null ? 0 : clockOffsetMs - getClockOffsetMs(answer));
  }

  private static Learner describeLearner(Epoch epoch, int member, @Nullable Answer answer) {
    String name = epoch.getMember(member).name();
    if (answer == null) {
      return new Learner(member, name, "unreachable", null);
    }
    String state = answer.response().getLifecycle().equals("syncing") ? "syncing" : "learner";
    return new Learner(member, name, state, answer.checkpoint().height());
  }

  /** Returns this status with the height and the log size that a proof of freshness has shown. */
  ClusterStatus withFreshCheckpoint(Checkpoint fresh) {
    return new ClusterStatus(
        epoch,
        fresh.height(),
        fresh.logSize(),
        topLayerLeader,
        topLayerRound,
        activeCount,
        quorum,
        spareCount,
        lanes,
        replicas,
        learners,
        observers);
  }

  private static long getClockOffsetMs(Answer answer) {
    return answer.checkpoint().timestampMs() - answer.receivedAtMs();
  }

  /** Rounds, leaders and lanes mean nothing outside their epoch. */
  private static Reports<Answer> selectEpoch(Reports<Answer> reports, Epoch epoch) {
    return reports.selectAnswers(answer -> answer.response().getEpoch() == epoch.getNumber());
  }

  private static int countStates(Stream<Replica> replicas, String... states) {
    return (int) replicas.map(Replica::state).filter(Set.of(states)::contains).count();
  }

  private static Replica describeReplica(
      Epoch epoch, int member, @Nullable Answer answer, @Nullable Long clockOffsetMs) {
    String name = epoch.getMember(member).name();
    int lane = epoch.getLane(member);
    if (answer == null) {
      return new Replica(member, name, lane, "unreachable", null, null, null, null);
    }
    GetStatusResponse response = answer.response();
    long height = answer.checkpoint().height();
    long lagMs = computeLagMs(answer, clockOffsetMs);
    String state = ACTIVE;
    if (!response.getActive()) {
      state = RECOVERING;
    } else if (height == 0 || lagMs > MAX_LAG_MS) {
      state = "behind";
    } else if (!response.getLaneActive()) {
      state = LANE_RECOVERING;
    } else if (response.getMissingBlockCount() > 0) {
      state = BACKFILLING;
    } else if (response.getDiskSlow()) {
      state = SLOW_DISK;
    }
    return new Replica(
        member,
        name,
        lane,
        state,
        height,
        height == 0 ? null : lagMs,
        Math.max(0, height - response.getExecutedHeight()),
        response.getMissingBlockCount());
  }

  private static Lane describeLane(
      Epoch epoch, int lane, Map<Integer, Answer> answers, List<Replica> replicas) {
    ValidatorSet committee = epoch.getCommittees().get(lane);
    Reports<Answer> reports = selectEpoch(Reports.collect(epoch.getValidators(), answers), epoch);
    Reports<Answer> stallReports =
        reports.selectAnswers(answer -> answer.response().getStalledLanesList().contains(lane));
    int activeCount =
        countStates(
            replicas.stream().filter(replica -> replica.lane() == lane),
            ACTIVE,
            BACKFILLING,
            SLOW_DISK);
    String state = "ok";
    if (reports
        .selectAnswers(answer -> answer.response().getSuspendedLanesList().contains(lane))
        .hasCorrectAnswer()) {
      state = "suspended";
    } else if (activeCount < committee.getQuorum()) {
      state = "no_quorum";
    } else if (stallReports.hasCorrectAnswer()) {
      state = "stalled";
    }
    // Only the committee is asked for the leader, since other replicas learn it later.
    Integer leader =
        selectEpoch(Reports.collect(committee, answers), epoch)
            .selectAnswers(answer -> lane < answer.response().getLaneLeadersCount())
            .listConfirmedValues(answer -> answer.response().getLaneLeaders(lane))
            .stream()
            .findFirst()
            .orElse(null);
    return new Lane(
        lane,
        state,
        leader,
        activeCount,
        committee.getSize(),
        committee.getQuorum(),
        stallReports.answers().size());
  }
}
