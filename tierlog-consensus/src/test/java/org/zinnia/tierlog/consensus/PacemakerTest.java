package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.consensus.ValidatorFixture.TIMEOUT_MS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class PacemakerTest {
  private final ValidatorFixture fixture =
      new ValidatorFixture(new SigningCluster(4, 1), Tier.LANE, 1);
  private final Peers peers = fixture.createPeers();
  private final Pacemaker pacemaker =
      new Pacemaker(fixture.config, fixture.createSafetyRules(), peers, fixture.clock, 0);

  private long extensionMs;
  private boolean isLeaderSilent;

  @Test
  void aSilentLeaderGetsOnlyTheBaseGracePeriod() {
    isLeaderSilent = true;
    pacemaker.enterRound(100);

    assertThat(measureTimeUntilTimeoutVoteMs()).isEqualTo(TIMEOUT_MS);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "4, 4"})
  void aSilentLeaderGetsOneTimeoutOfExtensionForEachFailedRound(int round, int expectedTimeouts) {
    extensionMs = 7 * TIMEOUT_MS;
    isLeaderSilent = true;
    pacemaker.enterRound(round);

    assertThat(measureTimeUntilTimeoutVoteMs()).isEqualTo((1L + expectedTimeouts) * TIMEOUT_MS);
  }

  /** Bug 72: the first leader after a split was deposed while connections were still reopening. */
  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void onlyTheFirstLeaderAfterAnOutageGetsMoreGraceUnlessItIsSilent(
      boolean isSilent, int expectedFactor) {
    isLeaderSilent = isSilent;
    fixture.clock.setTime(fixture.clock.getNowMs() + 10 * TIMEOUT_MS, 0);

    pacemaker.enterRound(1);
    assertThat(measureTimeUntilTimeoutVoteMs()).isEqualTo((long) expectedFactor * TIMEOUT_MS);
    pacemaker.enterRound(2);
    assertThat(measureTimeUntilTimeoutVoteMs()).isEqualTo(TIMEOUT_MS);
  }

  @Test
  void extensionPostponesATimeoutVoteUnlessTheLeaderIsLost() {
    extensionMs = TIMEOUT_MS;
    assertThat(measureTimeUntilTimeoutVoteMs()).isEqualTo(2 * TIMEOUT_MS);

    pacemaker.enterRound(1);
    pacemaker.onLeaderLost(new View(1, 0));
    assertThat(measureTimeUntilTimeoutVoteMs()).isOne();
  }

  @Test
  void theGracePeriodHoldsForFiveSecondsOfFailedRoundsAndThenGrowsToEightTimesTheBase() {
    List<Long> factors = new ArrayList<>();
    for (int round = 0; round < 17; round++) {
      pacemaker.enterRound(round);
      factors.add(measureTimeUntilTimeoutVoteMs() / TIMEOUT_MS);
    }

    assertThat(factors)
        .containsExactly(1L, 1L, 1L, 1L, 1L, 1L, 1L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 8L, 8L);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "9, 1"})
  void onlyFourTimeoutsOfTimelyCommitsRestoreTheBaseGracePeriod(
      int commitCount, int expectedFactor) {
    View view = new View(Limits.MAX_COUNTER - 2, 0);
    pacemaker.enterRound(view.round());
    for (int height = 1; height <= commitCount; height++) {
      pacemaker.onCommit(view, true);
      assertThat(sendsTimeoutVoteWithin(TIMEOUT_MS / 2, false)).isFalse();
    }

    pacemaker.enterRound(view.round() + 1);

    assertThat(measureTimeUntilTimeoutVoteMs()).isEqualTo((long) expectedFactor * TIMEOUT_MS);
  }

  @Test
  void theFirstCertificateAndEachCommitRestartTheTimer() {
    pacemaker.enterRound(1);
    assertThat(sendsTimeoutVoteWithin(TIMEOUT_MS - 1, false)).isFalse();
    pacemaker.onFirstCertificate(new View(1, 0));
    assertThat(sendsTimeoutVoteWithin(TIMEOUT_MS - 1, false)).isFalse();
    pacemaker.onCommit(new View(1, 0), true);

    assertThat(measureTimeUntilTimeoutVoteMs()).isEqualTo(TIMEOUT_MS);
  }

  @Test
  void commitsAndHeartbeatsOfAnEarlierRoundDoNotRestartTheTimer() {
    pacemaker.enterRound(1);
    assertThat(sendsTimeoutVoteWithin(TIMEOUT_MS - 1, false)).isFalse();

    pacemaker.onCommit(View.FIRST, true);
    pacemaker.onIdleLeader(View.FIRST);

    assertThat(measureTimeUntilTimeoutVoteMs()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "100, 8"})
  void aCensorThatCommitsLastsExactlyItsGracePeriod(int round, int graceFactor) {
    pacemaker.enterRound(round);
    assertThat(sendsTimeoutVoteWithin(graceFactor * TIMEOUT_MS - 1, true)).isFalse();

    pacemaker.onCommit(new View(round, 0), true);

    assertThat(sendsTimeoutVoteWithin(1, true)).isTrue();
  }

  @Test
  void aLostLeaderGetsTimeoutVotesUntilItCommits() {
    pacemaker.onCommit(View.FIRST, true);
    pacemaker.onLeaderLost(View.FIRST);
    assertThat(measureTimeUntilTimeoutVoteMs()).isOne();

    pacemaker.onCommit(View.FIRST, true);
    assertThat(sendsTimeoutVoteWithin(TIMEOUT_MS - 1, false)).isFalse();
  }

  @Test
  void onlyAQuorumOfTimeoutVotesAboutTheCurrentRoundIsACertificate() {
    assertThat(pacemaker.onTimeoutVote(0, fixture.createTimeoutVote(0, 0))).isNull();
    assertThat(pacemaker.onTimeoutVote(1, fixture.createTimeoutVote(1, 0))).isNull();
    assertThat(pacemaker.onTimeoutVote(2, fixture.createTimeoutVote(2, 1))).isNull();

    TimeoutCertificate certificate = pacemaker.onTimeoutVote(3, fixture.createTimeoutVote(3, 0));
    assertThat(certificate.getNextRound()).isOne();
    assertThat(fixture.validators.verifyCertificate(certificate)).isTrue();
  }

  private long measureTimeUntilTimeoutVoteMs() {
    long startMs = fixture.clock.getNowMs();
    assertThat(sendsTimeoutVoteWithin(10 * TIMEOUT_MS, false)).isTrue();
    return fixture.clock.getNowMs() - startMs;
  }

  /** Polls every millisecond, and stops at the first timeout vote. */
  private boolean sendsTimeoutVoteWithin(int durationMs, boolean isLeaderCensoring) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      fixture.clock.setTime(fixture.clock.getNowMs() + 1, 0);
      pacemaker.poll(
          false,
          isLeaderSilent,
          isLeaderCensoring,
          extensionMs,
          () -> new Progress(fixture.genesis, null, null));
      boolean hasSentTimeoutVote = !fixture.host.takeSent(TimeoutVote.class).isEmpty();
      for (EngineMessage own = peers.takeLoopback(); own != null; own = peers.takeLoopback()) {
        hasSentTimeoutVote |= own instanceof TimeoutVote;
      }
      if (hasSentTimeoutVote) {
        return true;
      }
    }
    return false;
  }
}
