package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.StreamId;

/** The log's time under wrong clocks: bugs 6 and 7. All times are virtual. */
class LogTimeTest {
  private static final long MAX_DRIFT_MS = Duration.ofMinutes(2).toMillis();
  private static final long MINUTE_MS = Duration.ofMinutes(1).toMillis();
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private final Cluster cluster =
      Fixtures.startCluster(
          ClusterSpec.create(4, 1, Scenario.CONTINENTAL), Invariant::createSafetyInvariants);
  private final List<Machine> machines = cluster.getMachines();
  private final Machine leader;
  private final List<Machine> followers = new ArrayList<>(machines);

  LogTimeTest() {
    runFor(4000);
    leader = machines.get(machines.getFirst().getStatus().topLayerLeader());
    followers.remove(leader);
  }

  /** Bug 7. No clock moves far enough for its own replica to notice a step. */
  @Test
  void aSlowLeaderCannotBackdateABlockAfterAnOutage() {
    Runnable heal = Fixtures.partition(cluster, List.of(leader, followers.getFirst()));
    runFor(30_000);
    leader.setClockSkewMs(-110_000);
    followers.forEach(follower -> follower.setClockSkewMs(110_000));
    addClient(followers.getLast());
    heal.run();

    new ProgressResumes(cluster).waitUntilSaved();
    assertThat(getTrueTimeMs() + 110_000 - findFirstOrderingBlock().timestampMs())
        .isLessThan(MAX_DRIFT_MS);
  }

  /** Bug 7. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLogWaitsWhileItsQuorumNeedsASlowClock(boolean startsWithSlowClock) {
    Machine slow = followers.get(0);
    slow.setClockSkewMs(-HOUR_MS);
    if (startsWithSlowClock) {
      restartProcess(slow);
    }
    runFor(4000);
    followers.get(1).killProcess();
    runFor(3 * MINUTE_MS);
    SimulatedClient client = addClient(leader);
    runFor(30_000);

    assertThat(client.getCreatedCount()).isPositive();
    assertThat(client.getSavedCount()).isZero();
    assertThat(slow.getStatus().clockFault()).contains("clock");
    assertThat(leader.getStatus().clockFault()).isNull();

    slow.setClockSkewMs(0);
    assertProgressAtTrueTime();
    assertThat(getTrueTimeMs() - findFirstOrderingBlock().timestampMs()).isLessThan(MAX_DRIFT_MS);
    assertThat(slow.getStatus().clockFault()).isNull();
  }

  /** Bug 6. */
  @ParameterizedTest
  @ValueSource(longs = {-60, 3, 60, 8 * 24 * 60})
  void aBriefStepOfAllClocksDoesNotMoveTheLogsTime(long stepMinutes) {
    addClient(leader);
    setAllSkewsMs(stepMinutes * MINUTE_MS);
    runFor(20_000);
    setAllSkewsMs(0);

    assertProgressAtTrueTime();
  }

  /** Bug 6. */
  @Test
  void aStepThatIsCorrectedAfterSixMinutesDoesNotMoveTheLogsTime() {
    setAllSkewsMs(HOUR_MS);
    runFor(6 * MINUTE_MS);
    setAllSkewsMs(0);
    addClient(leader);

    assertProgressAtTrueTime();
  }

  /** Bug 6. A replica that starts during the step cannot notice it. */
  @Test
  void oneRestartedReplicaDoesNotConfirmAStep() {
    addClient(followers.getFirst());
    setAllSkewsMs(48 * HOUR_MS);
    restartProcess(leader);
    runFor(20_000);
    setAllSkewsMs(0);

    assertProgressAtTrueTime();
  }

  /** Bug 6. */
  @Test
  void aSeriesOfSmallStepsDoesNotMoveTheLogsTime() {
    addClient(leader);
    for (int stepCount = 1; stepCount <= 20; stepCount++) {
      setAllSkewsMs(stepCount * 50_000L);
      runFor(1000);
    }
    setAllSkewsMs(0);

    assertProgressAtTrueTime();
  }

  /** Bug 6: the replicas see what a power cut of an hour would show, and certify its expiries. */
  @Test
  void aWrongTimeThatAQuorumBootsWithIsNeverLoweredAndStopsNoCommit() {
    machines.forEach(Machine::killProcess);
    setAllSkewsMs(HOUR_MS);
    machines.forEach(Machine::startProcess);
    runFor(20_000);
    long wrongTimeMs = leader.getStatus().checkpoint().timestampMs();

    setAllSkewsMs(0);
    machines.forEach(LogTimeTest::restartProcess);
    addClient(leader);
    new ProgressResumes(cluster).measureRecoveryMs();
    runFor(MINUTE_MS);

    assertThat(leader.getStatus().checkpoint().timestampMs())
        .isBetween(wrongTimeMs, wrongTimeMs + 5000);
  }

  /** Bug 1144. Neither time, nor a restart, nor the true date confirms the wrong one. */
  @ParameterizedTest
  @ValueSource(ints = {15, 7168})
  void aQuorumThatBootsOverTwoWeeksAheadDoesNotMoveTheLogsTime(int dayCount) {
    bootAllWithSkewMs(dayCount * DAY_MS);
    SimulatedClient client = addClient(leader);
    runFor(6 * MINUTE_MS);
    bootAllWithSkewMs(dayCount * DAY_MS);
    machines.forEach(machine -> machine.confirmDate(0));
    runFor(20_000);
    assertThat(client.getSavedCount()).isZero();
    assertThat(leader.getStatus().clockFault()).contains("confirmed-date");

    setAllSkewsMs(0);

    assertProgressAtTrueTime();
  }

  /** Bug 1144. A liar can do no more than the operator who confirms the wrong date. */
  @Test
  void oneConfirmationAndOneEmptiedDiskDoNotConfirmAWrongDate() {
    followers.getFirst().wipeDisk();
    bootAllWithSkewMs(365 * DAY_MS);
    leader.confirmDate(365);
    addClient(leader);
    runFor(MINUTE_MS);
    setAllSkewsMs(0);

    assertProgressAtTrueTime();
  }

  @Test
  void theLogResumesByItselfAfterAPowerCutOfAlmostTwoWeeks() {
    bootAllWithSkewMs(14 * DAY_MS - MINUTE_MS);
    addClient(leader);

    assertProgressAtSkewMs(14 * DAY_MS - MINUTE_MS);
  }

  @Test
  void moreThanFOperatorsResumeTheLogAfterALongerPowerCut() {
    bootAllWithSkewMs(30 * DAY_MS);
    SimulatedClient client = addClient(leader);
    followers.get(0).confirmDate(30);
    runFor(10 * MINUTE_MS);
    assertThat(client.getSavedCount()).isZero();

    followers.get(1).confirmDate(30);

    assertProgressAtSkewMs(30 * DAY_MS);
    assertThat(getTrueTimeMs() + 30 * DAY_MS - findFirstOrderingBlock().timestampMs())
        .isLessThan(MAX_DRIFT_MS);
    machines.forEach(machine -> assertThat(machine.getStatus().clockFault()).isNull());
  }

  @Test
  void aReplicaThatWasDownForAMonthNeedsNoConfirmation() {
    bootAllWithSkewMs(30 * DAY_MS);
    Machine absent = followers.getLast();
    absent.killProcess();
    machines.forEach(machine -> machine.confirmDate(30));
    addClient(leader);
    assertProgressAtSkewMs(30 * DAY_MS);

    followers.getFirst().killProcess();
    runFor(10_000);
    absent.startProcess();

    assertProgressAtSkewMs(30 * DAY_MS);
    assertThat(absent.getStatus().clockFault()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1144: no plan can lower the log's time",
      withExceptions = AssertionError.class)
  void aPlanCorrectsAWrongTimeThatAQuorumHasBootedWith() {
    machines.forEach(Machine::killProcess);
    setAllSkewsMs(HOUR_MS);
    machines.forEach(Machine::startProcess);
    runFor(20_000);
    setAllSkewsMs(0);
    machines.forEach(Machine::copyMark);
    machines.forEach(Machine::startProcess);

    Checks.checkState(new SimulatedOperators(cluster).recoverTopLayer(), "no plan was needed");

    assertThat(leader.getStatus().checkpoint().timestampMs())
        .isLessThan(getTrueTimeMs() + MAX_DRIFT_MS);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 114: a pause that the monotonic clocks do not count looks like a step",
      withExceptions = AssertionError.class)
  void theLogResumesAtOnceAfterHypervisorsHavePausedAllHosts() {
    setAllSkewsMs(3 * MINUTE_MS);
    SimulatedClient client = addClient(leader);
    runFor(5000);

    assertThat(client.getSavedCount()).isPositive();
  }

  /** Bug 114: a pause that the monotonic clocks do not count looks like a wrong step. */
  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void afterAHiddenPauseNothingIsBackdatedAndMoreThanFRestartsResumeTheLog(int pauseMinutes) {
    long pauseMs = pauseMinutes * MINUTE_MS;
    setAllSkewsMs(pauseMs);
    SimulatedClient client = addClient(leader);
    runFor(5000);
    assertThat(client.getSavedCount()).isZero();
    assertThat(leader.getStatus().clockFault()).contains("the clock has stepped", "confirmed-date");

    followers.subList(0, 2).forEach(LogTimeTest::restartProcess);
    new ProgressResumes(cluster).measureRecoveryMs();
    runFor(1000);

    assertThat(getTrueTimeMs() + pauseMs - findFirstOrderingBlock().timestampMs())
        .isLessThan(MAX_DRIFT_MS);
  }

  /** Bug 114. The first statement is older than the allowed drift when the second is made. */
  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void afterAHiddenPauseMoreThanFConfirmedTimesResumeTheLog(int pauseMinutes) {
    long pauseMs = pauseMinutes * MINUTE_MS;
    setAllSkewsMs(pauseMs);
    SimulatedClient client = addClient(leader);
    followers.get(0).confirmTime(pauseMs - 59_000);
    runFor(3 * MINUTE_MS);
    assertThat(client.getSavedCount()).isZero();

    followers.get(1).confirmTime(pauseMs);

    assertProgressAtSkewMs(pauseMs);
    assertThat(getTrueTimeMs() + pauseMs - findFirstOrderingBlock().timestampMs())
        .isLessThan(MAX_DRIFT_MS);
  }

  /** Bug 1144. A local time with the suffix Z, and later a clock that is set to local time. */
  @Test
  void anIgnoredTimeDoesNotConfirmALaterStep() {
    setAllSkewsMs(10 * MINUTE_MS);
    machines.forEach(machine -> machine.confirmTime(HOUR_MS));
    runFor(5000);

    assertStepIsUnconfirmed(HOUR_MS);
  }

  /** Bug 1144. */
  @Test
  void aConfirmedTimeEndsWithItsStep() {
    setAllSkewsMs(HOUR_MS);
    leader.confirmTime(HOUR_MS);
    runFor(5000);
    setAllSkewsMs(0);
    runFor(5000);
    setAllSkewsMs(HOUR_MS);
    followers.getFirst().confirmTime(HOUR_MS);

    assertStepIsUnconfirmed(HOUR_MS);
  }

  /** Bug 1144. */
  @Test
  void aTimeThatIsStatedWhileTheLogCommitsDoesNotWidenTheDrift() {
    machines.forEach(machine -> machine.confirmTime(110_000));
    runFor(5000);

    assertStepIsUnconfirmed(220_000);
  }

  @Test
  void aConfirmedTimeAlsoEndsALongOutage() {
    bootAllWithSkewMs(30 * DAY_MS);
    SimulatedClient client = addClient(leader);
    machines.forEach(machine -> machine.confirmTime(30 * DAY_MS - HOUR_MS));
    runFor(20_000);
    assertThat(client.getSavedCount()).isZero();

    followers.subList(0, 2).forEach(machine -> machine.confirmTime(30 * DAY_MS));

    assertProgressAtSkewMs(30 * DAY_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 60})
  void aLastingStepIsAcceptedAndSoIsItsCorrection(int stepMinutes) {
    addClient(leader);
    setAllSkewsMs(stepMinutes * MINUTE_MS);
    runFor(stepMinutes * MINUTE_MS - 1000);
    assertThat(getLogTimeOffsetMs()).isNegative();

    runFor(2000);
    new ProgressResumes(cluster).measureRecoveryMs();
    assertThat(getLogTimeOffsetMs())
        .isBetween(stepMinutes * MINUTE_MS - MAX_DRIFT_MS, stepMinutes * MINUTE_MS);

    setAllSkewsMs(0);
    new ProgressResumes(cluster).measureRecoveryMs();
  }

  /** This is also how a resumed virtual machine, whose monotonic clock had stopped, rejoins. */
  @Test
  void moreThanFPeersConfirmAStepAtOnce() {
    addClient(leader);
    setAllSkewsMs(48 * HOUR_MS);
    followers.subList(0, 2).forEach(LogTimeTest::restartProcess);

    new ProgressResumes(cluster).measureRecoveryMs();
    assertThat(leader.getStatus().clockFault()).isNull();
  }

  /** Bug 110: the health checks compare this time with the monotonic clock. */
  @Test
  void aBackwardStepDoesNotChangeTheAgeOfTheLastCommit() {
    long caughtUpAtMs = leader.getStatus().caughtUpAtMs();
    leader.setClockSkewMs(-MINUTE_MS);
    runFor(2000);

    assertThat(leader.getStatus().caughtUpAtMs() - caughtUpAtMs).isBetween(1000L, 3000L);
  }

  private void assertStepIsUnconfirmed(long skewMs) {
    setAllSkewsMs(skewMs);
    addClient(leader);
    runFor(20_000);
    assertThat(getLogTimeOffsetMs()).isNegative();

    setAllSkewsMs(0);
    assertProgressAtTrueTime();
  }

  private void bootAllWithSkewMs(long skewMs) {
    machines.forEach(Machine::killProcess);
    setAllSkewsMs(skewMs);
    machines.forEach(Machine::startProcess);
  }

  private void assertProgressAtTrueTime() {
    assertProgressAtSkewMs(0);
  }

  private void assertProgressAtSkewMs(long skewMs) {
    new ProgressResumes(cluster).measureRecoveryMs();
    // The commit that one replica has reported must reach the others.
    runFor(1000);
    assertThat(getLogTimeOffsetMs() - skewMs).isBetween(-MAX_DRIFT_MS, MAX_DRIFT_MS);
  }

  private Checkpoint findFirstOrderingBlock() {
    for (long height = 1; ; height++) {
      Checkpoint checkpoint = followers.getLast().getLog().readBlock(height).getCheckpoint();
      if (checkpoint.logSize() > 0) {
        return checkpoint;
      }
    }
  }

  private long getLogTimeOffsetMs() {
    return leader.getStatus().checkpoint().timestampMs() - getTrueTimeMs();
  }

  private long getTrueTimeMs() {
    return Machine.START_UNIX_TIME_MS + cluster.getScheduler().getNowMs();
  }

  private SimulatedClient addClient(Machine entry) {
    return cluster.addClient(new StreamId(entry.getMember(), 0), 1500, 0);
  }

  private static void restartProcess(Machine machine) {
    machine.killProcess();
    machine.startProcess();
  }

  private void setAllSkewsMs(long skewMs) {
    machines.forEach(machine -> machine.setClockSkewMs(skewMs));
  }

  private void runFor(long durationMs) {
    cluster.getScheduler().runFor(durationMs);
  }
}
