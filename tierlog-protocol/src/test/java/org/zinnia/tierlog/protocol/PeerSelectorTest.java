package org.zinnia.tierlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerSelectorTest {
  private static final List<Integer> PEERS = List.of(3, 1, 2, 0);

  private final PeerSelector selector =
      new PeerSelector(new PeerSelector.Settings(100, 1_000, 4_000, 60_000, 0.25, 10));

  @Test
  void ranksByLatencyAndKeepsTheCandidateOrderOnTies() {
    selector.recordSuccess(2, 20);
    selector.recordSuccess(3, 500);

    assertThat(selector.rankPeers(PEERS, 0)).containsExactly(2, 1, 0, 3);
    assertThat(selector.selectPeer(List.of(3, 1, 0), 0)).isEqualTo(1);
  }

  @Test
  void attemptsThatOutlastTheBackoffCoverAllPeers() {
    List<Integer> selected = new ArrayList<>();
    for (long nowMs = 0; nowMs < 80_000; nowMs += 10_000) {
      selected.add(selector.selectPeer(PEERS, nowMs));
      selector.recordFailure(selected.getLast(), nowMs);
    }

    assertThat(selected).containsExactly(3, 1, 2, 0, 3, 1, 2, 0);
  }

  @Test
  void backoffDoublesUpToItsLimitDespiteSuccessesAndExpiresWithTheHistory() {
    long nowMs = 0;
    for (long backoffMs : List.of(1_000L, 2_000L, 4_000L, 4_000L)) {
      selector.recordFailure(1, nowMs);
      selector.recordFailure(1, nowMs + 1);
      selector.recordSuccess(1, 10);
      nowMs += backoffMs;
      assertThat(selector.isInBackoff(1, nowMs - 1)).isTrue();
      assertThat(selector.isInBackoff(1, nowMs)).isFalse();
    }

    selector.recordFailure(1, nowMs + 60_001);
    assertThat(selector.isInBackoff(1, nowMs + 61_001)).isFalse();
  }

  @Test
  void suspensionLeavesNoHistory() {
    selector.suspendPeer(3, 500);

    assertThat(selector.rankPeers(PEERS, 499)).endsWith(3);
    assertThat(selector.rankPeers(PEERS, 500)).isEqualTo(PEERS);
  }

  @Test
  void timeoutConvergesToAConstantLatency() {
    assertThat(selector.getTimeoutMs(0)).isEqualTo(300);
    for (int i = 0; i < 50; i++) {
      selector.recordSuccess(0, 40);
    }
    assertThat(selector.getTimeoutMs(0)).isEqualTo(40);

    selector.resetPeer(0);
    assertThat(selector.getLatencyMs(0)).isEqualTo(100);
  }

  @Test
  void overdrawnRetryBudgetIsRepaidByDeposits() {
    selector.depositRetryBudget(1_000);
    assertThat(selector.tryWithdrawRetryBudget(30)).isTrue();

    selector.depositRetryBudget(80);
    assertThat(selector.tryWithdrawRetryBudget(1)).isFalse();
    selector.depositRetryBudget(4);
    assertThat(selector.tryWithdrawRetryBudget(1)).isTrue();
  }
}
