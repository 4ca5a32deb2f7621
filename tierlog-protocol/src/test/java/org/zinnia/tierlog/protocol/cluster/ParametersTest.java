package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParametersTest {
  @ParameterizedTest
  @CsvSource({
    "4, 300, 154, 716",
    "1, 1000, 154, 853",
    "0.25, 50, 154, 1000",
    "0.25, 300, 404, 2000",
    "0.25, 1000, 1104, 4800"
  })
  void onlyALargeMembershipOnSharedCoresAllowsForQueueing(
      double coresPerReplica, int memberCount, int roundTripMs, int blockTimeoutMs) {
    Parameters parameters = Parameters.derive(154, coresPerReplica, 2).scaleForMembers(memberCount);

    assertThat(Timing.derive(parameters))
        .extracting(Timing::roundTripMs, Timing::blockTimeoutMs)
        .containsExactly(roundTripMs, blockTimeoutMs);
  }
}
