package org.zinnia.tierlog.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.LaneFixture;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;

class PullDelayTest {
  private static final ProposalRef MISSING = new ProposalRef(1, Hash.ZERO);

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final Parameters parameters = fixture.start.epoch().getParameters();
  private final LaneChain chain = fixture.lanes.getFirst().getChain();
  private final PullDelay delay = new PullDelay(fixture.context, parameters);

  @Test
  void pullsThatTheRelayOutrunsDoubleTheDelayUpToTwoTimeouts() {
    long minDelayMs = measureDelayMs();

    answerPull(true);
    assertThat(measureDelayMs()).isEqualTo(2 * minDelayMs);
    IntStream.range(0, 10).forEach(_ -> answerPull(true));
    assertThat(measureDelayMs()).isEqualTo(2L * parameters.laneTimeoutMs());
  }

  @Test
  void aPullThatHelpsRestoresTheMinimum() {
    long minDelayMs = measureDelayMs();
    answerPull(true);

    answerPull(false);

    assertThat(measureDelayMs()).isEqualTo(minDelayMs);
  }

  @Test
  void anotherBatchAtTheMissingHeightEndsTheWaitForOneTimeout() {
    ProposalRef next = new ProposalRef(2, Hash.ZERO);
    delay.onOffered(MISSING);
    assertThat(delay.isRelayConflicting(MISSING)).isFalse();

    delay.onOffered(new ProposalRef(1, fixture.start.epoch().getClusterId()));
    assertThat(delay.isRelayConflicting(next)).isFalse();
    assertThat(delay.isRelayConflicting(MISSING)).isTrue();
    assertThat(delay.isRelayConflicting(next)).isTrue();

    advanceTime(parameters.laneTimeoutMs());
    assertThat(delay.isRelayConflicting(next)).isFalse();
  }

  @Test
  void anAnswerIsAwaitedBeyondOneTimeoutOnlyWhileBatchesArrive() {
    delay.onRequest();
    advanceTime(parameters.laneTimeoutMs() - 1);
    delay.onPushed();
    advanceTime(parameters.laneTimeoutMs() - 1);
    assertThat(delay.isAnswerPending()).isTrue();

    advanceTime(1);
    assertThat(delay.isAnswerPending()).isFalse();
  }

  private void advanceTime(int delayMs) {
    fixture.context.clock().setTime(fixture.context.getNowMs() + delayMs, 0);
  }

  private void answerPull(boolean wasRelayed) {
    delay.onPulled(wasRelayed);
    delay.onAnswerEnd();
  }

  private long measureDelayMs() {
    long startMs = fixture.context.getNowMs();
    delay.reset();
    while (!delay.hasExpired(MISSING, chain)) {
      advanceTime(1);
    }
    return fixture.context.getNowMs() - startMs;
  }
}
