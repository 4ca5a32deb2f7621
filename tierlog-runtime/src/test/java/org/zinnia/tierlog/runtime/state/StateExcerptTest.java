package org.zinnia.tierlog.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.crypto.Hash;

@ParameterizedClass
@ValueSource(ints = {ProtocolVersion.APPLICATIONS, ProtocolVersion.ROW_TREES})
class StateExcerptTest {
  private static final Table EARLIER = new Table(1, "earlier", 5);
  private static final Table SELECTED = new Table(3, "selected", 5);
  private static final Table LATER = new Table(5, "later", 5);
  private static final int VALUE_BYTES = 1000;

  @Parameter int protocolVersion;

  /** Gives each row a page of its own. */
  private static byte[] createKey(int number) {
    return ByteBuffer.allocate(5).putInt(number).array();
  }

  /** The keys are the even numbers, so every gap between two chunks has an absent key. */
  private StateSnapshot createState(int earlierCount, int selectedCount, int laterCount) {
    MerkleState state = StateSnapshot.EMPTY.openState(protocolVersion);
    Map.of(EARLIER, earlierCount, SELECTED, selectedCount, LATER, laterCount)
        .forEach(
            (table, count) -> {
              for (int row = 1; row <= count; row++) {
                var _ = state.replaceValue(table, createKey(2 * row), new byte[VALUE_BYTES]);
              }
            });
    return state.createSnapshot();
  }

  @ParameterizedTest
  @CsvSource({"0,0,0", "0,1,0", "3,0,0", "0,0,3", "1500,0,1500", "0,2500,0", "1500,2500,1500"})
  void provesEachKeyAsTheWholeStateDoes(int earlierCount, int selectedCount, int laterCount) {
    StateSnapshot state = createState(earlierCount, selectedCount, laterCount);

    StateExcerpt excerpt =
        StateExcerpt.loadRange(state.listChunks(), state.getDigest(), Query.selectAll(SELECTED));

    for (int number = 0; number < 2 * selectedCount + 3; number++) {
      Query query = Query.selectKey(SELECTED, createKey(number));
      assertThat(excerpt.proveQuery(query)).isEqualTo(state.proveQuery(query));
    }
  }

  /** Bug 1045: a read below the horizon loaded a second copy of the state. */
  @Test
  void readsOnlyAFewChunksOfALargeState() {
    StateSnapshot state = createState(20_000, 300, 12_000);
    List<Bytes> chunks = state.listChunks();
    AtomicInteger readCount = new AtomicInteger();
    List<Bytes> counted =
        new ChunkList(
            ChunkList.streamByteCounts(chunks),
            index -> {
              readCount.incrementAndGet();
              return chunks.get(index);
            });

    var _ = StateExcerpt.loadRange(counted, state.getDigest(), Query.selectAll(SELECTED));

    assertThat(chunks).hasSizeGreaterThan(30);
    assertThat(readCount).hasValueLessThanOrEqualTo(8);
  }

  @Test
  void rejectsTheChunksOfAnotherState() {
    List<Bytes> chunks = createState(1, 1, 1).listChunks();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateExcerpt.loadRange(chunks, Hash.ZERO, Query.selectAll(SELECTED)))
        .withMessageContaining("a chunk leads to digest");
  }
}
