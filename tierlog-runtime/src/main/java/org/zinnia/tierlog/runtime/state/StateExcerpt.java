package org.zinnia.tierlog.runtime.state;

import java.util.List;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.protocol.state.TreeProof;

/**
 * The part of a serialized state that proves the rows of one key range. Its memory is that of the
 * chunks that the range touches, whatever the size of the state. Immutable.
 */
public interface StateExcerpt {
  /** Returns an encoded {@link StateProof} of {@code query}, which must be within the range. */
  Bytes proveQuery(Query query);

  /**
   * Finds {@code range} in the chunks of {@link StateSnapshot#listChunks}, by a binary search.
   *
   * @throws IllegalArgumentException if a chunk that it reads is of another state
   * @throws DecodeException if one is malformed
   */
  static StateExcerpt loadRange(List<Bytes> chunks, Hash expectedDigest, Query range) {
    if (chunks.isEmpty()
        || !(ChunkVerifier.decodeChunk(chunks.getLast(), expectedDigest) instanceof TreeProof)) {
      return PagedExcerpt.loadRange(chunks, expectedDigest, range);
    }
    int low = 0;
    int high = chunks.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (decodeTree(chunks.get(middle), expectedDigest).startsAfter(range)) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    TreeProof merged = decodeTree(chunks.get(low), expectedDigest);
    while (++low < chunks.size() && !merged.coversQuery(range)) {
      merged = merged.mergeProof(decodeTree(chunks.get(low), expectedDigest));
    }
    TreeProof excerpt = merged.selectQuery(range);
    return query -> excerpt.selectQuery(query).toBytes();
  }

  private static TreeProof decodeTree(Bytes chunk, Hash expectedDigest) {
    return (TreeProof) ChunkVerifier.decodeChunk(chunk, expectedDigest);
  }
}
