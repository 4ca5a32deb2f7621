package org.zinnia.tierlog.mempool.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.core.budget.RunTime;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward.Route;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.ExecutionBacklog;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Bug 1046. The fixture's replica is member 0. */
class ExecutionBudgetTest {
  private static final int FLOODER = 1;
  private static final int OTHER_MEMBER = 2;
  private static final int BUNDLE_SIZE = 100;
  private static final String LYING_VALIDATOR_BUG =
      "Bug 1046: a leader serves whatever a lying validator demands or watches";

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(8, 2), RecoveryMarker.NONE);
  private final Epoch epoch = fixture.start.epoch();
  private final long budgetMs = epoch.getTiming().targetDelayMs();
  private final Lane lane = fixture.lanes.get(epoch.getLane(0));
  private final ExecutionBacklog backlog = new ExecutionBacklog(fixture.clock);
  private final Mempool mempool =
      new Mempool(
          fixture.clock,
          fixture.outbox,
          epoch,
          lane,
          fixture.lanes,
          new LoadMeter(fixture.clock, epoch.getTiming(), 8, 2),
          backlog,
          fixture.counters);
  private long height;
  private long logSize;

  @BeforeEach
  void startAsLeader() {
    backlog.setEpoch(epoch);
    backlog.onExecuted(List.of());
    mempool.setView(lane.getView(), 0);
  }

  @Test
  void leaderTakesOneBudgetOfAFloodAndEverythingOfAnotherMember() {
    executeRun(FLOODER, BUNDLE_SIZE, 0.4 * budgetMs);
    createBundles(FLOODER, 4).forEach(bundle -> mempool.offerBundle(1, Route.ENTRY, bundle));
    orderRun(FLOODER, BUNDLE_SIZE);
    mempool.offerBundle(2, Route.ENTRY, createBundles(OTHER_MEMBER, 1).getFirst());

    assertThat(takeMembers()).containsExactlyInAnyOrder(FLOODER, FLOODER, OTHER_MEMBER);
  }

  @Test
  void heldBundleIsTakenOnceTheBacklogIsExecuted() {
    assertBundleIsHeldUntilExecution(Route.ENTRY);
  }

  @Test
  @ExpectedToFail(value = LYING_VALIDATOR_BUG, withExceptions = AssertionError.class)
  void demandedBundleDoesNotBypassTheBudgetAndIsNotLost() {
    assertBundleIsHeldUntilExecution(Route.DEMANDED);
  }

  @Test
  @ExpectedToFail(value = LYING_VALIDATOR_BUG, withExceptions = AssertionError.class)
  void watchedBundleDoesNotBypassTheBudgetAndIsNotLost() {
    assertBundleIsHeldUntilExecution(Route.WATCHED);
  }

  @Test
  @ExpectedToFail(value = LYING_VALIDATOR_BUG, withExceptions = AssertionError.class)
  void watchedBundleBeyondTheBudgetIsHeldAlone() {
    assertThat(takeWatchedBundlesOfBothMembers()).containsExactly(OTHER_MEMBER);
  }

  @Test
  void watchedBundleBeyondTheBudgetBlocksNoOtherMember() {
    assertThat(takeWatchedBundlesOfBothMembers()).contains(OTHER_MEMBER);
  }

  @Test
  @ExpectedToFail(value = LYING_VALIDATOR_BUG, withExceptions = AssertionError.class)
  void floodThatOneValidatorDemandsStaysWithinAFewBudgets() {
    assertFloodStaysWithinAFewBudgets(Route.DEMANDED);
  }

  @Test
  @ExpectedToFail(value = LYING_VALIDATOR_BUG, withExceptions = AssertionError.class)
  void floodThatOneValidatorWatchesStaysWithinAFewBudgets() {
    assertFloodStaysWithinAFewBudgets(Route.WATCHED);
  }

  /** The control of the two tests above. */
  @Test
  void floodOfAnEntryReplicaStaysWithinAFewBudgets() {
    assertFloodStaysWithinAFewBudgets(Route.ENTRY);
  }

  /** Bug 1321. The validator may have measured shorter times than the leader. */
  @ParameterizedTest
  @EnumSource(names = {"DEMANDED", "WATCHED"})
  void leaderServesValidatorsWhateverItHasMeasured(Route route) {
    exhaustBudget();
    mempool.offerBundle(0, route, createBundles(FLOODER, 1).getFirst());

    assertThat(takeMembers()).containsExactly(FLOODER);
  }

  @Test
  void validatorWatchesOneBudgetOfAMember() {
    mempool.setView(lane.getView(), 1);
    executeRun(FLOODER, BUNDLE_SIZE, 0.7 * budgetMs);
    List<VerifiedBundle> flood = createBundles(FLOODER, 4);
    flood.forEach(bundle -> mempool.offerBundle(1, Route.ENTRY, bundle));

    fixture.addBatch(lane.getIndex(), flood.get(0), flood.get(1));

    assertThat(pollInclusion(5 * budgetMs)).isFalse();
  }

  @Test
  void batchesOfOtherLanesCountButTheirDuplicatesDoNot() {
    executeRun(FLOODER, BUNDLE_SIZE, 0.7 * budgetMs);
    List<VerifiedBundle> bundles = createBundles(FLOODER, 2);
    int otherLane = 1 - lane.getIndex();
    fixture.addBatch(otherLane, bundles.getFirst(), bundles.getFirst(), bundles.getFirst());
    for (int stream = 1; stream <= 2; stream++) {
      mempool.offerBundle(
          1,
          Route.ENTRY,
          fixture.cluster.createBundle(new StreamId(FLOODER, stream), 0, BUNDLE_SIZE, 1));
    }

    assertThat(takeMembers()).containsExactly(FLOODER);
  }

  @Test
  void validatorExcusesOnlyTheMemberBeyondItsBudget() {
    mempool.setView(lane.getView(), 1);
    exhaustBudget();
    mempool.offerBundle(1, Route.ESCALATED, createBundles(FLOODER, 1).getFirst());
    mempool.offerBundle(1, Route.ENTRY, createBundles(FLOODER, 1).getFirst());
    assertThat(pollInclusion(5 * budgetMs)).isFalse();

    mempool.offerBundle(2, Route.ESCALATED, createBundles(OTHER_MEMBER, 1).getFirst());

    assertThat(pollInclusion(5 * budgetMs)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1046: nothing opposes a lying leader that ignores the budget",
      withExceptions = AssertionError.class)
  void validatorOpposesALeaderThatIgnoresTheBudget() {
    mempool.setView(lane.getView(), 1);
    executeRun(FLOODER, BUNDLE_SIZE, (double) budgetMs);

    fixture.addBatch(lane.getIndex(), createBundles(FLOODER, 8).toArray(VerifiedBundle[]::new));

    assertThat(pollInclusion(5 * budgetMs)).isTrue();
  }

  @Test
  void replicaThatLagsBehindTheQuorumHoldsNobody() {
    exhaustBudget();
    mempool.offerBundle(1, Route.ENTRY, createBundles(FLOODER, 1).getFirst());

    backlog.onCommitted(height + 1, List.of(), height);

    assertThat(takeMembers()).containsExactly(FLOODER);
  }

  /** Bug 1320. */
  @Test
  void memberDoesNotWaitOnceItsCostlyRunIsExecuted() {
    executeRun(FLOODER, BUNDLE_SIZE, 3.0 * budgetMs);
    mempool.offerBundle(1, Route.ENTRY, createBundles(FLOODER, 1).getFirst());

    assertThat(takeMembers()).containsExactly(FLOODER);
  }

  @Test
  void burstOfAMemberWithoutRecentTimesIsTakenWhole() {
    executeRun(FLOODER, BUNDLE_SIZE, 3.0 * budgetMs);
    advanceTime(5 * budgetMs);
    createBundles(FLOODER, 4).forEach(bundle -> mempool.offerBundle(1, Route.ENTRY, bundle));

    assertThat(takeMembers()).hasSize(4);
  }

  /** 120,000 a second at the 8 µs that the thread has for each, with a third from one member. */
  @Test
  void busiestMemberOfTheDocumentedLoadStaysBelowHalfOfItsBudget() {
    List<Run> pending = new ArrayList<>();
    for (int block = 0; block < 100; block++) {
      pending.add(orderRun(FLOODER, 4000));
      if (pending.size() > 6) {
        backlog.onExecuted(List.of(new RunTime(pending.removeFirst(), 4000 * 0.008)));
      }
      advanceTime(100);

      assertThat(backlog.estimateBacklogMs(FLOODER, 3 * 4000)).isLessThan(budgetMs / 2.0);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1046: costly instructions after cheap ones are charged only once they have run",
      withExceptions = AssertionError.class)
  void costlyInstructionsAfterCheapOnesStayWithinAFewBudgets() {
    double costlyMs = 1;
    executeRun(FLOODER, Limits.MAX_BUNDLE_INSTRUCTIONS, 1);
    mempool.offerBundle(
        1,
        Route.ENTRY,
        fixture.cluster.createBundle(
            new StreamId(FLOODER, 0), 0, Limits.MAX_BUNDLE_INSTRUCTIONS, 1));

    assertThat(takeMembers().size() * Limits.MAX_BUNDLE_INSTRUCTIONS * costlyMs)
        .isLessThan(2.0 * budgetMs);
  }

  private void assertBundleIsHeldUntilExecution(Route route) {
    Run pending = exhaustBudget();
    mempool.offerBundle(0, route, createBundles(FLOODER, 1).getFirst());
    assertThat(takeMembers()).isEmpty();

    backlog.onExecuted(List.of(new RunTime(pending, (double) budgetMs)));

    assertThat(takeMembers()).containsExactly(FLOODER);
  }

  /** Each bundle takes one budget, and another member of the committee sends them all. */
  private void assertFloodStaysWithinAFewBudgets(Route route) {
    int sender =
        lane.getCommittee().getMembers().stream()
            .filter(member -> member != 0)
            .findFirst()
            .orElseThrow();
    executeRun(FLOODER, BUNDLE_SIZE, (double) budgetMs);
    createBundles(FLOODER, 8).forEach(bundle -> mempool.offerBundle(sender, route, bundle));

    assertThat(takeMembers()).hasSizeBetween(1, 3);
  }

  private List<Integer> takeWatchedBundlesOfBothMembers() {
    exhaustBudget();
    mempool.offerBundle(0, Route.WATCHED, createBundles(FLOODER, 1).getFirst());
    mempool.offerBundle(0, Route.WATCHED, createBundles(OTHER_MEMBER, 1).getFirst());
    return takeMembers();
  }

  /** Returns the run that is ordered and not executed. */
  private Run exhaustBudget() {
    executeRun(FLOODER, BUNDLE_SIZE, 0.7 * budgetMs);
    return orderRun(FLOODER, 2 * BUNDLE_SIZE);
  }

  private Run orderRun(int member, int instructionCount) {
    Run run =
        new Run(
            fixture
                .cluster
                .createBundle(new StreamId(member, 9), logSize, instructionCount, 1)
                .getHeader(),
            0,
            logSize);
    logSize = run.getEndIndex();
    backlog.onCommitted(++height, List.of(run), 0);
    return run;
  }

  private void executeRun(int member, int instructionCount, double durationMs) {
    backlog.onExecuted(List.of(new RunTime(orderRun(member, instructionCount), durationMs)));
  }

  private List<VerifiedBundle> createBundles(int member, int bundleCount) {
    return IntStream.range(0, bundleCount)
        .mapToObj(
            index ->
                fixture.cluster.createBundle(
                    new StreamId(member, 0), (long) index * BUNDLE_SIZE, BUNDLE_SIZE, 1))
        .toList();
  }

  private List<Integer> takeMembers() {
    BatchBody body = mempool.takeBatch(lane.getChain().getNewest());
    return Objects.requireNonNullElse(body, BatchBody.EMPTY).getBundles().stream()
        .map(bundle -> bundle.getHeader().stream().member())
        .toList();
  }

  private boolean pollInclusion(long durationMs) {
    boolean wasOverdue = false;
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      advanceTime(1);
      wasOverdue |= mempool.pollInclusion();
    }
    return wasOverdue;
  }

  private void advanceTime(long durationMs) {
    fixture.clock.setTime(fixture.clock.getNowMs() + durationMs, 0);
  }
}
