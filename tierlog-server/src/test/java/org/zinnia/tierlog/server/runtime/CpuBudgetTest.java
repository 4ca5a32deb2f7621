package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CpuBudgetTest {
  private static final long MS = 1_000_000;
  private static final double LEADER_CORES = 0.05;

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
  void aLeaderIsServedBesideOneFloodingPeer() {
    assertThat(measureLeaderCores(1)).isGreaterThan(0.9 * LEADER_CORES);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 62: each member of a coalition gets the share of one peer",
      withExceptions = AssertionError.class)
  void aLeaderIsServedBesideACoalitionOfFloodingPeers() {
    assertThat(measureLeaderCores(99)).isGreaterThan(0.9 * LEADER_CORES);
  }

  /** Runs tasks of 1 ms in the order of a {@link FairScheduler}, in virtual time. */
  private static double measureLeaderCores(int flooderCount) {
    List<CpuBudget> budgets =
        Stream.generate(() -> new CpuBudget(0.5, () -> 1, 0)).limit(1L + flooderCount).toList();
    CpuBudget leader = budgets.getFirst();
    int durationMs = 5000;
    int leaderMs = 0;
    for (long nowMs = 0; nowMs < durationMs; nowMs++) {
      long nowNs = nowMs * MS;
      Optional<CpuBudget> next =
          budgets.stream()
              .skip(leaderMs < nowMs * LEADER_CORES ? 0 : 1)
              .filter(budget -> budget.getDelayNs(nowNs) == 0)
              .min(Comparator.comparingLong(CpuBudget::getIdleAtNs));
      next.ifPresent(budget -> budget.chargeCpu(MS, nowNs));
      leaderMs += next.equals(Optional.of(leader)) ? 1 : 0;
    }
    return (double) leaderMs / durationMs;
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
