package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedQuotaTest {
  @Test
  void greedyMembersLeaveAnEqualShareFree() {
    SharedQuota quota = new SharedQuota(400);
    int[] heldBytes = new int[3];
    for (int index = 0; index < 1000; index++) {
      heldBytes[index % 3] += quota.tryAcquire(index % 3, 1) ? 1 : 0;
    }

    assertThat(heldBytes).containsOnly(100);
    assertThat(quota.tryAcquire(3, 50)).isTrue();
    assertThat(quota.tryAcquire(0, 1)).isFalse();
    quota.releaseBytes(0, 100);
    assertThat(quota.tryAcquire(0, 75)).isTrue();
  }
}
