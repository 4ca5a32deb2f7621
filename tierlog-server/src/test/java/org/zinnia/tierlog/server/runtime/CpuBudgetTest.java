package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuBudgetTest {
  private static final long MS = 1_000_000;

  @Test
  void useBelowTheLimitNeverCausesADelay() {
    CpuBudget budget = new CpuBudget(0.25, () -> 1, 0);
    for (long nowNs = 0; nowNs < 60_000 * MS; nowNs += 100 * MS) {
      budget.chargeCpu(24 * MS, nowNs);
      assertThat(budget.getDelayNs(nowNs)).isZero();
    }
  }

  @Test
  void aPartyThatAlwaysHasWorkGetsItsLimitAndOneBurst() {
    CpuBudget budget = new CpuBudget(0.25, () -> 1, 0);
    long usedNs = 0;
    for (long nowNs = 0; nowNs < 60_000 * MS; nowNs += MS + budget.getDelayNs(nowNs + MS)) {
      budget.chargeCpu(MS, nowNs + MS);
      usedNs += MS;
    }

    assertThat(usedNs / MS).isBetween(15_990L, 16_010L);
  }

  @Test
  void orderFollowsRecentUseDividedByWeight() {
    CpuBudget longAgo = new CpuBudget(1, () -> 1, 0);
    CpuBudget weighted = new CpuBudget(1, () -> 4, 0);
    CpuBudget plain = new CpuBudget(1, () -> 1, 0);
    longAgo.chargeCpu(1000 * MS, 0);
    weighted.chargeCpu(30 * MS, 10_000 * MS);
    plain.chargeCpu(10 * MS, 10_000 * MS);

    assertThat(List.of(longAgo.getIdleAtNs(), weighted.getIdleAtNs(), plain.getIdleAtNs()))
        .isSorted();
  }
}
