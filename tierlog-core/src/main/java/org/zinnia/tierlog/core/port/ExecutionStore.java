package org.zinnia.tierlog.core.port;

import java.util.List;
import java.util.function.Supplier;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/**
 * What execution produces. It cannot be recomputed above a lost block, so the store never discards
 * an intact part. The execution thread writes; any thread reads.
 *
 * <p>Each {@link Span} with a base state has its own outcomes and snapshot, so that backfilled
 * blocks are executed independently of the latest ones. A span from a {@link SpanStart} shares
 * those of the span below it.
 */
public interface ExecutionStore {
  /**
   * Records one outcome byte for each instruction of the block at {@code height}. Non-empty blocks
   * are recorded in order, but after a restart execution repeats those above the snapshot.
   *
   * @param leaf the block's leaf in the accumulator of outcomes
   */
  void writeOutcomes(long height, Bytes outcomes, Hash leaf);

  /**
   * Reports that execution of its span has reached {@code height}, and reads no lower block again.
   */
  void recordExecutedHeight(long height);

  /** Reads the outcomes of an executed block. Those of an empty block are empty. */
  Bytes readOutcomes(long height);

  /**
   * Proves the outcomes of the non-empty block at {@code height} against the root at {@code
   * executedHeight}.
   */
  MerkleProof proveOutcomes(long height, long executedHeight);

  /**
   * Atomically replaces the snapshot with the state at {@code height}, which is the concatenated
   * chunks.
   */
  default void writeSnapshot(long height, List<Bytes> chunks) {
    SnapshotDraft draft = prepareSnapshot(height, () -> chunks);
    draft.writeChunks();
    draft.publish();
  }

  /**
   * Starts {@link #writeSnapshot}, and makes all that the snapshot relies on durable. Until it is
   * published, the caller writes no other snapshot of that span, and merges no spans.
   */
  SnapshotDraft prepareSnapshot(long height, Supplier<List<Bytes>> serializer);

  /**
   * Returns the chunks of the intact snapshot that was last written in the span that starts at
   * {@code baseHeight}, or none.
   */
  List<Bytes> readSnapshot(long baseHeight);

  /**
   * Returns the greatest height up to which every block above {@code height} is stored with all its
   * batches.
   */
  long getExecutableHeight(long height);

  /**
   * Returns whether outcomes are missing from leaf {@code firstIndex} to {@code endIndex},
   * exclusive.
   */
  boolean lacksOutcomes(long firstIndex, long endIndex);

  OutcomeTransfer getOutcomeTransfer();

  EventStore getEventStore();

  /** Starts the download of a state of about {@code byteCount} bytes, and ends any earlier one. */
  ChunkSink openStateDownload(long height, long byteCount);

  RetentionStore getRetention();

  /**
   * Does a bounded step of merging spans whose history is complete, and returns false if there is
   * none to do.
   */
  boolean tryMergeSpans();

  /** Returns whether the store waits for a snapshot of the last span, to archive earlier blocks. */
  boolean isSnapshotRequested();

  /** Makes all recorded outcomes durable. */
  void syncOutcomes();

  /**
   * Returns the height of the span's snapshot, or {@code baseHeight} if there is none. After damage
   * it may be above the committed height, and {@link #readSnapshot} then returns none.
   */
  long getSnapshotHeight(long baseHeight);

  /** Returns false for a span from a {@link SpanStart}. */
  boolean hasBaseState(long baseHeight);

  /**
   * Returns the chunks of the {@link CertifiedSnapshot} that started a span above the genesis, or
   * of the state at the horizon.
   */
  List<Bytes> readBaseState(long baseHeight);
}
