package org.zinnia.tierlog.protocol.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleHasher;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Consecutive pages of the state trie, with the hashes of the subtrees on either side. Pages are in
 * key order, so one format proves membership, absence and ranges, and is also a snapshot's chunk.
 *
 * <p>The encoding is the pruned trie in pre-order. Each node starts with one of the tags below.
 * Immutable.
 */
public final class StateProof implements Encodable {
  /** Followed by the subtree's hash. An empty trie is one such node with {@link Hash#ZERO}. */
  public static final int PRUNED_TAG = 0;

  /** Followed by the left and the right child. */
  public static final int BRANCH_TAG = 1;

  /** Followed by a {@link RowPage} with a length prefix. */
  public static final int PAGE_TAG = 2;

  /** Each branch on a path tests a later bit of the stem. */
  private static final int MAX_DEPTH = (Table.MAX_KEY_BYTES + 1) * Byte.SIZE;

  private final List<RowPage> pages = new ArrayList<>();
  private final Hash root;
  private final Bytes encoding;

  /** The turns from the root to the node that is being read. A set bit is a turn to the right. */
  private final BitSet path = new BitSet();

  private final BitSet startPath = new BitSet();
  private final BitSet endPath = new BitSet();
  private boolean omitsEarlierPages;
  private boolean omitsLaterPages;

  private StateProof(Decoder decoder) {
    int startOffset = decoder.getOffset();
    root = readNode(decoder, 0);
    encoding = decoder.sliceFrom(startOffset);
    Checks.checkArgument(
        !pages.isEmpty() || root.equals(Hash.ZERO), "the proof of a non-empty state has no page");
  }

  public static StateProof decode(Decoder decoder) {
    return new StateProof(decoder);
  }

  private Hash readNode(Decoder decoder, int depth) {
    Checks.checkRange("proof depth", depth, 0, MAX_DEPTH);
    int tag = decoder.readByte();
    Checks.checkRange("node tag", tag, PRUNED_TAG, PAGE_TAG);
    if (tag == BRANCH_TAG) {
      Hash left = readNode(decoder, depth + 1);
      path.set(depth);
      Hash right = readNode(decoder, depth + 1);
      path.clear(depth);
      return MerkleHasher.hashNode(left, right);
    }
    if (tag == PAGE_TAG) {
      Checks.checkArgument(!omitsLaterPages, "the proof omits a subtree between two pages");
      if (pages.isEmpty()) {
        startPath.or(path);
      }
      pages.add(RowPage.decode(decoder));
      return pages.getLast().freeze();
    }
    if (!pages.isEmpty() && !omitsLaterPages) {
      endPath.or(path);
    }
    omitsEarlierPages |= pages.isEmpty();
    omitsLaterPages |= !pages.isEmpty();
    return Hash.decode(decoder);
  }

  /** Returns what a certified application digest must equal for the pages to hold. */
  public Hash getRoot() {
    return root;
  }

  /**
   * Returns whether the trie has no page between those of {@code previous}, or its start, and
   * these.
   */
  public boolean followsProof(@Nullable StateProof previous) {
    return previous == null
        ? !omitsEarlierPages
        : previous.omitsLaterPages && startPath.equals(previous.endPath);
  }

  public boolean hasLastPage() {
    return !omitsLaterPages;
  }

  /** Returns the pages, which are frozen. */
  public List<RowPage> getPages() {
    return Collections.unmodifiableList(pages);
  }

  /**
   * Returns the rows of a non-empty prefix of the query's key range, with none missing.
   *
   * @throws InvalidProofException unless this proves one, in the state with {@code
   *     applicationDigest}
   */
  public QueryResult verifyQuery(Query query, Hash applicationDigest) {
    InvalidProofException.checkProof(
        root.equals(applicationDigest),
        "the rows lead to application digest %s, expected %s",
        root,
        applicationDigest);
    if (pages.isEmpty()) {
      return new QueryResult(List.of(), null);
    }
    Table table = query.getTable();
    byte[] firstStem = RowPage.createStem(table, query.getFirstKey());
    RowPage lastPage = pages.getLast();
    InvalidProofException.checkProof(
        (!omitsEarlierPages || pages.getFirst().compareStem(firstStem) <= 0)
            && (!omitsLaterPages || lastPage.compareStem(firstStem) >= 0),
        "the proof does not cover the first key of the query on table %s",
        table.name());
    List<Row> rows = new ArrayList<>();
    pages.forEach(page -> page.collectRows(query, Integer.MAX_VALUE, rows));
    boolean isComplete =
        !omitsLaterPages
            || lastPage.compareStem(RowPage.createStem(table, query.getLastKey())) >= 0;
    return new QueryResult(
        rows,
        isComplete ? null : Query.selectRange(table, createKeyAfter(lastPage), query.getLastKey()));
  }

  /** Like {@link #verifyQuery}, but the proof must cover the whole key range. */
  public List<Row> verifyAllRows(Query query, Hash applicationDigest) {
    QueryResult result = verifyQuery(query, applicationDigest);
    InvalidProofException.checkProof(
        result.remainder() == null,
        "the proof does not cover the last key of the query on table %s",
        query.getTable().name());
    return result.rows();
  }

  /** Requires a later stem to exist in the table of {@code page}. */
  private static byte[] createKeyAfter(RowPage page) {
    byte[] key = page.createKey(RowPage.SLOT_COUNT - 1);
    int index = key.length - 1;
    while (++key[index] == 0) {
      index--;
    }
    return key;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeFixedBytes(encoding);
  }
}
