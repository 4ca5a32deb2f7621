package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.consensus.ValidatorFixture.TIMEOUT_MS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.message.ComplaintCertificate;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Complaint;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class PacemakerTest {
  private final ValidatorFixture fixture =
      new ValidatorFixture(new SigningCluster(4, 1), Tier.LANE, 1);
  private final Peers peers = fixture.createPeers();
  private final Pacemaker pacemaker =
      new Pacemaker(fixture.config, fixture.createSafetyRules(), peers, fixture.clock, 0);

  private long slackMs;
  private boolean isLeaderSilent;

  @Test
  void aSilentLeaderGetsOnlyTheBaseGracePeriod() {
    isLeaderSilent = true;
    pacemaker.enterRound(100);

    assertThat(measureTimeUntilComplaintMs()).isEqualTo(TIMEOUT_MS);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "4, 4"})
  void aSilentLeaderGetsOneTimeoutOfSlackForEachFailedRound(int round, int expectedTimeouts) {
    slackMs = 7 * TIMEOUT_MS;
    isLeaderSilent = true;
    pacemaker.enterRound(round);

    assertThat(measureTimeUntilComplaintMs()).isEqualTo((1L + expectedTimeouts) * TIMEOUT_MS);
  }

  /** Bug 72: the first leader after a split was deposed while connections were still reopening. */
  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void onlyTheFirstLeaderAfterAnOutageGetsMoreGraceUnlessItIsSilent(
      boolean isSilent, int expectedFactor) {
    isLeaderSilent = isSilent;
    fixture.clock.setTime(fixture.clock.getNowMs() + 10 * TIMEOUT_MS, 0);

    pacemaker.enterRound(1);
    assertThat(measureTimeUntilComplaintMs()).isEqualTo((long) expectedFactor * TIMEOUT_MS);
    pacemaker.enterRound(2);
    assertThat(measureTimeUntilComplaintMs()).isEqualTo(TIMEOUT_MS);
  }

  @Test
  void slackPostponesAComplaintUnlessTheLeaderIsLost() {
    slackMs = TIMEOUT_MS;
    assertThat(measureTimeUntilComplaintMs()).isEqualTo(2 * TIMEOUT_MS);

    pacemaker.enterRound(1);
    pacemaker.onLeaderLost(new View(1, 0));
    assertThat(measureTimeUntilComplaintMs()).isOne();
  }

  @Test
  void theGracePeriodHoldsForFiveSecondsOfFailedRoundsAndThenGrowsToEightTimesTheBase() {
    List<Long> factors = new ArrayList<>();
    for (int round = 0; round < 17; round++) {
      pacemaker.enterRound(round);
      factors.add(measureTimeUntilComplaintMs() / TIMEOUT_MS);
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
      assertThat(complainsWithin(TIMEOUT_MS / 2, false)).isFalse();
    }

    pacemaker.enterRound(view.round() + 1);

    assertThat(measureTimeUntilComplaintMs()).isEqualTo((long) expectedFactor * TIMEOUT_MS);
  }

  @Test
  void theFirstCertificateAndEachCommitRestartTheTimer() {
    pacemaker.enterRound(1);
    assertThat(complainsWithin(TIMEOUT_MS - 1, false)).isFalse();
    pacemaker.onFirstCertificate(new View(1, 0));
    assertThat(complainsWithin(TIMEOUT_MS - 1, false)).isFalse();
    pacemaker.onCommit(new View(1, 0), true);

    assertThat(measureTimeUntilComplaintMs()).isEqualTo(TIMEOUT_MS);
  }

  @Test
  void commitsAndHeartbeatsOfAnEarlierRoundDoNotRestartTheTimer() {
    pacemaker.enterRound(1);
    assertThat(complainsWithin(TIMEOUT_MS - 1, false)).isFalse();

    pacemaker.onCommit(View.FIRST, true);
    pacemaker.onIdleLeader(View.FIRST);

    assertThat(measureTimeUntilComplaintMs()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "100, 8"})
  void aCensorThatCommitsLastsExactlyItsGracePeriod(int round, int graceFactor) {
    pacemaker.enterRound(round);
    assertThat(complainsWithin(graceFactor * TIMEOUT_MS - 1, true)).isFalse();

    pacemaker.onCommit(new View(round, 0), true);

    assertThat(complainsWithin(1, true)).isTrue();
  }

  @Test
  void aLostLeaderIsComplainedAboutUntilItCommits() {
    pacemaker.onCommit(View.FIRST, true);
    pacemaker.onLeaderLost(View.FIRST);
    assertThat(measureTimeUntilComplaintMs()).isOne();

    pacemaker.onCommit(View.FIRST, true);
    assertThat(complainsWithin(TIMEOUT_MS - 1, false)).isFalse();
  }

  @Test
  void onlyAQuorumOfComplaintsAboutTheCurrentRoundIsACertificate() {
    assertThat(pacemaker.onComplaint(0, fixture.createComplaint(0, 0))).isNull();
    assertThat(pacemaker.onComplaint(1, fixture.createComplaint(1, 0))).isNull();
    assertThat(pacemaker.onComplaint(2, fixture.createComplaint(2, 1))).isNull();

    ComplaintCertificate certificate = pacemaker.onComplaint(3, fixture.createComplaint(3, 0));
    assertThat(certificate.getNextRound()).isOne();
    assertThat(fixture.validators.verifyCertificate(certificate)).isTrue();
  }

  private long measureTimeUntilComplaintMs() {
    long startMs = fixture.clock.getNowMs();
    assertThat(complainsWithin(10 * TIMEOUT_MS, false)).isTrue();
    return fixture.clock.getNowMs() - startMs;
  }

  /** Polls every millisecond, and stops at the first complaint. */
  private boolean complainsWithin(int durationMs, boolean isLeaderCensoring) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      fixture.clock.setTime(fixture.clock.getNowMs() + 1, 0);
      pacemaker.poll(
          false,
          isLeaderSilent,
          isLeaderCensoring,
          slackMs,
          () -> new Progress(fixture.genesis, null, null));
      boolean hasComplained = !fixture.host.takeSent(Complaint.class).isEmpty();
      for (EngineMessage own = peers.takeLoopback(); own != null; own = peers.takeLoopback()) {
        hasComplained |= own instanceof Complaint;
      }
      if (hasComplained) {
        return true;
      }
    }
    return false;
  }
}
