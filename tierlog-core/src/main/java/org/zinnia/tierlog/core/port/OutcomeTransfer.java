package org.zinnia.tierlog.core.port;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;

/**
 * Copies outcomes between replicas, which cannot recompute those above a block that all have lost.
 * The outcomes of a non-empty block are addressed by the index of its leaf. Thread-safe.
 */
public interface OutcomeTransfer {
  /**
   * The leaves from {@code firstIndex} to {@code endIndex}, exclusive, whose outcomes a store
   * lacks.
   *
   * @param accumulator a trusted accumulator that covers them
   */
  record MissingOutcomes(long firstIndex, long endIndex, MerkleAccumulator accumulator) {}

  /** Returns the missing ranges in ascending order, without reading the disk. */
  List<MissingOutcomes> listMissingOutcomes();

  /** Returns how many blocks outside gaps lack their outcomes, without reading the disk. */
  long countBlocksWithoutOutcomes();

  /**
   * Returns the first leaf from {@code index} on that has its outcomes, or {@link Long#MAX_VALUE}.
   */
  long findNextOutcomes(long index);

  /**
   * Reads leaves from {@code firstIndex} on. It stops at {@code endIndex}, at an unknown hash, or
   * before the outcomes exceed {@code maxBytes}.
   */
  List<OutcomeLeaf> readLeaves(long firstIndex, long endIndex, int maxBytes);

  /** Returns the outcome codes of one leaf, or null. */
  @Nullable Bytes findCodes(long leafIndex);

  /** Returns the accumulator's nodes. An unknown one throws {@link HistoryUnavailableException}. */
  MerkleNodes getNodes();

  /** Durably stores verified leaves, which follow those of {@code previous}. */
  void writeLeaves(MerkleAccumulator previous, List<OutcomeLeaf> leaves);
}
