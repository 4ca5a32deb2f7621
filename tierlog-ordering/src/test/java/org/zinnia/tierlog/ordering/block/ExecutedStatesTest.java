package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.StateSummary;

class ExecutedStatesTest {
  @Test
  void statesThatASnapshotSkipsDoNotCountAsExecuted() {
    ExecutedStates states = new ExecutedStates();
    LongStream.of(4, 8, 20, 24).forEach(height -> states.add(createSummary(height)));

    assertThat(LongStream.of(12, 16, 20, 24, 28).filter(states::hasExecuted))
        .containsExactly(20L, 24L);
  }

  /** Bug 1630. */
  @Test
  void aSnapshotMaySkipASingleState() {
    ExecutedStates states = new ExecutedStates();
    LongStream.of(1, 2, 4).forEach(height -> states.add(createSummary(height)));

    assertThat(LongStream.rangeClosed(1, 5).filter(states::hasExecuted))
        .containsExactly(1L, 2L, 4L);
  }

  @Test
  void aComputedStateStaysUsableAfterAGap() {
    ExecutedStates states = new ExecutedStates();
    LongStream.of(12, 24).forEach(height -> states.add(createSummary(height)));

    assertThat(states.hasExecuted(12)).isTrue();
  }

  private static StateSummary createSummary(long height) {
    return new StateSummary(
        new ProposalRef(height, Hash.ZERO), 0, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO);
  }
}
