package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitDelayWatchTest {
  private static final int TIMEOUT_MS = 1000;
  private static final int MAX_DELAY_MS = 750;
  private static final int MAX_COMMIT_COUNT = 5000;

  private final StepClock clock = new StepClock(0, 0);
  private boolean isBacklogged;
  private final CommitDelayWatch watch =
      new CommitDelayWatch(clock, TIMEOUT_MS, () -> isBacklogged);
  private long height;

  @Test
  void onlyCommitsAboveThreeQuartersOfATimeoutAreLate() {
    assertThat(countCommitsUntilSlow(MAX_DELAY_MS)).isEqualTo(MAX_COMMIT_COUNT);
    assertThat(countCommitsUntilSlow(MAX_DELAY_MS + 1)).isEqualTo(3);
  }

  @Test
  void oneStallOfAFullPipelineIsTolerated() {
    IntStream.rangeClosed(1, EngineConfig.PIPELINE_DEPTH).forEach(watch::onProposal);
    for (int committed = 1; committed <= EngineConfig.PIPELINE_DEPTH; committed++) {
      advanceTime(TIMEOUT_MS);
      watch.onCommit(committed);
      assertThat(watch.isLeaderSlow()).isFalse();
    }
  }

  @Test
  void timelyCommitsBetweenLateOnesDoNotExcuseThem() {
    for (int count = 0; count < 3; count++) {
      commitProposal(TIMEOUT_MS);
      commitProposal(1);
    }

    assertThat(watch.isLeaderSlow()).isTrue();
  }

  @Test
  void aLeaderThatRecoversIsNoLongerSlow() {
    countCommitsUntilSlow(TIMEOUT_MS);
    commitProposal(MAX_DELAY_MS);
    commitProposal(MAX_DELAY_MS);
    assertThat(watch.isLeaderSlow()).isFalse();

    commitProposal(TIMEOUT_MS);
    assertThat(watch.isLeaderSlow()).isFalse();
  }

  @Test
  void aBacklogExcusesLateCommits() {
    isBacklogged = true;

    assertThat(countCommitsUntilSlow(TIMEOUT_MS)).isEqualTo(MAX_COMMIT_COUNT);
  }

  @Test
  void slowLeadersInARowAreToleratedEverLongerUntilCommitsAreTimelyAgain() {
    assertThat(IntStream.range(0, 8).map(_ -> replaceSlowLeader()))
        .containsExactly(3, 3, 3, 6, 34, 258, 2050, 2050);

    advanceTime(64 * TIMEOUT_MS);
    assertThat(replaceSlowLeader()).isEqualTo(3);
  }

  /** Returns how many late commits the leader was tolerated for. */
  private int replaceSlowLeader() {
    int commitCount = countCommitsUntilSlow(TIMEOUT_MS);
    watch.onViewChange();
    return commitCount;
  }

  private int countCommitsUntilSlow(int delayMs) {
    int commitCount = 0;
    for (; commitCount < MAX_COMMIT_COUNT && !watch.isLeaderSlow(); commitCount++) {
      commitProposal(delayMs);
    }
    return commitCount;
  }

  private void commitProposal(int delayMs) {
    watch.onProposal(++height);
    advanceTime(delayMs);
    watch.onCommit(height);
  }

  private void advanceTime(int delayMs) {
    clock.setTime(clock.getNowMs() + delayMs, 0);
  }
}
