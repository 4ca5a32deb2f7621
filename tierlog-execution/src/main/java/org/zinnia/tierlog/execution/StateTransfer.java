package org.zinnia.tierlog.execution;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/** What giving snapshots to peers, and taking them, needs from execution. Thread-safe. */
public interface StateTransfer {
  /** The limit on the number of chunks of a state. */
  int MAX_CHUNKS = 1 << 20;

  /** The limit on one chunk. The largest holds the counters of every stream of every member. */
  int MAX_CHUNK_BYTES = 9 << 20;

  /** The parts of a verified state that the store and the sequencer continue from. */
  record VerifiedState(MerkleAccumulator outcomeAccumulator, Map<StreamId, Long> nextSequences) {}

  /** Returns the latest certified state that this replica holds, or null if there is none yet. */
  @Nullable CertifiedState getCertifiedState();

  /**
   * Returns a recent certified state that most replicas return at about the same time: the first of
   * each interval of heights. It may have been released.
   */
  default @Nullable CertifiedState getCommonState() {
    return null;
  }

  /** Like {@link #getCertifiedState}, with a reference to its rows that the caller must release. */
  default @Nullable CertifiedState retainCertifiedState() {
    CertifiedState state;
    do {
      state = getCertifiedState();
    } while (state != null && !state.tryRetain());
    return state;
  }

  /**
   * Passes {@link #getCertifiedState} to {@code reader}, which may read its rows until it returns.
   */
  default void readCertifiedState(Consumer<@Nullable CertifiedState> reader) {
    CertifiedState state = retainCertifiedState();
    try {
      reader.accept(state);
    } finally {
      if (state != null) {
        state.release();
      }
    }
  }

  /**
   * Returns a height from which certification has kept skipping every state that this replica had
   * retained, so that none is served, or 0 if it has not.
   */
  long getFirstSkippedHeight();

  /** Returns whether execution of the last span needs a block from an archive that is down. */
  boolean isWaitingForArchive();

  /** Returns how many blocks below the last snapshot this process has executed. */
  long getExecutedOldBlockCount();

  /** Has execution repeat the stored blocks, if it has not tried them for the missing events. */
  void requestEventRepair();

  /** See {@link ExecutionStore#openStateDownload}. */
  ChunkSink openDownload(long height, long byteCount);

  /**
   * Returns a check of the application's chunks of one download, which are all but the first, with
   * the parameters and exceptions of {@link #verifyState}. It bounds their total size by that of a
   * real state.
   */
  Consumer<Bytes> createChunkCheck(StateSummary summary, Configuration configuration);

  /** Returns a state of the empty log that is independent of this replica's own. */
  ExecutionState createState();

  /** Returns the summary that the {@code chunks} of a state contain. */
  StateSummary readSummary(List<Bytes> chunks);

  /**
   * Checks that {@code chunks} hold exactly the state that {@code summary} describes.
   *
   * @param configuration the one that follows the summary's block
   * @throws IllegalArgumentException if they hold another state
   * @throws DecodeException if they are malformed
   */
  VerifiedState verifyState(StateSummary summary, List<Bytes> chunks, Configuration configuration);
}
