package org.zinnia.tierlog.lab.stress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.history.HistoryEvent;
import org.zinnia.tierlog.protocol.crypto.Hash;

class HistoryFiguresTest {
  private final HistoryFigures figures = new HistoryFigures();

  @Test
  void latencyBelongsToTheScheduledSecondAndGoodputToTheCompletedOne() {
    addSubmit(0, 500, 300);
    addSubmit(1, 1500, 4000);

    assertThat(figures.computeP99Ms(member -> member == 0, 0, 9)).isBetween(300.0, 301.0);
    assertThat(figures.computeP99Ms(_ -> true, 0, 1)).isBetween(300.0, 301.0);
    assertThat(figures.computeWorstP99Ms(List.of(_ -> true), 0, 1)).isBetween(4000.0, 4005.0);
    assertThat(figures.computeReceiptsPerS(1, 5)).isZero();
    assertThat(figures.computeReceiptsPerS(4, 6)).isEqualTo(0.5);
  }

  @Test
  void theBacklogEndsWithTheLastSlowInstruction() {
    addSubmit(0, 1000, 6500);
    addSubmit(0, 9000, 400);

    assertThat(figures.computeBacklogS(4_000_000)).isEqualTo(3.5);
  }

  @Test
  void anInstructionWithoutAReceiptIsInfinitelySlow() {
    figures.addEvent(new HistoryEvent.Submit(0, 0, null, Hash.ZERO, 0, 0, null));

    assertThat(figures.computeWorstP99Ms(List.of(_ -> true), 0, 1)).isNull();
    assertThat(figures.computeBacklogS(0)).isNull();
  }

  private void addSubmit(int member, long scheduledMs, long latencyMs) {
    long scheduledUs = scheduledMs * 1000;
    var completion = new HistoryEvent.Completion(scheduledUs + latencyMs * 1000, 0);
    figures.addEvent(
        new HistoryEvent.Submit(member, 0, null, Hash.ZERO, scheduledUs, scheduledUs, completion));
  }
}
