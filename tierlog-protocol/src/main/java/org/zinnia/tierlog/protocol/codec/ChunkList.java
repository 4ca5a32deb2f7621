package org.zinnia.tierlog.protocol.codec;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Checks;

/** Chunks that are encoded or read at each access, so that only one at a time is in the heap. */
public final class ChunkList extends AbstractList<Bytes> implements RandomAccess {
  private final int[] byteCounts;
  private final IntFunction<Bytes> loader;

  /** {@code loader} returns the chunk at an index, with the size that {@code byteCounts} gives. */
  public ChunkList(IntStream byteCounts, IntFunction<Bytes> loader) {
    this.byteCounts = byteCounts.toArray();
    this.loader = loader;
  }

  /** Returns {@code first} followed by {@code others}, of which it loads none. */
  public static List<Bytes> prependChunk(Bytes first, List<Bytes> others) {
    return new ChunkList(
        IntStream.concat(IntStream.of(first.getLength()), streamByteCounts(others)),
        index -> index == 0 ? first : others.get(index - 1));
  }

  /** Returns the size of each chunk, without loading it. */
  public static IntStream streamByteCounts(List<Bytes> chunks) {
    return chunks instanceof ChunkList lazy
        ? IntStream.of(lazy.byteCounts)
        : chunks.stream().mapToInt(Bytes::getLength);
  }

  @Override
  public Bytes get(int index) {
    Bytes chunk = loader.apply(Objects.checkIndex(index, byteCounts.length));
    Checks.checkRange(
        "chunk size in bytes", chunk.getLength(), byteCounts[index], byteCounts[index]);
    return chunk;
  }

  @Override
  public int size() {
    return byteCounts.length;
  }

  @Override
  public List<Bytes> subList(int fromIndex, int toIndex) {
    return new ChunkList(
        Arrays.stream(byteCounts, fromIndex, toIndex), index -> get(fromIndex + index));
  }
}
