package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.consensus.ValidatorFixture.TIMEOUT_MS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class ViewTimerTest {
  private final ValidatorFixture fixture =
      new ValidatorFixture(new SigningCluster(4, 1), Tier.LANE, 1);
  private final ViewTimer timer = new ViewTimer(new LeaderLimits(fixture.config, fixture.clock));
  private boolean isWorkOverdue;
  private long syncMs;

  @Test
  void theFirstCommitGetsOneTimeoutForFiveRoundsAndThenUpToEight() {
    List<Long> factors = new ArrayList<>();
    for (int round = 0; round < 14; round++) {
      factors.add(measureTimeUntilExpiryMs() / TIMEOUT_MS);
      timer.onNewRound();
    }
    assertThat(factors).containsExactly(1L, 1L, 1L, 1L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 8L, 8L);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "4, 1", "5, 2", "100, 4"})
  void failedRoundsLengthenTheKeepaliveTimeoutAtMostFourfold(int roundCount, int expectedFactor) {
    failRounds(roundCount);
    assertThat(timer.getSilenceFactor()).isEqualTo(expectedFactor);
  }

  @Test
  void thePaceLengthensTheTimeOfEveryCommit() {
    fixture.clock.setPaceMs(260);
    for (int height = 1; height <= 3; height++) {
      timer.onProgress(height);
      assertThat(measureTimeUntilExpiryMs()).isEqualTo(TIMEOUT_MS + 5 * 260);
    }
  }

  @Test
  void onlyTheFirstLeaderAfterAnOutageGetsThreeTimeoutsUnlessItIsSilent() {
    assertThat(expiresWithin(TIMEOUT_MS)).isTrue();
    advanceTime(10 * TIMEOUT_MS);
    timer.onNewRound();
    assertThat(timer.getSilenceFactor()).isOne();
    assertThat(measureTimeUntilExpiryMs()).isEqualTo(3 * TIMEOUT_MS);

    timer.onNewRound();
    assertThat(measureTimeUntilExpiryMs()).isEqualTo(TIMEOUT_MS);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "9, 1"})
  void onlyFourTimeoutsOfTimelyCommitsResetTheBackoff(int commitCount, int expectedFactor) {
    failRounds(100);
    for (int height = 1; height <= commitCount; height++) {
      timer.onProgress(height);
      assertThat(expiresWithin(TIMEOUT_MS / 2)).isFalse();
    }
    timer.onNewRound();
    assertThat(measureTimeUntilExpiryMs()).isEqualTo((long) expectedFactor * TIMEOUT_MS);
  }

  @Test
  void eachCommitRestartsTheTimer() {
    assertThat(expiresWithin(TIMEOUT_MS - 1)).isFalse();
    timer.onProgress(1);
    assertThat(measureTimeUntilExpiryMs()).isEqualTo(TIMEOUT_MS);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1191: the first commit that is a timeout late deposes a leader",
      withExceptions = AssertionError.class)
  void oneStallOfAFullPipelineIsTolerated() {
    IntStream.rangeClosed(1, EngineConfig.PIPELINE_DEPTH).forEach(timer::onVote);
    for (int height = 1; height <= EngineConfig.PIPELINE_DEPTH; height++) {
      assertThat(expiresWithin(TIMEOUT_MS - 1)).as("height %d", height).isFalse();
      timer.onProgress(height);
    }
  }

  @Test
  void commitsOfEarlierProposalsDoNotExcuseALateOne() {
    timer.onVote(1);
    timer.onVote(2);
    assertThat(expiresWithin(TIMEOUT_MS - 1)).isFalse();
    timer.onProgress(1);
    assertThat(measureTimeUntilExpiryMs()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "100, 8"})
  void aCensorThatCommitsLastsOnlyForItsFirstTimeout(int roundCount, int expectedFactor) {
    failRounds(roundCount);
    isWorkOverdue = true;
    assertThat(expiresWithin(expectedFactor * TIMEOUT_MS - 1)).isFalse();
    timer.onProgress(1);
    assertThat(measureTimeUntilExpiryMs()).isOne();
  }

  @Test
  void slowOwnSyncsLengthenTheTimeoutOnlyOfALeaderThatRuns() {
    syncMs = 250;
    assertThat(measureTimeUntilExpiryMs()).isEqualTo(4000);
    assertThat(timer.getSilenceFactor()).isOne();
  }

  @Test
  void aLeadersProposalIsLateUntilAnyOtherValidatorVotesForIt() {
    timer.onVote(1);
    timer.onVote(2);
    advanceTime(ValidatorFixture.ROUND_TRIP_MS);
    assertThat(timer.isDeliveryLate()).isFalse();

    advanceTime(TIMEOUT_MS / 3);
    timer.onPeerVote(1);
    assertThat(timer.isDeliveryLate()).isTrue();
    timer.onPeerVote(2);
    assertThat(timer.isDeliveryLate()).isFalse();
  }

  @Test
  void aLeaderThatReportsLatenessIsLateUnlessItMayAwaitThisValidatorsDisk() {
    advanceTime(TIMEOUT_MS);
    timer.onProgress(1);
    timer.onKeepalive(true);
    assertThat(timer.pollLateness(false, 250)).isFalse();
    assertThat(timer.pollLateness(false, 0)).isTrue();
  }

  @Test
  void aRestartedValidatorWaitsThreeTimesAsLongForEightTimeouts() {
    timer.onRestart();
    assertThat(measureTimeUntilExpiryMs()).isEqualTo(3 * TIMEOUT_MS);
    advanceTime(5 * TIMEOUT_MS);
    timer.onProgress(1);
    assertThat(measureTimeUntilExpiryMs()).isEqualTo(TIMEOUT_MS);
  }

  private void failRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      timer.onNewRound();
    }
  }

  private long measureTimeUntilExpiryMs() {
    long startMs = fixture.clock.getNowMs();
    assertThat(expiresWithin(10 * TIMEOUT_MS)).isTrue();
    return fixture.clock.getNowMs() - startMs;
  }

  private boolean expiresWithin(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      advanceTime(1);
      if (timer.pollLateness(isWorkOverdue, syncMs)) {
        return true;
      }
    }
    return false;
  }

  private void advanceTime(int delayMs) {
    fixture.clock.setTime(fixture.clock.getNowMs() + delayMs, 0);
  }
}
