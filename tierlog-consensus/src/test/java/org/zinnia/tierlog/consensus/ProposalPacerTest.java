package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

/** Tier 2's pacing among 300 members, for a leader that always has work. */
class ProposalPacerTest {
  private final StepClock clock = new StepClock(0, 0);
  private final ProposalPacer pacer;
  private final Deque<Long> uncertifiedTimesMs = new ArrayDeque<>();
  private int blockCount;
  

  ProposalPacerTest() {
    SigningCluster cluster = new SigningCluster(300, 12);
    Parameters parameters = Parameters.derive(154, 4, 12).scaleForMembers(300);
    pacer =
        new ProposalPacer(
            new EngineConfig(
                cluster.getEpoch().getValidators(),
                0,
                cluster.getVoteSigner(0),
                parameters.blockIntervalMs(),
                Timing.derive(parameters)),
            clock);
    clock.setQueueDelayUs(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 70, 85, 110, 150})
  void theBlockRateDoesNotDependOnTheRoundTime(int roundMs) {
    runOneSecond(roundMs);
    runOneSecond(roundMs);

    
    assertThat(blockCount).isBetween(20, 30);
  }

  @Test
  void atMostFourBlocksAwaitSlowRounds() {
    runOneSecond(60);
    runOneSecond(250);
    runOneSecond(250);

    assertThat(blockCount).isEqualTo(16);
  }

  @Test
  void aQueueLengthensTheInterval() {
    clock.setQueueDelayUs(4 * StepClock.BUSY_QUEUE_DELAY_US);
    runOneSecond(85);

    assertThat(blockCount).isEqualTo(7);
  }

  /** Bug 74: each further batch delayed the late certificates of all lanes. */
  @Test
  void aPackedLaneProposesNothingWhileACertificateIsLate() {
    SigningCluster cluster = new SigningCluster(4, 1);
    Parameters parameters = Parameters.derive(154, 32.0 / 300, 12).scaleForMembers(300);
    ProposalPacer lanePacer =
        new ProposalPacer(
            new EngineConfig(
                cluster.getEpoch().getCommittees().getFirst(),
                0,
                cluster.getVoteSigner(0),
                parameters.laneIntervalMs(),
                Timing.derive(parameters)),
            clock);

    lanePacer.onProposal();
    clock.setTime(3L * parameters.laneIntervalMs(), 0);

    assertThat(lanePacer.isProposalDue(1)).isFalse();
    assertThat(lanePacer.isProposalDue(0)).isTrue();
  }

  private void runOneSecond(int roundMs) {
    blockCount = 0;
    
    for (int step = 0; step < 1000; step++) {
      long nowMs = clock.getNowMs() + 1;
      clock.setTime(nowMs, 0);
      uncertifiedTimesMs.removeIf(timeMs -> timeMs + roundMs <= nowMs);
if (pacer.isProposalDue(uncertifiedTimesMs.size())) {
        pacer.onProposal();
        uncertifiedTimesMs.add(nowMs);
        blockCount++;
      }
    }
  }
}
