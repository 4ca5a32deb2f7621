package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.consensus.ValidatorFixture.TIMEOUT_MS;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class CommitTimerTest {
  private static final int SLOW_COMMIT_MS = TIMEOUT_MS - ValidatorFixture.ROUND_TRIP_MS;
  private static final int MAX_COMMIT_COUNT = 500;

  private final ValidatorFixture fixture =
      new ValidatorFixture(new SigningCluster(4, 1), Tier.LANE, 1);
  private final CommitTimer timer = new CommitTimer(fixture.config, fixture.clock);
  private long height;

  @Test
  void theSecondSlowCommitMakesTheLeaderSlow() {
    assertThat(countCommitsUntilSlow(SLOW_COMMIT_MS - 1)).isEqualTo(MAX_COMMIT_COUNT);
    assertThat(countCommitsUntilSlow(SLOW_COMMIT_MS)).isEqualTo(2);
  }

  @Test
  void oneStallOfAFullPipelineIsTolerated() {
    IntStream.rangeClosed(1, EngineConfig.PIPELINE_DEPTH).forEach(timer::onVote);
    for (int committed = 1; committed <= EngineConfig.PIPELINE_DEPTH; committed++) {
      advanceTime(TIMEOUT_MS);
      assertThat(timer.isLeaderSlow(0)).isFalse();
      timer.onCommit(committed);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "5, false"})
  void onlyTwoTimeoutsOfTimelyCommitsExcuseASlowOne(int timelyCount, boolean isSlow) {
    commitAfter(TIMEOUT_MS);
    IntStream.range(0, timelyCount).forEach(_ -> commitAfter(TIMEOUT_MS / 2));

    assertThat(commitAfter(TIMEOUT_MS)).isEqualTo(isSlow);
  }

  @Test
  void slowLeadersInARowAreToleratedEverLongerUntilCommitsAreTimelyAgain() {
    assertThat(IntStream.range(0, 6).map(_ -> replaceSlowLeader()))
        .containsExactly(2, 2, 2, 10, 66, 66);

    advanceTime(65 * TIMEOUT_MS);

    assertThat(replaceSlowLeader()).isEqualTo(2);
  }

  /** Returns how many slow commits the leader was tolerated for. */
  private int replaceSlowLeader() {
    int commitCount = countCommitsUntilSlow(TIMEOUT_MS);
    timer.onViewChange();
    return commitCount;
  }

  private int countCommitsUntilSlow(int delayMs) {
    int commitCount = 1;
    while (!commitAfter(delayMs) && commitCount < MAX_COMMIT_COUNT) {
      commitCount++;
    }
    return commitCount;
  }

  /** Returns whether the leader was slow just before the commit. */
  private boolean commitAfter(int delayMs) {
    timer.onVote(++height);
    advanceTime(delayMs);
    boolean isSlow = timer.isLeaderSlow(0);
    timer.onCommit(height);
    return isSlow;
  }

  private void advanceTime(int delayMs) {
    fixture.clock.setTime(fixture.clock.getNowMs() + delayMs, 0);
  }
}
