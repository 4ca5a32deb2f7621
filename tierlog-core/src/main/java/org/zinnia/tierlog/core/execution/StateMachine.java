package org.zinnia.tierlog.core.execution;

import java.util.List;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.StateSummary;

/**
 * The application that every replica runs over the log. Its outcomes and digests must depend on the
 * configurations, the timestamps and the instructions alone. One thread makes every call.
 */
public interface StateMachine {
  /** Sets the Unix time of the block whose instructions follow. */
  void beginBlock(long timestampMs);

  /**
   * Executes the instruction in a range of {@code source}, and returns its outcome code. Any bytes
   * may be ordered, so an invalid instruction is an outcome and never an exception.
   *
   * @param member the member whose client key signed the instruction
   */
  byte executeInstruction(int member, Bytes source, int offset, int length);

  /** Follows a governance record, after the instructions of the block that records it. */
  void applyConfiguration(Configuration configuration);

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
   * Returns a bound on the total size of the chunks of any state up to {@code configuration}, which
   * limits a download. Thread-safe.
   */
  long getMaxSnapshotBytes(Configuration configuration);

  /** An immutable state. Thread-safe. */
  interface Snapshot {
    /** Returns the state's {@link StateSummary#applicationDigest}. */
    Hash getDigest();

    /** Returns about how much memory this snapshot does not share with the previous one. */
    long getChangedBytes();

    /**
     * Returns an answer that carries its own proof against the digest.
     *
     * @throws IllegalArgumentException if the state has nothing that {@code query} names
     * @throws DecodeException if {@code query} is malformed
     */
    Bytes answerQuery(Bytes query);

    /** Serialises the state. */
    List<Bytes> toChunks();
  }
}
