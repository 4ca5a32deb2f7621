package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

class ChunkAssemblerTest {
  private static final List<Bytes> CHUNKS =
      Stream.of("header", "a", "the last chunk").map(Bytes::encodeUtf8).toList();
  private static final Bytes ENCODING =
      new Encoder().writeList(CHUNKS, Encoder::writeBytes).toBytes();

  private final List<Bytes> checkedChunks = new ArrayList<>();
  private final ChunkAssembler assembler =
      new ChunkAssembler(checkedChunks::add, ChunkSink.createInMemory());

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void checksTheApplicationsChunksInRangesOfAnySize(int rangeBytes) {
    for (int offset = 0; offset < ENCODING.getLength(); offset += rangeBytes) {
      assertThatThrownBy(assembler::getChunks).hasMessageContaining("number of complete chunks");
      assembler.addBytes(
          ENCODING.slice(offset, Math.min(rangeBytes, ENCODING.getLength() - offset)));
    }

    assertThat(assembler.getChunks()).isEqualTo(CHUNKS);
    assertThat(checkedChunks).isEqualTo(CHUNKS.subList(1, 3));
    assertThatThrownBy(() -> assembler.addBytes(ENCODING))
        .hasMessage("bytes follow the last chunk");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, StateTransfer.MAX_CHUNK_BYTES + 1})
  void rejectsAnInvalidLengthBeforeItAllocatesTheChunk(int length) {
    assertThatThrownBy(
            () -> assembler.addBytes(new Encoder().writeInt(1).writeInt(length).toBytes()))
        .hasMessageContaining("chunk size in bytes is " + length);
  }

  @Test
  void aSourceSendsEveryRangeOfTheSameEncoding() {
    StateEncoding encoding = new StateEncoding(CHUNKS);
    for (int offset = 0; offset < ENCODING.getLength(); offset++) {
      for (int length = 1; offset + length <= ENCODING.getLength(); length++) {
        assertThat(encoding.readRange(offset, length)).isEqualTo(ENCODING.slice(offset, length));
      }
    }
    assertThat(encoding.readRange(1, ENCODING.getLength())).isEqualTo(Bytes.EMPTY);
  }
}
