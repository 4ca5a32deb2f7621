package org.zinnia.tierlog.protocol.state;

import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * A part of the state, with the hashes of the subtrees that it omits. Rows are in key order, so one
 * format proves membership, absence and ranges, and is also a snapshot's chunk. Immutable.
 *
 * <p>A tree is encoded in pre-order, and each node starts with one of the first three tags.
 */
public sealed interface StateProof extends Encodable permits PageProof, TreeProof {
  /** Followed by the subtree's hash. */
  int PRUNED_TAG = 0;

  int BRANCH_TAG = 1;

  /** Followed by the leaf with a length prefix. */
  int LEAF_TAG = 2;

  /** Starts a {@link TreeProof}. Any other tag starts a {@link PageProof}. */
  int TABLES_TAG = 3;

  /** A proof or a chunk gets no further rows once it has this size. */
  int TARGET_BYTES = 1 << 20;

  static StateProof decode(Decoder decoder) {
    int startOffset = decoder.getOffset();
    int tag = decoder.readByte();
    return tag == TABLES_TAG
        ? TreeProof.readTables(decoder)
        : new PageProof(decoder, startOffset, tag);
  }

  /** Returns what a certified application digest must equal for the rows to hold. */
  Hash getRoot();

  /**
   * Returns whether this is a chunk whose rows directly follow those of {@code previous}, or start
   * the state if that is null.
   */
  boolean followsChunk(@Nullable StateProof previous);

  /** Returns whether this chunk has the state's last row. */
  boolean isLastChunk();

  /** Returns whether this chunk has reached {@link #TARGET_BYTES}. */
  boolean isFullChunk();

  /**
   * Returns the length of the keys that have the id of {@code table}, if it is not that table's.
   */
  OptionalInt findOtherKeyLength(Table table);

  /** Returns the included rows that match {@code query}. The state may have others. */
  List<Row> listRows(Query query);

  /**
   * Returns the rows of a non-empty prefix of the query's key range, with none missing.
   *
   * @throws InvalidProofException unless this proves one, in the state with {@code
   *     applicationDigest}
   */
  QueryResult verifyQuery(Query query, Hash applicationDigest);

  /** Like {@link #verifyQuery}, but the proof must cover the whole key range. */
  default List<Row> verifyAllRows(Query query, Hash applicationDigest) {
    QueryResult result = verifyQuery(query, applicationDigest);
    InvalidProofException.checkProof(
        result.remainder() == null,
        "the proof does not cover the last key of the query on table %s",
        query.getTable().name());
    return result.rows();
  }
}
