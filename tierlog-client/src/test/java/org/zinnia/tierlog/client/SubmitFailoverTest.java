package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.client.ScriptedSubmitTransport.TIMEOUT_MS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.ScriptedSubmitTransport.SentBundle;
import org.zinnia.tierlog.client.ScriptedSubmitTransport.TestBundle;
import org.zinnia.tierlog.client.failover.ReplicaRanking;
import org.zinnia.tierlog.client.failover.SubmitTransport.LogState;
import org.zinnia.tierlog.protocol.SubmitCredit;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** The failover of a busy member, in virtual time. */
class SubmitFailoverTest {
  private static final int BUNDLE_BYTES = 50_000;
  private static final int NEVER_MS = Integer.MAX_VALUE;

  /** Offers 31,000 instructions/s of 400 B. */
  private static final int BUSY_INTERVAL_MS = 4;

  private static EpochChain epochs;

  private final ReplicaRanking ranking = new ReplicaRanking(0, epochs);
  private final ScriptedSubmitTransport transport = new ScriptedSubmitTransport(ranking);
  private final List<Long> submissionTimesMs = new ArrayList<>();
  private int oldestUnresolved;

  @BeforeAll
  static void createEpochs() throws Exception {
    try (FakeCluster cluster = new FakeCluster()) {
      epochs = new EpochChain(Epoch.createFirst(cluster.getGenesis(), FakeCluster.CRYPTO));
    }
  }

  @ParameterizedTest
  @EnumSource
  void silentReplicaIsLeftWithinHalfASecondWhateverTheLogsState(LogState state) {
    offerLoad(1000, BUSY_INTERVAL_MS);
    transport.logState = state;
    transport.silentReplicas.addAll(ranking.rankReplicas(0).subList(0, 3));

    offerLoad(500, BUSY_INTERVAL_MS);
    assertThat(transport.entryReplicas).hasSize(2);

    offerLoad(500, BUSY_INTERVAL_MS);
    assertThat(offerLoad(1000, BUSY_INTERVAL_MS))
        .as("the backlog is gone")
        .isLessThanOrEqualTo(500);
  }

  @Test
  void pauseOfTheClientIsNotSilenceOfItsReplica() {
    offerLoad(1000, BUSY_INTERVAL_MS);
    transport.pauseClient(5 * TIMEOUT_MS);
    offerLoad(1000, BUSY_INTERVAL_MS);

    assertThat(transport.entryReplicas).containsExactly(0);
  }

  @Test
  void eachCensoringReplicaCostsOneTimeout() {
    offerLoad(3000, BUSY_INTERVAL_MS);
    transport.runFor(500);
    transport.resultDelayMs = callIndex -> callIndex < 3 ? NEVER_MS : 500;

    assertThat(offerLoad(10_000, BUSY_INTERVAL_MS)).isLessThan(3 * TIMEOUT_MS + 1000);
    assertThat(offerLoad(1000, BUSY_INTERVAL_MS)).isLessThanOrEqualTo(500);
  }

  @Test
  void threeCensoringReplicasCostLessThanFiveSeconds() {
    transport.resultDelayMs = callIndex -> callIndex < 3 ? NEVER_MS : 500;

    assertThat(offerLoad(10_000, BUSY_INTERVAL_MS)).isLessThan(5000);
  }

  /** Bug 73: a client without an earlier result resent only 1 MiB at first. */
  @Test
  void eachCensoringReplicaCostsANewClientOneTimeout() {
    transport.resultDelayMs = callIndex -> callIndex < 3 ? NEVER_MS : 500;

    assertThat(offerLoad(10_000, BUSY_INTERVAL_MS)).isLessThan(3 * TIMEOUT_MS + 1000);
  }

  /** Bug 49. */
  @Test
  void anUploadThatTakesManyTimeoutsCompletesAndLaterMovesAreQuickAgain() {
    transport.isUploadSlow = true;
    transport.resultDelayMs = _ -> 10 * TIMEOUT_MS;
    submitBundle(0);
    transport.runFor(40 * TIMEOUT_MS);
    assertThat(transport.failover.listBundles()).isEmpty();

    transport.resultDelayMs = _ -> 500;
    offerLoad(1000, 100);
    int replica = transport.failover.getReplica();
    transport.silentReplicas.add(replica);
    offerLoad(600, 100);
    assertThat(transport.failover.getReplica()).isNotEqualTo(replica);
  }

  /** Bug 163: the grace period outlasted the avoidance of the replicas that the client had left. */
  @Test
  void noCensoringReplicaIsTriedTwiceBeforeTheCorrectOne() {
    int correctReplica = ranking.rankReplicas(0).getLast();
    transport.resultDelayMs =
        callIndex -> transport.entryReplicas.get(callIndex) == correctReplica ? 500 : NEVER_MS;

    submitBundle(0);
    transport.runFor(3_600_000);

    assertThat(transport.entryReplicas).endsWith(correctReplica).doesNotHaveDuplicates();
  }

  /** Bug 163. */
  @Test
  void theCorrectReplicaIsFoundAfterEveryReplicaHasStalled() {
    int correctReplica = ranking.rankReplicas(0).getLast();
    transport.resultDelayMs = _ -> NEVER_MS;
    submitBundle(0);
    transport.runFor(3_600_000);
    int earlierCallCount = transport.entryReplicas.size();
    transport.resultDelayMs =
        callIndex -> transport.entryReplicas.get(callIndex) == correctReplica ? 500 : NEVER_MS;

    transport.runFor(3_600_000);

    assertThat(transport.entryReplicas.subList(earlierCallCount, transport.entryReplicas.size()))
        .endsWith(correctReplica)
        .doesNotHaveDuplicates();
  }

  /** Bug 150. */
  @Test
  void theGracePeriodEndsWithTheLastBundle() {
    transport.isUploadSlow = true;
    transport.resultDelayMs = _ -> 10 * TIMEOUT_MS;
    submitBundle(0);
    transport.runFor(40 * TIMEOUT_MS);
    int replica = transport.failover.getReplica();
    transport.silentReplicas.add(replica);

    offerLoad(600, 100);

    assertThat(transport.failover.getReplica()).isNotEqualTo(replica);
  }

  @Test
  void censoringReplicaIsLeftWithinAProbeRoundOfTheEndOfAStall() {
    transport.resultDelayMs = callIndex -> callIndex == 0 ? NEVER_MS : 500;
    transport.logState = LogState.STALLED;
    offerLoad(TIMEOUT_MS + 200, 100);
    transport.logState = LogState.NORMAL;
    offerLoad(600, 100);

    assertThat(transport.entryReplicas).hasSize(2);
  }

  @Test
  void replicaThatTricklesResultsIsLeft() {
    transport.resultDelayMs =
        callIndex -> callIndex == 0 ? 100 * transport.sentBundles.size() : 500;

    assertThat(offerLoad(10_000, BUSY_INTERVAL_MS)).isLessThan(2 * TIMEOUT_MS + 1000);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "STALLED"})
  void slowLogCausesNoDuplicate(LogState state) {
    transport.logState = state;
    transport.resultDelayMs =
        _ -> state == LogState.STALLED ? NEVER_MS : 20 * transport.sentBundles.size();

    assertThat(offerLoad(30_000, BUSY_INTERVAL_MS)).isGreaterThan(5 * TIMEOUT_MS);
    assertThat(listSentRequestIds()).doesNotHaveDuplicates();
  }

  /** Bug 770. One member's flood is enough to make every candidate report an overload. */
  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "OVERLOADED"})
  void replicaCannotCensorOneStreamByServingAnother(LogState state) {
    transport.logState = state;
    transport.resultDelayMs =
        callIndex ->
            callIndex == 0 && transport.sentBundles.getLast().requestId() == 0 ? NEVER_MS : 500;
    submitBundle(1);

    assertThat(offerLoad(60_000, 100)).isLessThan(2 * TIMEOUT_MS + 2000);
  }

  /** Bug 770: the bundles of the served stream that were sent earlier delay the hedge only once. */
  @Test
  void replicaCannotCensorOneStreamOfAThrottledClient() {
    transport.logState = LogState.OVERLOADED;
    transport.creditWindow = _ -> 1 << 20;
    transport.resultDelayMs =
        callIndex ->
            callIndex == 0 && transport.sentBundles.getLast().requestId() == 0 ? NEVER_MS : 1000;
    submitBundle(1);
    offerLoad(2 * TIMEOUT_MS + 4000, BUSY_INTERVAL_MS);

    assertThat(transport.failover.findBundle(0)).isNull();
  }

  @Test
  void replicaThatLagsIsLeftDuringOverload() {
    transport.logState = LogState.OVERLOADED;
    transport.ownLagMs = 1000;
    transport.resultDelayMs = _ -> 20 * transport.sentBundles.size();
    offerLoad(10_000, BUSY_INTERVAL_MS);

    assertThat(transport.entryReplicas).hasSize(2);
  }

  @Test
  void replicaThatLagsIsLeftAlthoughNoResultTakesTwoTimeouts() {
    offerLoad(5000, 100);
    transport.logState = LogState.OVERLOADED;
    transport.ownLagMs = 1000;
    transport.resultDelayMs = callIndex -> callIndex == 0 ? TIMEOUT_MS + 300 : 500;
    offerLoad(2 * TIMEOUT_MS, 100);

    assertThat(transport.entryReplicas).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void lateReplicaThatWasDeposedIsLeftForOneThatWasNot(LogState state) {
    offerLoad(5000, 100);
    List<Integer> replicas = ranking.rankReplicas(0);
    transport.logState = state;
    transport.deposedReplicas.addAll(replicas.subList(0, 3));
    transport.resultDelayMs = callIndex -> callIndex == 0 ? TIMEOUT_MS + 300 : 500;
    offerLoad(30_000, 100);

    assertThat(transport.entryReplicas).containsExactly(0, replicas.get(3));
  }

  @Test
  void deposedReplicaIsLeftWithinHalfATimeoutOfTheFirstLateResult() {
    offerLoad(5000, 100);
    transport.deposedReplicas.add(0);
    transport.resultDelayMs = callIndex -> callIndex == 0 ? 2 * TIMEOUT_MS : 500;

    offerLoad(500 + TIMEOUT_MS * 2 / 5, 100);

    assertThat(transport.entryReplicas).hasSize(2);
  }

  @Test
  void replicaWhoseResultsAreAllLateIsLeft() {
    offerLoad(5000, 100);
    transport.resultDelayMs =
        callIndex -> transport.entryReplicas.get(callIndex) == 0 ? TIMEOUT_MS + 300 : 500;

    offerLoad(3 * TIMEOUT_MS, 100);

    assertThat(offerLoad(10_000, 100)).isLessThanOrEqualTo(500);
    assertThat(transport.failoverCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 50, 80})
  void replicaThatGrantsTooLittleCreditCostsAboutOneTimeout(int grantedPercent) {
    offerLoad(3000, BUSY_INTERVAL_MS);
    long neededWindow = SubmitCredit.computeCost(BUNDLE_BYTES) * 500 / BUSY_INTERVAL_MS;
    transport.creditWindow =
        callIndex -> callIndex == 0 ? neededWindow * grantedPercent / 100 : 40 << 20;

    assertThat(offerLoad(15_000, BUSY_INTERVAL_MS)).isLessThan(TIMEOUT_MS + 300);
    assertThat(transport.failoverCount).isOne();
  }

  @Test
  void replicaThatCensorsIntermittentlyDoesNotExhaustTheHedgeBudget() {
    transport.resultDelayMs =
        callIndex ->
            transport.entryReplicas.get(callIndex) == 0 && transport.getNowMs() % 12_000 > 11_500
                ? NEVER_MS
                : 500;

    assertThat(offerLoad(120_000, 100)).isLessThan(TIMEOUT_MS + 300);
  }

  @Test
  void oneDelayOfTheWholeLogCausesAHedgeButNoFailover() {
    offerLoad(3000, 100);
    transport.resultDelayMs = _ -> (int) Math.max(500, 5000 - transport.getNowMs());

    offerLoad(10_000, 100);

    assertThat(transport.entryReplicas).hasSize(2);
    assertThat(transport.failoverCount).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "OVERLOADED"})
  void throttledClientStaysAndRepeatsFewBundles(LogState state) {
    transport.logState = state;
    transport.creditWindow = _ -> 1 << 20;
    // The log saves a fifth of the load, in order, through whichever replica it arrives.
    transport.resultDelayMs =
        _ ->
            (int)
                Math.max(
                    0,
                    500
                        + 5 * BUSY_INTERVAL_MS * transport.sentBundles.getLast().requestId()
                        - transport.getNowMs());

    assertThat(offerLoad(300_000, BUSY_INTERVAL_MS)).isGreaterThan(100 * TIMEOUT_MS);

    int bundleCount = Set.copyOf(listSentRequestIds()).size();
    assertThat(transport.sentBundles.size() - bundleCount)
        .isLessThanOrEqualTo(state == LogState.NORMAL ? bundleCount / 10 : 0);
    assertThat(transport.failoverCount).isZero();
  }

  @Test
  void hedgeAfterAnOutageRepeatsOnlyWhatItHasCreditFor() {
    offerLoad(5000, 200);
    transport.logState = LogState.STALLED;
    transport.resultDelayMs = _ -> NEVER_MS;
    offerLoad(60_000, 200);

    transport.logState = LogState.NORMAL;
    transport.creditWindow = _ -> 1 << 20;
    offerLoad(TIMEOUT_MS + 500, 200);

    List<Long> requestIds = listSentRequestIds();
    assertThat(requestIds.size() - Set.copyOf(requestIds).size())
        .as("of 300 bundles")
        .isBetween(20, 80);
  }

  @Test
  void movesEndWhenEveryReplicaIsEquallyLate() {
    transport.resultDelayMs = _ -> (int) Math.min(transport.getNowMs(), 3 * TIMEOUT_MS);
    offerLoad(60_000, 100);
    List<Integer> earlierReplicas = List.copyOf(transport.entryReplicas);
    offerLoad(60_000, 100);

    assertThat(transport.entryReplicas).isEqualTo(earlierReplicas).hasSizeBetween(2, 5);
  }

  @Test
  void correctReplicaIsFoundAfterTheHedgeBudgetWasSpentOnLateOnes() {
    transport.resultDelayMs =
        callIndex -> callIndex < 4 ? (int) Math.min(transport.getNowMs(), 3 * TIMEOUT_MS) : 500;
    offerLoad(600_000, 100);

    assertThat(offerLoad(1000, 100)).isLessThanOrEqualTo(500);
  }

  @Test
  void busyClientReturnsOnceItsReplicaHasSettled() {
    transport.silentReplicas.add(0);
    offerLoad(10_000, BUSY_INTERVAL_MS);
    transport.silentReplicas.clear();
    offerLoad(10_000, BUSY_INTERVAL_MS);
    assertThat(transport.failover.getReplica()).isNotZero();

    assertThat(offerLoad(10_000, BUSY_INTERVAL_MS)).isLessThanOrEqualTo(500);
    assertThat(transport.failover.getReplica()).isZero();
  }

  @Test
  void busyClientReturnsAtOnceAfterAnOutageOfAllReplicas() {
    offerLoad(1000, BUSY_INTERVAL_MS);
    transport.silentReplicas.addAll(ranking.rankReplicas(0));
    transport.failover.onCallFailed(transport.sentBundles.getFirst().call());
    offerLoad(2 * TIMEOUT_MS, BUSY_INTERVAL_MS);
    transport.logState = LogState.OVERLOADED;
    transport.silentReplicas.retainAll(List.of(0));
    offerLoad(1000, BUSY_INTERVAL_MS);
    assertThat(transport.failover.getReplica()).isNotZero();

    transport.silentReplicas.clear();
    offerLoad(1000, BUSY_INTERVAL_MS);
    assertThat(transport.failover.getReplica()).isZero();
  }

  @Test
  void onlyCreditLimits375000InstructionsASecond() {
    transport.creditWindow = _ -> 200 << 20;
    transport.resultDelayMs = _ -> 1000;
    for (int timeMs = 0; timeMs < 30_000; timeMs++) {
      IntStream.range(0, 3).forEach(this::submitBundle);
      transport.runFor(1);
    }

    assertThat(Set.copyOf(listSentRequestIds())).hasSameSizeAs(submissionTimesMs);
  }

  @Test
  void backlogDrainsAtTheCreditOfAnotherMembersReplica() {
    transport.creditWindow = _ -> 80 << 20;
    transport.silentReplicas.add(0);
    offerLoad(1000, BUSY_INTERVAL_MS);
    transport.resultDelayMs = _ -> 200;
    IntStream.range(0, 30_000).forEach(index -> submitBundle(index % 3));
    transport.runFor(1500);
    long unresolvedCount = transport.failover.listBundles().size();
    transport.runFor(200);
    long resolvedCount = unresolvedCount - transport.failover.listBundles().size();

    assertThat(transport.failover.getReplica()).isNotZero();
    assertThat(resolvedCount * BUNDLE_BYTES).isBetween(60L << 20, 80L << 20);
  }

  @Test
  void backlogOutsideTheWindowIsNotLate() {
    IntStream.range(0, 40_000).forEach(_ -> submitBundle(0));
    assertThat(transport.sentBundles).hasSizeLessThan(1000);
    transport.runFor(TIMEOUT_MS + 1000);

    assertThat(transport.failover.listBundles()).isNotEmpty();
    assertThat(transport.entryReplicas).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 800})
  void backlogInAnOverloadOpensNoSecondCall(int ownLagMs) {
    transport.logState = LogState.OVERLOADED;
    transport.ownLagMs = ownLagMs;
    IntStream.range(0, 40_000).forEach(_ -> submitBundle(0));
    assertThat(transport.sentBundles).hasSizeLessThan(1000);
    transport.runFor(TIMEOUT_MS + 1000);

    assertThat(transport.failover.listBundles()).isNotEmpty();
    assertThat(transport.entryReplicas).containsExactly(0);
  }

  @Test
  void backlogWaitsForCreditAndCausesNoFailover() {
    IntStream.range(0, 40_000).forEach(_ -> submitBundle(0));
    assertThat(transport.sentBundles).as("before the first grant").hasSize(3);
    transport.runFor(100);
    assertThat(transport.sentBundles).hasSizeBetween(700, 1000);

    transport.runFor(TIMEOUT_MS + 1000);

    assertThat(transport.failover.listBundles()).isNotEmpty();
    assertThat(transport.failoverCount).isZero();
  }

  @Test
  void streamThatHasUsedAllCreditDoesNotBlockAnother() {
    transport.creditWindow = _ -> 0;
    IntStream.range(0, 10).forEach(_ -> submitBundle(0));

    submitBundle(1);

    assertThat(listSentRequestIds()).containsExactly(0L, 1L, 2L, 10L);
  }

  @Test
  void refusalPausesOnlyItsStream() {
    submitBundle(0);
    transport.failover.onRefused(transport.sentBundles.getFirst().call(), 0, 300);
    submitBundle(0);
    submitBundle(1);
    transport.runFor(299);
    assertThat(listSentRequestIds()).containsExactly(0L, 2L);

    transport.runFor(1);
    assertThat(listSentRequestIds()).containsExactly(0L, 2L, 0L, 1L);
  }

  /** Returns the longest time that a bundle was seen waiting. */
  private long offerLoad(int durationMs, int intervalMs) {
    long longestWaitMs = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += intervalMs) {
      submitBundle(0);
      while (transport.failover.findBundle(oldestUnresolved) == null) {
        oldestUnresolved++;
      }
      longestWaitMs =
          Math.max(longestWaitMs, transport.getNowMs() - submissionTimesMs.get(oldestUnresolved));
      transport.runFor(intervalMs);
    }
    return longestWaitMs;
  }

  private void submitBundle(int stream) {
    submissionTimesMs.add(transport.getNowMs());
    transport.failover.submitBundle(new TestBundle(stream, BUNDLE_BYTES));
  }

  private List<Long> listSentRequestIds() {
    return transport.sentBundles.stream().map(SentBundle::requestId).toList();
  }
}
