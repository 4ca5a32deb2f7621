package org.zinnia.tierlog.core.port;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/**
 * Reads of the committed log. Thread-safe; a call may wait for the disk. Whatever has been appended
 * is readable at once, synced or not. A read never returns damaged bytes: it throws {@link
 * DamagedStoreException}. One that needs a block in a gap between two {@link Span}s throws {@link
 * HistoryUnavailableException}, so an empty result always means that the log does not have the
 * item.
 */
public interface LogStore {
  /** Returns the height of the last committed block, or 0. */
  long getCommittedHeight();

  /** Reads the block at {@code height}, from 1 to the committed height. */
  CommittedBlock readBlock(long height);

  BatchRecord readBatch(long position);

  /**
   * Like {@link #readBatch(long)}, but the result may be backed by an array from {@code allocator},
   * which returns one of at least the given length.
   */
  default BatchRecord readBatch(long position, IntFunction<byte[]> allocator) {
    return readBatch(position);
  }

  /**
   * Returns the spans in ascending order. The first one starts at the horizon, and the last one
   * ends at the committed height.
   */
  List<Span> getSpans();

  /** Returns the height of the last pruned block, or 0. */
  default long getHorizonHeight() {
    return getSpans().getFirst().baseHeight();
  }

  /** Returns the greatest height up to which the store has every block above {@code height}. */
  default long getContiguousHeight(long height) {
    long endHeight = height;
    for (Span span : getSpans()) {
      if (span.baseHeight() <= endHeight) {
        endHeight = Math.max(endHeight, span.endHeight());
      }
    }
    return endHeight;
  }

  /**
   * Returns the first block from {@code height} on that is neither in a gap nor without its commit
   * record.
   */
  default CommittedBlock readNextBlock(long height) {
    return readBlock(height);
  }

  /** Returns the gaps in ascending order. */
  default List<Span> listGaps() {
    List<Span> spans = getSpans();
    return IntStream.range(1, spans.size())
        .mapToObj(
            index -> new Span(spans.get(index - 1).endHeight(), spans.get(index).baseHeight()))
        .filter(gap -> gap.baseHeight() < gap.endHeight())
        .toList();
  }

  /** Returns how many blocks lie in gaps, or are known to be damaged. */
  default long getMissingBlockCount() {
    return Span.countBlocks(listGaps());
  }

  /**
   * Returns the certificate of every boundary, in a gap or not, indexed by the epoch that it ends.
   */
  List<OrderCertificate> getBoundaries();

  /** Returns the accumulator whose root is the log root at {@code height}. */
  MerkleAccumulator readAccumulator(long height);

  /**
   * Returns the height of the block that ordered the log index {@code index}. It may be a {@link
   * BlockRuns} alias, which serves only for further reads of that block.
   */
  OptionalLong findHeightByIndex(long index);

  /** Like {@link #findHeightByIndex}, for the block that ordered an instruction. */
  OptionalLong findHeightBySequence(StreamId stream, long sequence);

  /** Returns how many of the stream's instructions are in the committed log. */
  long getNextSequence(StreamId stream);

  /**
   * Proves the root of the non-empty block at {@code height} against the log root at {@code
   * checkpointHeight}.
   */
  MerkleProof proveBlock(long height, long checkpointHeight);
}
