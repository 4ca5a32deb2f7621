package org.zinnia.tierlog.execution;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * The application that every replica runs over the log. Its outcomes and digests must depend on the
 * configurations, the timestamps and the instructions alone. One thread makes every call.
 */
public interface StateMachine {
  /**
   * Makes the following blocks run {@code application} instead of what their configuration pins, or
   * ends that if it is null. See {@link RetroactiveUpgrade}.
   */
  void overrideApplication(@Nullable ApplicationSpec application);

  /** Sets the Unix time and the log indexes of the block whose instructions follow. */
  void beginBlock(long timestampMs, long firstIndex, long endIndex);

  /**
   * Executes consecutive instructions, and returns their outcome codes. Any bytes may be ordered,
   * so an invalid instruction is an outcome and never an exception.
   *
   * @param firstIndex the log index of the first
   * @param member the member whose client key signed them
   */
  byte[] executeInstructions(long firstIndex, int member, List<Bytes> instructions);

  /** Like {@link #executeInstructions}, with the rules that depend on what {@code bundle} signs. */
  default byte[] executeRun(long firstIndex, BundleHeader bundle, List<Bytes> instructions) {
    return executeInstructions(firstIndex, bundle.stream().member(), instructions);
  }

  /** Follows the instructions of every block, including an empty one. */
  void endBlock();

  /** Follows a governance record, after the end of the block that records it. */
  void applyConfiguration(Configuration configuration);

  /** Returns the events since the last call, in order. */
  List<FeedLeaf> takeEvents();

  /** Captures the current state, at a cost proportional to what changed since the last call. */
  Snapshot createSnapshot();

  /**
   * Replaces the state with one from {@link Snapshot#toChunks}, if its digest is {@code
   * expectedDigest}. After an exception the state is unchanged.
   *
   * @param configuration the one that was applied last before that state
   * @throws IllegalArgumentException if the chunks hold another state
   * @throws DecodeException if they are malformed
   */
  void restoreSnapshot(List<Bytes> chunks, Hash expectedDigest, Configuration configuration);

  /**
   * Like {@link #restoreSnapshot}, for a snapshot that a machine of the same class has created. The
   * two share its memory if they can.
   */
  default void shareSnapshot(Snapshot snapshot, Configuration configuration) {
    restoreSnapshot(snapshot.toChunks(), snapshot.getDigest(), configuration);
  }

  /**
   * Returns a check of the successive chunks of one download, with the parameters and exceptions of
   * {@link #restoreSnapshot}. It bounds their total size by that of a real state. Thread-safe.
   */
  Consumer<Bytes> createChunkCheck(Hash expectedDigest, Configuration configuration);

  /** Like {@link #restoreSnapshot}, but it may leave the state unchanged, to save its memory. */
  default void verifySnapshot(
      List<Bytes> chunks, Hash expectedDigest, Configuration configuration) {
    restoreSnapshot(chunks, expectedDigest, configuration);
  }

  /**
   * An immutable state. Thread-safe. Its creator has one reference, and reading its rows or chunks
   * needs one.
   */
  interface Snapshot {
    /** Adds a reference, unless the last one has been released. */
    default boolean tryRetain() {
      return true;
    }

    /** Drops a reference. After the last one the machine reuses the memory. */
    default void release() {}

    /** Waits for the state's {@link StateSummary#applicationDigest}. */
    Hash getDigest();

    /** Returns about how much memory this snapshot does not share with the previous one. */
    long getChangedBytes();

    /** Returns about the total size of {@link #toChunks}. */
    default long getEncodedBytes() {
      return ChunkList.streamByteCounts(toChunks()).asLongStream().sum();
    }

    /**
     * Returns an encoded {@link StateProof} against the digest.
     *
     * @throws IllegalArgumentException if the state is of a protocol version without tables
     */
    Bytes proveRows(Query query);

    /** Returns the accumulator of a member's events. */
    default MerkleAccumulator getFeed(int member) {
      return MerkleAccumulator.EMPTY;
    }

    /** Serialises the state, as a {@link ChunkList}. */
    List<Bytes> toChunks();
  }
}
