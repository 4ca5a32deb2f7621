package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Bug 1392: keys whose records no replica serves do not hide one whose block is restored. */
class UnknownIndexesTest {
  private final ModelLog log = new ModelLog();
  private final ModelProcess process = new ModelProcess(log, new MemoryKeyTable(), new Random(1));
  private final AtomicLong clockNs = new AtomicLong();
  private final UnknownIndexes indexes = new UnknownIndexes(process, clockNs::get);

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void aRestoredKeyGetsItsIndexWhileOthersArePolled(int polledCount) {
    List<SavedPayment> polled = IntStream.range(0, polledCount).mapToObj(this::orderLost).toList();
    SavedPayment restored = orderLost(polledCount);
    assertThat(indexes.resolveIndex(restored).join().hasIndex()).isFalse();
    log.lostIndexes.remove((long) polledCount);

    for (int second = 0; second < 70; second++) {
      clockNs.addAndGet(Duration.ofSeconds(1).toNanos());
      polled.forEach(saved -> assertThat(indexes.resolveIndex(saved).join()).isEqualTo(saved));
      restored = indexes.resolveIndex(restored).join();
    }

    assertThat(restored.index()).isEqualTo(polledCount);
  }

  @Test
  void pollingStartsNoLookUpDuringTheRetryDelay() {
    List<SavedPayment> polled = List.of(orderLost(0), orderLost(1));

    for (int second = 0; second < 19; second++) {
      clockNs.addAndGet(Duration.ofSeconds(1).toNanos());
      polled.forEach(saved -> indexes.resolveIndex(saved).join());
    }

    assertThat(process.readEntryCount).isEqualTo(1);
  }

  private SavedPayment orderLost(int sequence) {
    InstructionId id = new InstructionId(ModelLog.MEMBER, 256, sequence);
    log.orderBundle(log.signBundle(id, List.of(Bytes.EMPTY)));
    log.lostIndexes.add(log.entries.getLast().index());
    return new SavedPayment(id, SavedPayment.UNKNOWN_INDEX, Bytes.EMPTY);
  }
}
