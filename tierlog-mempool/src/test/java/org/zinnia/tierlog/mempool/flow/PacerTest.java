package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;

class PacerTest {
  private final Parameters parameters = Parameters.derive(154, 4, 1);

  @Test
  void onlyADistantQuorumExtendsTheVoteWindow() {
    long nearCost = measureVoteWindow(70);

    assertThat(measureVoteWindow(200)).isGreaterThan(nearCost * 5 / 4);
    assertThat(measureVoteWindow(600)).isLessThanOrEqualTo(nearCost);
  }

  /** Returns how much is proposed without votes, after one certificate has taken {@code voteMs}. */
  private long measureVoteWindow(int voteMs) {
    LaneFixture fixture = new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
    Pacer pacer =
        new Pacer(
            new FlowControl(
                fixture.clock,
                fixture.store,
                fixture.listener,
                Timing.derive(parameters),
                parameters.laneWindowBytes(),
                1),
            0,
            4,
            Timing.derive(parameters),
            0);
    pacer.onProposed(1, 10_000, 0, 0);
    pacer.onCertified(1, voteMs);

    long cost = 0;
    for (int height = 2; pacer.getBatchLimit(0, voteMs + 1) > 0; height++) {
      pacer.onProposed(height, 10_000, 0, voteMs);
      cost += 10_000;
    }
    return cost;
  }
}
