package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CongestionControlTest {
  @ParameterizedTest
  @CsvSource({"0, true, false", "1, true, true", "2, false, false", "3, false, true"})
  void changesToBbrAtTheFirstLossOnlyWithABacklog(
      long retransmissionCount, boolean isSendBufferFull, boolean expected) {
    assertThat(CongestionControl.needsBbr(retransmissionCount, isSendBufferFull, 400_000))
        .isEqualTo(expected);
  }

  @Test
  void keepsCubicWhileItsWindowCarriesSeveralLanes() {
    assertThat(CongestionControl.needsBbr(70, true, 50_000_000)).isFalse();
  }
}
