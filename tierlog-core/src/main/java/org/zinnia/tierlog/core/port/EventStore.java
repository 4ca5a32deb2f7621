package org.zinnia.tierlog.core.port;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/** The certified events of each member, by batch number. Execution writes; any thread reads. */
public interface EventStore {
  /** Stores the events of one run of execution. {@link ExecutionStore#writeSnapshot} syncs them. */
  interface Writer {
    /**
     * Appends the events of the blocks since the last call, up to {@code height}.
     *
     * @param feedSizes returns the number of batches of a member that has none in {@code leaves}
     */
    void appendEvents(
        long height, List<FeedLeaf> leaves, int memberCount, IntToLongFunction feedSizes);
  }

  /**
   * Reads one member's feed, for one request on one thread. A batch or a node that is not stored
   * throws {@link HistoryUnavailableException}.
   */
  interface Reader extends MerkleNodes {
    FeedBatch readBatch(long number);
  }

  /** A member's batches from {@code firstBatch} to {@code endBatch}, exclusive. */
  record BatchRange(int member, long firstBatch, long endBatch) {}

  /**
   * What the store lacks.
   *
   * @param ranges by ascending member and batch
   * @param isScanDue whether the files must be read before {@code ranges} is known
   * @param height that of the certified state up to which {@code ranges} is known
   * @param lossCount increases whenever a batch that was stored may be missing
   */
  record Gaps(List<BatchRange> ranges, boolean isScanDue, long height, long lossCount) {}

  /** Returns a writer for the blocks above {@code height}. What it writes replaces their events. */
  Writer openWriter(long height);

  /** {@code feed} is the member's accumulator in the certified state that proofs will lead to. */
  Reader openReader(int member, MerkleAccumulator feed);

  /** Deletes the files that have only events of blocks below {@code height}. */
  void pruneBelow(long height);

  /** Records the number of batches of each member in the certified state at {@code height}. */
  void expectBatches(long height, List<Long> feedSizes);

  /** Returns the certified batches above the horizon that are not stored. It reads no file. */
  Gaps getGaps();

  /** Returns the member's first stored batch from {@code number} on, or {@link Long#MAX_VALUE}. */
  long findNextBatch(int member, long number);

  /** Durably stores those of the certified {@code leaves} that are missing. */
  void restoreBatches(List<FeedLeaf> leaves);

  /**
   * Reads one more file if {@link Gaps#isScanDue}.
   *
   * @throws HistoryUnavailableException if the archive cannot be read
   */
  void scanNextFile();
}
