package org.zinnia.tierlog.runtime.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.RowLeaf;
import org.zinnia.tierlog.protocol.state.RowPage;

/**
 * The state from {@link ProtocolVersion#ROW_TREES}: a tree for each table, outside the heap. See
 * journal/row-trees.md. Its memory is freed once it and its snapshots are unreachable, so a caller
 * must keep it reachable until a call returns.
 */
final class TreeState implements MerkleState {
  /** At 25 snapshots a second, a process reaches it after 2.7 years. */
  static final int MAX_VERSION = Integer.MAX_VALUE - 1;

  private final int maxVersion;

  /** By {@link TableRoot#computeOrder}. */
  private final NavigableMap<Integer, TreeEditor> trees = new TreeMap<>();

  /** By table id: the tree that was used last. */
  private final @Nullable TreeEditor[] cachedTrees = new TreeEditor[1 << Byte.SIZE];

  private NodeMemory nodes;
  private TreeCursor cursor;
  private TreeCursor targetCursor;
  private TreePrefetcher prefetcher;

  /** Completes when every sealed version has its hashes. */
  private CompletableFuture<?> hashing;

  static TreeState createEmpty(int maxVersion) {
    return new TreeState(new StateLoader().createTreeSnapshot(), maxVersion);
  }

  /** The state moves to new memory before its version would exceed {@code maxVersion}. */
  TreeState(TreeSnapshot snapshot, int maxVersion) {
    this.maxVersion = maxVersion;
    continueFrom(snapshot);
  }

  /** {@code snapshot} is the latest of its memory, which no other state writes to. */
  private void continueFrom(TreeSnapshot snapshot) {
    nodes = snapshot.getNodes();
    cursor = new TreeCursor(nodes);
    targetCursor = new TreeCursor(nodes);
    hashing = snapshot.getHashing();
    trees.clear();
    Arrays.fill(cachedTrees, null);
    snapshot
        .getTables()
        .forEach(table -> getTree(table.id(), table.keyBytes()).root = table.node());
    prefetcher = new TreePrefetcher();
  }

  NodeMemory getNodes() {
    return nodes;
  }

  private int getRoot(Table table) {
    return getTree(table.id(), table.keyBytes()).root;
  }

  private TreeEditor getTree(int tableId, int keyBytes) {
    TreeEditor tree = cachedTrees[tableId];
    return tree != null && tree.keyBytes == keyBytes ? tree : cacheTree(tableId, keyBytes);
  }

  private TreeEditor cacheTree(int tableId, int keyBytes) {
    TreeEditor tree =
        trees.computeIfAbsent(
            TableRoot.computeOrder(tableId, keyBytes),
            _ -> new TreeEditor(nodes, tableId, keyBytes));
    cachedTrees[tableId] = tree;
    return tree;
  }

  private boolean seekRow(Table table, byte[] key) {
    table.checkKey(key);
    cursor.setKey(key);
    return cursor.seekRow(getRoot(table));
  }

  /**
   * The cursor's path may start below the root, so it allows only a change of the value in place.
   */
  private boolean seekRow(TreeCursor rowCursor, Table table, long key) {
    if (table.keyBytes() != Long.BYTES) {
      table.checkKey(LongCodec.encodeKey(key));
    }
    rowCursor.setKey(key);
    TreeEditor tree = getTree(table.id(), Long.BYTES);
    int start = prefetcher.findMutableNode(nodes, tree, key);
    return (start != NodeMemory.NONE && rowCursor.seekRow(start)) || rowCursor.seekRow(tree.root);
  }

  @Override
  public byte @Nullable [] getValue(Table table, byte[] key) {
    return seekRow(table, key) ? cursor.readValue() : null;
  }

  @Override
  public @Nullable ByteBuffer viewValue(Table table, byte[] key) {
    return seekRow(table, key) ? cursor.viewValue() : null;
  }

  @Override
  public RowLeaf.@Nullable Entry replaceRow(
      Table table, byte[] key, byte @Nullable [] value, OwnerRule rule) {
    RowLeaf.Entry previous =
        seekRow(table, key)
            ? new RowLeaf.Entry(key, cursor.readValue(), cursor.readOwner(cursor.rowPosition))
            : null;
    TreeEditor tree = getTree(table.id(), key.length);
    if (value != null) {
      Checks.checkRange("value size in bytes", value.length, 0, State.MAX_VALUE_BYTES);
      RowLeaf.Entry entry = new RowLeaf.Entry(key, value, rule.selectOwner(previous, value));
      if (previous == null) {
        tree.insertRow(cursor, entry);
      } else {
        tree.replaceRow(cursor, entry);
      }
    } else if (previous != null) {
      tree.removeRow(cursor);
    }
    return previous;
  }

  /** Builds a subtree at once from each run of new keys that differ only in the last byte. */
  @Override
  public void fillLongs(Table table, long firstKey, int count, long value) {
    byte[] encoded = LongCodec.encodeValue(value);
    ByteBuffer values = ByteBuffer.allocate(RowPage.SLOT_COUNT * encoded.length);
    while (values.hasRemaining()) {
      values.put(encoded);
    }
    for (int done = 0; done < count; ) {
      long key = firstKey + done;
      int runLength = Math.min(count - done, RowPage.SLOT_COUNT - RowPage.getSlot(key));
      done += runLength;
      byte[] runKey = LongCodec.encodeKey(key);
      if (runLength < RowPage.SLOT_COUNT
          || !listRows(
                  Query.selectRange(table, runKey, LongCodec.encodeKey(key + runLength - 1)), 1)
              .isEmpty()
          || !tryInsertRun(table.id(), runKey, values.array())) {
        MerkleState.super.fillLongs(table, key, runLength, value);
      }
    }
  }

  /** See {@link TreeEditor#tryInsertRun}. */
  boolean tryInsertRun(int tableId, byte[] key, byte[] values) {
    TreeEditor tree = getTree(tableId, key.length);
    cursor.setKey(key);
    var _ = cursor.seekRow(tree.root);
    return tree.tryInsertRun(cursor, key, values);
  }

  /** See {@link TreeEditor#insertEntries}. */
  void insertEntries(int tableId, List<RowLeaf.Entry> entries) {
    byte[] firstKey = entries.getFirst().key();
    TreeEditor tree = getTree(tableId, firstKey.length);
    cursor.setKey(firstKey);
    var _ = cursor.seekRow(tree.root);
    if (entries.size() == 1) {
      tree.insertRow(cursor, entries.getFirst());
    } else {
      tree.insertEntries(cursor, entries);
    }
  }

  @Override
  public long getLong(Table table, long key, long defaultValue) {
    if (!seekRow(cursor, table, key)) {
      return defaultValue;
    }
    return cursor.isCompact()
        ? cursor.readCompactLong()
        : LongCodec.decodeValue(cursor.readValue());
  }

  @Override
  public long tryReplaceLong(Table table, long key, long value) {
    if (!LongCodec.isCompact(value) || !seekRow(cursor, table, key) || !cursor.isCompact()) {
      return NOT_REPLACED;
    }
    long previous = cursor.readCompactLong();
    getTree(table.id(), Long.BYTES).makeLeafMutable(cursor);
    cursor.writeCompactLong(value);
    return previous;
  }

  @Override
  public boolean tryMoveAmount(Table table, long sourceKey, long targetKey, long amount) {
    if (sourceKey == targetKey
        || !seekRow(targetCursor, table, targetKey)
        || !targetCursor.isCompact()) {
      return false;
    }
    long targetValue = targetCursor.readCompactLong();
    if (targetValue < 0 || !LongCodec.isCompact(targetValue + amount)) {
      return false;
    }
    TreeEditor tree = getTree(table.id(), Long.BYTES);
    // Copying the source's path then leaves the target's leaf where it is.
    tree.makeLeafMutable(targetCursor);
    if (!seekRow(cursor, table, sourceKey) || !cursor.isCompact()) {
      return false;
    }
    long sourceValue = cursor.readCompactLong();
    if (sourceValue < amount) {
      return false;
    }
    tree.makeLeafMutable(cursor);
    cursor.writeCompactLong(sourceValue - amount);
    targetCursor.writeCompactLong(targetValue + amount);
    return true;
  }

  @Override
  public void addPrefetch(Table table, long key) {
    if (table.keyBytes() == Long.BYTES) {
      prefetcher.addKey(getTree(table.id(), Long.BYTES), key);
    }
  }

  @Override
  public void loadPrefetches() {
    prefetcher.loadRows(nodes);
  }

  @Override
  public List<Row> listRows(Query query, int maxCount) {
    Checks.checkRange("maxCount", maxCount, 0, Integer.MAX_VALUE);
    List<Row> rows = new ArrayList<>();
    collectRows(getRoot(query.getTable()), query.getFirstKey(), query.getLastKey(), maxCount, rows);
    return rows;
  }

  private void collectRows(
      int node, byte[] firstKey, byte[] lastKey, int maxCount, List<Row> rows) {
    if (NodeMemory.isBranch(node)) {
      byte[] prefix = nodes.readPrefix(node);
      int depth = nodes.getDepth(node);
      int firstDigit = Math.max(0, KeyDigits.findChild(prefix, depth, firstKey));
      int lastDigit = Math.min(KeyDigits.RADIX - 1, KeyDigits.findChild(prefix, depth, lastKey));
      for (int digit = firstDigit; digit <= lastDigit && rows.size() < maxCount; digit++) {
        collectRows(nodes.getChild(node, digit), firstKey, lastKey, maxCount, rows);
      }
    } else if (node != NodeMemory.NONE) {
      cursor.collectRows(node, firstKey, lastKey, maxCount, rows);
    }
  }

  @Override
  public StateSnapshot createSnapshot() {
    TreeSnapshot snapshot = sealVersion(/* isFinal= */ false);
    if (nodes.getOpenVersion() > maxVersion) {
      TreeSnapshot copy = snapshot.copySnapshot();
      continueFrom(copy);
      copy.release();
    }
    return snapshot;
  }

  @Override
  public StateSnapshot createFinalSnapshot() {
    return sealVersion(/* isFinal= */ nodes.getOpenVersion() < maxVersion);
  }

  private TreeSnapshot sealVersion(boolean isFinal) {
    List<TableRoot> tables =
        trees.values().stream()
            .filter(tree -> tree.root != NodeMemory.NONE)
            .map(tree -> new TableRoot(tree.tableId, tree.keyBytes, tree.root))
            .toList();
    TreeSnapshot snapshot = TreeSnapshot.sealVersion(nodes, tables, isFinal, hashing);
    hashing = snapshot.getHashing();
    return snapshot;
  }
}
