package org.zinnia.tierlog.runtime.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.runtime.state.TrieNode.Branch;
import org.zinnia.tierlog.runtime.state.TrieNode.Leaf;

/** One version of a {@link PagedState}. The collector frees it, so it counts no references. */
final class PagedSnapshot implements StateSnapshot {
  private final @Nullable TrieNode root;
  private final Hash digest;
  private final long changedBytes;

  PagedSnapshot(@Nullable TrieNode root, long changedBytes) {
    this.root = root;
    this.digest = root == null ? Hash.ZERO : root.freeze();
    this.changedBytes = changedBytes;
  }

  @Nullable TrieNode getRoot() {
    return root;
  }

  @Override
  public MerkleState openState(int protocolVersion) {
    if (protocolVersion < ProtocolVersion.ROW_TREES) {
      return new PagedState(this);
    }
    TreeState state = TreeState.createEmpty(TreeState.MAX_VERSION);
    PageTrie.visitPagesFrom(
        root,
        PageTrie.createMinStem(),
        page -> {
          byte[] values = page.copyDenseValues();
          if (values == null || !state.tryInsertRun(page.getTableId(), page.createKey(0), values)) {
            state.insertEntries(page.getTableId(), page.listEntries());
          }
          return true;
        });
    return state;
  }

  @Override
  public boolean tryRetain() {
    return true;
  }

  @Override
  public void release() {}

  @Override
  public Hash getDigest() {
    return digest;
  }

  @Override
  public long getChangedBytes() {
    return changedBytes;
  }

  @Override
  public long getEncodedBytes() {
    return root == null ? 0 : root.getEncodedBytes();
  }

  @Override
  public byte @Nullable [] getValue(Table table, byte[] key) {
    RowPage page = PageTrie.findPage(root, RowPage.createStem(table, key));
    return page == null ? null : page.getValue(RowPage.getSlot(key));
  }

  @Override
  public Bytes proveQuery(Query query) {
    if (root == null) {
      return new Encoder().writeByte(StateProof.PRUNED_TAG).write(digest).toBytes();
    }
    byte[] firstStem = RowPage.createStem(query.getTable(), query.getFirstKey());
    byte[] lastStem = RowPage.createStem(query.getTable(), query.getLastKey());
    PageRange range = new PageRange();
    PageTrie.visitPagesFrom(
        root,
        firstStem,
        page -> {
          range.addPage(page);
          return page.compareStem(range.isFull() ? firstStem : lastStem) < 0;
        });
    return encodeProof(range);
  }

  @Override
  public List<Bytes> listChunks() {
    List<PageRange> ranges =
        Stream.iterate(
                selectPagesAfter(PageTrie.createMinStem()),
                range -> !range.pages.isEmpty(),
                range -> selectPagesAfter(range.pages.getLast().getStem()))
            .toList();
    return new ChunkList(
        ranges.stream().mapToInt(this::computeProofBytes), index -> encodeProof(ranges.get(index)));
  }

  private PageRange selectPagesAfter(byte[] stem) {
    PageRange range = new PageRange();
    PageTrie.visitPagesFrom(
        root,
        stem,
        page -> {
          if (page.compareStem(stem) > 0) {
            range.addPage(page);
          }
          return !range.isFull();
        });
    return range;
  }

  private Bytes encodeProof(PageRange range) {
    Encoder encoder = new Encoder(computeProofBytes(range));
    writeSubtree(
        encoder,
        Objects.requireNonNull(root),
        range.pages.getFirst().getStem(),
        range.pages.getLast().getStem());
    return encoder.toBytes();
  }

  /** Each stem is in the subtree, or is null if the range extends beyond that side of it. */
  private static void writeSubtree(
      Encoder encoder, TrieNode node, byte @Nullable [] firstStem, byte @Nullable [] lastStem) {
    if (!(node instanceof Branch branch)) {
      encoder.writeByte(StateProof.LEAF_TAG).writeBytes(((Leaf) node).page().toBytes());
      return;
    }
    boolean omitsLeft = firstStem != null && PageTrie.isBitSet(firstStem, branch.bitIndex);
    boolean omitsRight = lastStem != null && !PageTrie.isBitSet(lastStem, branch.bitIndex);
    encoder.writeByte(StateProof.BRANCH_TAG);
    if (omitsLeft) {
      encoder.writeByte(StateProof.PRUNED_TAG).write(branch.getChild(false).freeze());
    } else {
      writeSubtree(encoder, branch.getChild(false), firstStem, omitsRight ? lastStem : null);
    }
    if (omitsRight) {
      encoder.writeByte(StateProof.PRUNED_TAG).write(branch.getChild(true).freeze());
    } else {
      writeSubtree(encoder, branch.getChild(true), omitsLeft ? firstStem : null, lastStem);
    }
  }

  private int computeProofBytes(PageRange range) {
    return (int)
        computeSubtreeBytes(
            Objects.requireNonNull(root),
            range.pages.getFirst().getStem(),
            range.pages.getLast().getStem());
  }

  /** Returns how much {@link #writeSubtree} writes. */
  private static long computeSubtreeBytes(
      TrieNode node, byte @Nullable [] firstStem, byte @Nullable [] lastStem) {
    if (!(node instanceof Branch branch) || (firstStem == null && lastStem == null)) {
      return node.getEncodedBytes();
    }
    boolean omitsLeft = firstStem != null && PageTrie.isBitSet(firstStem, branch.bitIndex);
    boolean omitsRight = lastStem != null && !PageTrie.isBitSet(lastStem, branch.bitIndex);
    return omitsLeft || omitsRight
        ? 2 + Hash.BYTES + computeSubtreeBytes(branch.getChild(omitsLeft), firstStem, lastStem)
        : 1
            + computeSubtreeBytes(branch.getChild(false), firstStem, null)
            + computeSubtreeBytes(branch.getChild(true), null, lastStem);
  }

  private static final class PageRange {
    final List<RowPage> pages = new ArrayList<>();
    int byteCount;

    void addPage(RowPage page) {
      pages.add(page);
      byteCount += page.getByteCount();
    }

    boolean isFull() {
      return byteCount >= StateProof.TARGET_BYTES;
    }
  }
}
