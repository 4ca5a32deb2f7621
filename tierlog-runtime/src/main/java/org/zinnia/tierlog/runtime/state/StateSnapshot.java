package org.zinnia.tierlog.runtime.state;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * One version of a {@link MerkleState}. Immutable, so any thread may read it.
 *
 * <p>It counts references, and starts with one. After the last {@link #release} a read of its rows
 * may throw {@link IllegalStateException}. Without it, the memory is reused only once the collector
 * has found the snapshot unreachable.
 */
public sealed interface StateSnapshot permits PagedSnapshot, TreeSnapshot {
  StateSnapshot EMPTY = new PagedSnapshot(null, 0);

  /**
   * Rebuilds a state from the chunks of {@link #listChunks}, and retains none of them.
   *
   * @throws IllegalArgumentException if a chunk is missing, out of order or of another state
   * @throws DecodeException if one is malformed
   */
  static StateSnapshot loadChunks(Iterator<Bytes> chunks, Hash expectedDigest) {
    ChunkVerifier verifier = new ChunkVerifier(expectedDigest);
    StateLoader loader = new StateLoader();
    chunks.forEachRemaining(chunk -> loader.addChunk(verifier.verifyChunk(chunk)));
    verifier.checkComplete();
    StateSnapshot snapshot = loader.createSnapshot();
    Checks.checkArgument(
        snapshot.getDigest().equals(expectedDigest),
        "the loaded rows have digest %s, expected %s",
        snapshot.getDigest(),
        expectedDigest);
    return snapshot;
  }

  /**
   * Returns a state that continues from this one, which stays unchanged. From {@link
   * ProtocolVersion#ROW_TREES} on, it converts the rows of an earlier version.
   */
  MerkleState openState(int protocolVersion);

  /**
   * Waits for the root hash, which depends on the rows and not on the order of past writes. It
   * needs no reference.
   */
  Hash getDigest();

  /** Returns about how much memory this snapshot does not share with the previous one. */
  long getChangedBytes();

  /** Returns about the total size of the chunks. */
  long getEncodedBytes();

  /** Returns a copy of the value of {@code key}, or null if there is none. */
  byte @Nullable [] getValue(Table table, byte[] key);

  /** Returns an encoded {@link StateProof} of the query's key range, or of a prefix of it. */
  Bytes proveQuery(Query query);

  /**
   * Serializes the state lazily, for {@link #loadChunks}. Each chunk is a {@link StateProof} of
   * about 1 MiB, and is encoded at each access. Equal states have equal chunks.
   */
  List<Bytes> listChunks();

  /** Adds a reference, unless the last one has been released. */
  boolean tryRetain();

  void release();
}
