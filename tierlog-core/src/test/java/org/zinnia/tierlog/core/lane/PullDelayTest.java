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

  private void answerPull(boolean wasRelayed) {
    delay.onPulled(wasRelayed);
    delay.onAnswerEnd();
  }

  private long measureDelayMs() {
    long startMs = fixture.context.getNowMs();
    delay.reset();
    while (!delay.hasExpired(MISSING, chain)) {
      fixture.context.clock().setTime(fixture.context.getNowMs() + 1, 0);
    }
    return fixture.context.getNowMs() - startMs;
  }
}
