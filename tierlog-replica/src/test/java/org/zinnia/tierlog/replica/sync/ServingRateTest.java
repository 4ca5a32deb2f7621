package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServingRateTest {
  @Test
  void leavesRoomForLiveTrafficEvenWhenTheLogSlowsDown() {
    ServingRate rate = new ServingRate(128_000_000, 0);
    assertThat(rate.getBytesPerSecond()).isEqualTo(128_000_000);
    rate.onOrdered(48_000_000, 1000);
    assertThat(rate.getBytesPerSecond()).isEqualTo(48_000_000);
    rate.setBusy(true);
    assertThat(rate.getBytesPerSecond()).isEqualTo(12_000_000);
    rate.onOrdered(0, 2000);
    assertThat(rate.getBytesPerSecond()).isEqualTo(11_000_000);
  }
}
