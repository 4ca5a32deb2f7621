package org.zinnia.tierlog.protocol.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleHasher;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * A {@link StateProof} of protocol versions 4 and 5: consecutive {@link RowPage}s of a binary trie,
 * with the hashes of the subtrees on either side. An empty trie is one pruned node with {@link
 * Hash#ZERO}.
 */
public final class PageProof implements StateProof {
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

  /** {@code decoder} has read the root's {@code tag}, at {@code startOffset}. */
  PageProof(Decoder decoder, int startOffset, int tag) {
    root = readNode(decoder, tag, 0);
    encoding = decoder.sliceFrom(startOffset);
    Checks.checkArgument(
        !pages.isEmpty() || root.equals(Hash.ZERO), "the proof of a non-empty state has no page");
  }

  private Hash readNode(Decoder decoder, int tag, int depth) {
    Checks.checkRange("proof depth", depth, 0, MAX_DEPTH);
    Checks.checkRange("node tag", tag, PRUNED_TAG, LEAF_TAG);
    if (tag == BRANCH_TAG) {
      Hash left = readNode(decoder, decoder.readByte(), depth + 1);
      path.set(depth);
      Hash right = readNode(decoder, decoder.readByte(), depth + 1);
      path.clear(depth);
      return MerkleHasher.hashNode(left, right);
    }
    if (tag == LEAF_TAG) {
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

  @Override
  public Hash getRoot() {
    return root;
  }

  @Override
  public boolean followsChunk(@Nullable StateProof previous) {
    return previous == null
        ? !omitsEarlierPages
        : previous instanceof PageProof earlier
            && earlier.omitsLaterPages
            && startPath.equals(earlier.endPath);
  }

  @Override
  public boolean isLastChunk() {
    return !omitsLaterPages;
  }

  @Override
  public boolean isFullChunk() {
    return pages.stream().mapToInt(RowPage::getByteCount).sum() >= TARGET_BYTES;
  }

  /**
   * A range of keys of another length is always empty, and is adjacent to the table's real pages.
   */
  @Override
  public OptionalInt findOtherKeyLength(Table table) {
    return pages.stream()
        .filter(page -> page.getTableId() == table.id())
        .mapToInt(page -> page.createKey(0).length)
        .filter(keyBytes -> keyBytes != table.keyBytes())
        .findFirst();
  }

  /** Returns the pages, which are frozen. */
  public List<RowPage> getPages() {
    return Collections.unmodifiableList(pages);
  }

  @Override
  public List<Row> listRows(Query query) {
    List<Row> rows = new ArrayList<>();
    pages.forEach(page -> page.collectRows(query, Integer.MAX_VALUE, rows));
    return rows;
  }

  @Override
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
    boolean isComplete =
        !omitsLaterPages
            || lastPage.compareStem(RowPage.createStem(table, query.getLastKey())) >= 0;
    return new QueryResult(
        listRows(query),
        isComplete ? null : Query.selectRange(table, createKeyAfter(lastPage), query.getLastKey()));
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
