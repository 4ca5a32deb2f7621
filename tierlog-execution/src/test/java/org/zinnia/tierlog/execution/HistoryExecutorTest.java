package org.zinnia.tierlog.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

class HistoryExecutorTest {
  private int queryCount;

  /** Bug 243: each query of the store visits every span, and the search follows every block. */
  @Test
  void queriesOfAnIdleSearchDoNotGrowWithTheSpanCount() {
    assertThat(countIdleQueries(1024)).isEqualTo(countIdleQueries(2));
  }

  private int countIdleQueries(int spanCount) {
    List<Span> spans =
        LongStream.range(0, spanCount).mapToObj(height -> new Span(height, height + 1)).toList();
    Object store =
        Proxy.newProxyInstance(
            LogStore.class.getClassLoader(),
            new Class<?>[] {LogStore.class, ExecutionStore.class, OutcomeTransfer.class},
            (proxy, method, arguments) -> {
              queryCount++;
              return switch (method.getName()) {
                case "getSpans" -> spans;
                case "getOutcomeTransfer" -> proxy;
                case "listMissingOutcomes" ->
                    List.of(new OutcomeTransfer.MissingOutcomes(0, 1, MerkleAccumulator.EMPTY));
                case "readAccumulator" -> MerkleAccumulator.EMPTY;
                case "hasBaseState" -> true;
                case "lacksOutcomes" -> false;
                case "getSnapshotHeight" -> (long) arguments[0] + 1;
                case "getExecutableHeight" -> (long) spanCount;
                default -> throw new UnsupportedOperationException(method.getName());
              };
            });
    HistoryExecutor executor =
        new HistoryExecutor(
            null, (LogStore) store, (ExecutionStore) store, null, BlockRunner.DIRECT);
    assertThat(executor.executeNextBlock()).isFalse();
    queryCount = 0;
    assertThat(executor.executeNextBlock()).isFalse();
    return queryCount;
  }
}
