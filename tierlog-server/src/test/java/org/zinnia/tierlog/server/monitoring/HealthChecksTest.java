package org.zinnia.tierlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.Parameters;

class HealthChecksTest {
  /** Bug 1085: readiness waited 5 s for a commit, whatever the block interval. */
  @Test
  void readinessWaitsForSeveralBlocksAtAnyInterval() {
    assertThat(HealthChecks.computeCommitTimeoutMs(createParameters(100))).isEqualTo(5000);
    assertThat(HealthChecks.computeCommitTimeoutMs(createParameters(6000))).isGreaterThan(4 * 6000);
  }

  private static Parameters createParameters(int blockIntervalMs) {
    return new Parameters(
        100, 50, blockIntervalMs, 1000, 13_000, 13_000, 5, 8 << 20, 86_400_000, "", null);
  }
}
